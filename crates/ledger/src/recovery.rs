//! How a querier that has just started learns what it may have forgotten.
//!
//! Raft assumes that a disk never loses what was written, but a querier cannot tell whether its
//! disk was wiped or rolled back. So every start begins with a survey of the other queriers. The
//! survey yields *watermarks*: a vote and a log position at least as high as any that this querier
//! could have acknowledged before. By honouring them, it behaves towards candidates and leaders as
//! if it had lost nothing. `journal/recovery.md` has the argument.

use std::time::{Duration, Instant};

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;

use crate::consensus::{LogId, Vote};
use crate::kinship::different_histories;
use crate::node::Node;
use crate::peer_status::PeerStatus;
use crate::peers::{Reply, Request, VOTE_WINDOW};
use crate::store::Place;
use crate::{NodeId, Unavailable, continuity, history};

const SURVEY_TIMEOUT: Duration = Duration::from_secs(1);

/// Queriers that will not go on without an operator have this in their reason.
pub const CALL_FOR_OPERATOR: &str = "rename the `damaged` directory";

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Watermarks {
    pub vote: Option<Vote>,
    /// `None` only if every querier's disk is empty: a first boot.
    pub log: Option<LogId>,
}

/// Asks every peer for its status once, and derives the watermarks. The error says what is missing.
/// `remembers` says that this process knows what it has acknowledged.
pub async fn survey(
    node: &Node,
    started: Instant,
    remembers: bool,
) -> Result<Watermarks, Unavailable> {
    // Allow 10% extra for clocks that run at different rates.
    let old_votes_expired = started.elapsed() > VOTE_WINDOW + VOTE_WINDOW / 10;
    let restarts = node.peers.restarts();
    let mut own = PeerStatus { line: node.line(Vec::new()).await?.into(), ..node.peer_status()? };
    let places = own.line.places();
    let mut replies: FuturesUnordered<_> =
        node.config.others().map(|id| ask_with_line(node, id, places.clone())).collect();
    let mut others = Vec::new();
    let verdict = loop {
        let verdict = judge(&own, &others, old_votes_expired);
        if verdict.is_ok() {
            break verdict;
        }
        match replies.next().await {
            Some(Some(other)) => {
                let places = other.line.places();
                own.line.add(node.store()?.run(|store| Ok(store.view()?.samples(places))).await?);
                others.push(other);
            }
            Some(None) => {}
            None => break verdict,
        }
    };
    let is_silent = |id: &&NodeId| **id != own.id && others.iter().all(|it| it.id != **id);
    if verdict.is_ok() && node.raft().is_err() {
        let awaited = others.iter().flat_map(|it| &it.repeaters);
        awaited.filter(is_silent).for_each(|id| node.set_repeating(*id, true));
    }
    let all_are_kin = others.len() + 1 == own.members.len()
        && others.iter().all(|other| history::is_kin(other, &own, &others));
    node.lifecycle.send_modify(|lifecycle| lifecycle.all_are_kin = all_are_kin);
    match (node.raft(), &verdict) {
        (Ok(_), Ok(_)) => history::keep_up(node, &own, &others)?,
        (Ok(_), Err(_)) => {}
        (Err(_), Ok(watermarks)) => {
            // A peer may have come back on a newer disk since it replied. Either it has surveyed us
            // by now, which shows, or it will learn that we do without what it has.
            node.lifecycle.send_modify(|lifecycle| lifecycle.pledged = Some(watermarks.log));
            if node.peers.restarts() != restarts {
                return Err(Unavailable::new("another querier has just restarted"));
            }
            node.peers.join(history::origin(&own, &others)).await?;
            let kin = Vec::from_iter(others.iter().filter(|it| history::is_kin(it, &own, &others)));
            continuity::settle(node, &kin, watermarks.log, remembers).await?;
            history::enter(node, &own, &others).await?;
            history::keep_dropped_answers(node, &own, &others).await?;
        }
        (Err(_), Err(_)) => history::follow(node, &own, &others).await?,
    }
    verdict
}

pub fn ask_everyone(node: &Node) -> FuturesUnordered<impl Future<Output = Option<PeerStatus>>> {
    node.config.others().map(|id| ask(node, id)).collect()
}

async fn ask(node: &Node, id: NodeId) -> Option<PeerStatus> {
    let reply = node.peers.call(id, &Request::PeerStatus, SURVEY_TIMEOUT).await;
    let Ok(Reply::PeerStatus(peer_status)) = reply else { return None };
    node.kinship.hear(id);
    node.clocks.note(id, peer_status.unix_ms, node.config.unix_ms());
    if peer_status.repeats() {
        node.set_repeating(id, true);
    }
    Some(peer_status)
}

async fn ask_with_line(node: &Node, id: NodeId, places: Vec<Place>) -> Option<PeerStatus> {
    let peer_status = ask(node, id).await?;
    if !peer_status.has_store {
        return Some(peer_status);
    }
    match node.peers.call(id, &Request::Line(places), SURVEY_TIMEOUT).await {
        Ok(Reply::Line(line)) => Some(PeerStatus { line: line.into(), ..peer_status }),
        _ => None,
    }
}

fn judge(
    own: &PeerStatus,
    others: &[PeerStatus],
    old_votes_expired: bool,
) -> Result<Watermarks, Unavailable> {
    others.iter().try_for_each(|other| check_same_cluster(own, other))?;
    let (others, strangers): (Vec<_>, Vec<_>) =
        others.iter().cloned().partition(|other| history::is_kin(other, own, others));
    let heard = || others.iter().chain([own]);
    let highest =
        heard().filter_map(|peer_status| peer_status.vote).map(|vote| vote.leader_id).max();
    let watermarks = Watermarks {
        // Not marked as committed, or a former leader could resume leading without an election.
        vote: highest.map(|leader_id| Vote { leader_id, committed: false }),
        log: heard().filter_map(|peer_status| peer_status.last_log_id).max(),
    };
    let majority = own.members.len() / 2 + 1;

    // They have begun another history, though they may not have committed its first mark yet.
    if let Some(other) =
        others.iter().filter(|it| it.line.does_without(&own.line)).nth(majority - 1)
    {
        return Err(different_histories(own.id, other.id));
    }

    // A majority that excludes this querier overlaps every majority that included it. That majority
    // must contain the leader, which may still commit an entry on an acknowledgement that this
    // querier has forgotten.
    let recovered = others.iter().filter(|other| other.recovered);
    let is_leader =
        |other: &PeerStatus| other.leading && other.vote.map(|vote| vote.leader_id) == highest;
    if old_votes_expired
        && recovered.clone().count() >= majority
        && recovered.clone().any(is_leader)
    {
        return Ok(watermarks);
    }

    if let Some(stranger) = strangers.first() {
        let has_parted = |it: &&PeerStatus| it.line.has_parted_from(&stranger.line);
        let other = heard().chain(&strangers).find(has_parted);
        let other = other.or_else(|| heard().rfind(|it| it.origin.is_some()));
        return Err(different_histories(other.unwrap_or(own).id, stranger.id));
    }

    // Without such a majority, any one disk may hold the last copy of an entry, so every querier
    // must reply.
    let silent: Vec<_> =
        own.members.iter().filter(|id| heard().all(|peer_status| peer_status.id != **id)).collect();
    if !silent.is_empty() {
        return Err(Unavailable::new(format!(
            "this querier has restarted and cannot tell whether its disk is current; it is waiting to hear \
             from {majority} others that are, or from all: no word from queriers {silent:?}"
        )));
    }
    // What is committed is on a majority. So if that many disks are known to be lost, any entry in a
    // damaged store may be a last copy. A disk that is old does not show, but what was applied does.
    let lost = heard().filter(|it| it.damaged || it.last_log_id.is_none()).count() >= majority;
    let may_hold_more = |it: &PeerStatus| match it.remains {
        Some(remains) if lost => Some(remains.last) > watermarks.log,
        Some(remains) => remains.applied > watermarks.log,
        // Without a journal, only a search of its other files shows how far it had got.
        None => lost || (it.is_searching && !it.line.is_running()),
    };
    let damaged: Vec<_> = heard().filter(|it| it.damaged).collect();
    if damaged.len() >= majority || damaged.iter().any(|it| may_hold_more(it)) {
        if let Some(PeerStatus { id, .. }) = damaged.iter().find(|it| it.is_searching) {
            return Err(Unavailable::new(format!(
                "querier {id} is searching its damaged store for last copies; leave its files alone"
            )));
        }
        let damaged: Vec<_> = damaged.iter().map(|it| it.id).collect();
        return Err(Unavailable::new(format!(
            "the disks of queriers {damaged:?} are damaged, so saved answers may be lost; restore a backup, \
             or {CALL_FOR_OPERATOR} in each data_dir to `kept-1` to carry on with what can be read, \
             and then check the latest revocations, and make what `changes-to-make-by-hand` there lists"
        )));
    }
    // One that never restarted makes no survey, and would serve as soon as there is a leader.
    for PeerStatus { id, .. } in heard().filter(|it| it.repeats()) {
        let is_unaware = |it: &&PeerStatus| it.line.is_running() && !it.repeaters.contains(id);
        if let Some(other) = others.iter().find(is_unaware) {
            return Err(Unavailable::new(format!(
                "querier {} has yet to hear that querier {id} has changes to repeat",
                other.id
            )));
        }
    }
    Ok(watermarks)
}

fn check_same_cluster(own: &PeerStatus, other: &PeerStatus) -> Result<(), Unavailable> {
    if other.members != own.members {
        return Err(Unavailable::new(format!(
            "querier {} lists the peers {:?} and this one {:?}; make their configs agree",
            other.id, other.members, own.members
        )));
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::store::Remains;

    fn peer_status(id: NodeId, term: u64, index: u64) -> PeerStatus {
        let vote = Vote::new_committed(term, 2);
        PeerStatus {
            vote: Some(vote),
            last_log_id: Some(LogId::new(vote.leader_id, index)),
            ..empty(id)
        }
    }

    fn recovered(id: NodeId, term: u64, index: u64) -> PeerStatus {
        PeerStatus { recovered: true, leading: id == 2, ..peer_status(id, term, index) }
    }

    fn empty(id: NodeId) -> PeerStatus {
        PeerStatus { id, members: vec![1, 2, 3, 4, 5], ..PeerStatus::default() }
    }

    #[test]
    fn three_recovered_queriers_with_their_leader_are_enough_once_old_votes_have_expired() {
        let others = [recovered(2, 7, 90), recovered(3, 7, 88), recovered(4, 7, 89)];
        assert!(judge(&empty(1), &others, false).is_err());
        let watermarks = judge(&empty(1), &others, true).unwrap();
        assert_eq!(
            watermarks,
            Watermarks { vote: Some(Vote::new(7, 2)), log: others[0].last_log_id }
        );
    }

    #[test]
    fn three_recovered_queriers_without_their_leader_are_not_enough() {
        assert!(
            judge(
                &empty(1),
                &[recovered(3, 7, 88), recovered(4, 7, 89), recovered(5, 7, 89)],
                true
            )
            .is_err()
        );
    }

    #[test]
    fn a_deposed_leader_does_not_count_as_the_leader() {
        assert!(
            judge(
                &empty(1),
                &[recovered(2, 7, 90), recovered(3, 7, 90), recovered(4, 8, 90)],
                true
            )
            .is_err()
        );
    }

    #[test]
    fn a_querier_that_has_not_recovered_does_not_count_towards_the_majority() {
        assert!(
            judge(
                &empty(1),
                &[recovered(2, 7, 90), recovered(3, 7, 90), peer_status(4, 7, 90)],
                true
            )
            .is_err()
        );
    }

    #[test]
    fn when_all_have_restarted_the_best_disk_sets_the_watermark() {
        let others = [empty(2), peer_status(3, 7, 90), peer_status(4, 3, 200), empty(5)];
        assert_eq!(judge(&empty(1), &others, false).unwrap().log, others[1].last_log_id);
    }

    #[test]
    fn only_five_empty_disks_are_a_first_boot() {
        let others = [empty(2), empty(3), empty(4), empty(5)];
        assert!(judge(&empty(1), &others[..3], true).is_err());
        assert!(judge(&PeerStatus { damaged: true, ..empty(1) }, &others, true).is_err());
        assert_eq!(judge(&empty(1), &others, false).unwrap().log, None);
    }

    #[test]
    fn three_damaged_or_empty_disks_wait_for_an_operator() {
        let damaged = |id| PeerStatus { damaged: true, ..empty(id) };
        let others = [damaged(2), damaged(3), recovered(4, 7, 90), recovered(5, 7, 90)];
        assert!(judge(&damaged(1), &others, true).is_err());
        assert!(judge(&empty(1), &others, true).is_err());
        assert!(judge(&peer_status(1, 7, 90), &others, true).is_ok());
    }

    #[test]
    fn a_damaged_disk_holds_the_others_up_only_if_it_may_have_a_last_copy() {
        let carries_on = |own: PeerStatus, last, applied| {
            let at = |index| peer_status(0, 7, index).last_log_id;
            let remains = Some(Remains { last: at(last).unwrap(), applied: at(applied) });
            let damaged = |id| PeerStatus { damaged: true, remains, ..empty(id) };
            let others = [damaged(2), damaged(3), recovered(4, 7, 90), recovered(5, 7, 90)];
            judge(&own, &others, true).is_ok()
        };
        assert!(carries_on(empty(1), 90, 90));
        assert!(!carries_on(empty(1), 91, 90));
        assert!(carries_on(peer_status(1, 7, 80), 91, 90));
        assert!(!carries_on(peer_status(1, 7, 80), 91, 91));
    }

    #[test]
    fn a_disk_from_another_cluster_does_not_join() {
        let others = [2, 3, 4, 5].map(|id| PeerStatus { origin: Some(1), ..recovered(id, 7, 90) });
        assert!(
            judge(&PeerStatus { origin: Some(2), ..peer_status(1, 7, 50) }, &others, true).is_err()
        );
    }
}
