//! A caller's change is made at most once, to the thing that was meant, and never after a later one.
//!
//! All attempts of a change carry one [`ChangeId`]. Rows are committed with the change itself:
//! its outcome, which a repeat is given, and a row for each subject. An ID from before such a row's
//! revision makes nothing, so a request that was held up somewhere cannot undo what came after it.
//!
//! The HTTP layer runs each changing request in an [`Attempt`], and [`commit`] adds those rows.

mod id;
mod repeats;
mod results;

use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use serde::Serialize;
use tallyproof_api::changes::{Changing, Repeat, subject};
use tallyproof_api::refusal::RefusalCode;
use tallyproof_ledger::{Change, Changed, Ledger, Revision};
use tallyproof_serving::callers;
use tallyproof_serving::deadlines::{change_deadline, ledger_deadline};
use tallyproof_serving::refusal::{Ground, Refusal};

pub use self::id::ChangeId;
use self::repeats::{Asked, Recent};
use self::results::{Outcome, Slot};
use super::catalog::{RESULTS, SUBJECTS};

/// How far two queriers may differ on their agreed time.
const CLOCK_SLACK_MS: u64 = 250;

/// A change to more things of one kind has that kind for its subject, since subjects share rows.
const MAX_SUBJECTS: usize = 100;

tokio::task_local! {
    static ATTEMPT: Arc<Attempt>;
}

/// How a change went well. Its number is saved with the reply, and is the status that the API gives.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Success {
    Done = 200,
    Created = 201,
    Begun = 202,
}

/// One request to make a change.
pub struct Attempt {
    ledger: Ledger,
    /// The caller's secret.
    token: String,
    /// The method and the URL.
    request: String,
    /// A request with no ID is a change of its own, unless it [may be a repeat](repeats).
    id: Option<(ChangeId, Slot)>,
    /// By then its caller has had a reply or has given up, and may have gone on to a later change.
    deadline: Instant,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// Several share a row, which is named by the start of the hash.
    subjects: Vec<blake3::Hash>,
    rows: Rows,
    /// What the next commit saves.
    outcome: Outcome,
    has_committed: bool,
}

#[derive(Default, PartialEq)]
struct Rows {
    /// One for each of the subjects.
    subjects: Vec<Option<Revision>>,
    /// When one of these very subjects was last changed, by the agreed time.
    changed_ms: Option<u64>,
    saved: Option<(Revision, Outcome)>,
}

impl Attempt {
    pub fn without_id(
        ledger: Ledger,
        (token, request): (String, String),
        changing: Changing,
        deadline: Instant,
    ) -> Self {
        let subjects = Vec::from_iter(changing.subject.map(|it| blake3::hash(it.as_bytes())));
        let reply = (changing.repeat == Repeat::Replayed).then(|| (204, Vec::new()));
        let outcome = Outcome { reply, ..Outcome::default() };
        let state = State { subjects, outcome, ..State::default() };
        Self { ledger, token, request, id: None, deadline, state: state.into() }
    }

    pub fn with_id(self, id: ChangeId) -> Self {
        Self { id: Some((id, Slot::new(id, &self.token, &self.request))), ..self }
    }

    /// Gives the reply of an earlier attempt, or `None` if the handler is to run. It refuses a change
    /// that can no longer be made.
    pub async fn earlier_reply(&self) -> Result<Option<(u16, Vec<u8>)>, Refusal> {
        let Some((id, slot)) = &self.id else { return Ok(None) };
        let rows = self.read_rows(slot).await?;
        let mut state = self.state();
        match &rows.saved {
            Some((_, outcome)) => state.outcome = outcome.clone(),
            None if results::may_be_forgotten(&self.ledger, *id) => {
                let reason = "this ID is over an hour old, so its change may have been made: look";
                return Err(Refusal::new(Ground::Gone, reason));
            }
            None if rows.subjects.iter().any(|&it| it > Some(id.revision))
                || !id.is_of_this_history(&self.ledger)? =>
            {
                return Err(overtaken());
            }
            None if id
                .began_ms
                .is_some_and(|it| rows.changed_ms > Some(it.saturating_add(CLOCK_SLACK_MS))) =>
            {
                return Err(overtaken());
            }
            None => {}
        }
        state.rows = rows;
        Ok(state.rows.saved.as_ref().and_then(|(_, outcome)| outcome.reply.clone()))
    }

    pub async fn run<F: Future>(self: &Arc<Self>, handler: F) -> F::Output {
        ATTEMPT.scope(self.clone(), handler).await
    }

    /// Refuses a body that is not that of the earlier attempts.
    pub fn check_body(&self, hash: blake3::Hash) -> Result<(), Refusal> {
        if hash != *self.state().outcome.body.get_or_insert(hash.into()) {
            let reason = "this ID was used for another change: get a new one";
            return Err(Refusal::new(Ground::Reused, reason));
        }
        Ok(())
    }

    /// Saves what the caller is about to be told, unless that was saved with the change. So no other
    /// attempt makes what was refused, and none of an earlier change undoes what was so already.
    /// `None` is for a reply that only says to ask again.
    pub async fn finish(&self, reply: Option<(u16, Vec<u8>)>) -> Result<(), Refusal> {
        let succeeded = reply.as_ref().is_some_and(|(status, _)| *status < 300);
        // Deleting what is not there must also keep a creation that was given up from landing.
        let settles = succeeded || reply.as_ref().is_some_and(|(status, _)| *status == 404);
        let (is_news, is_first) = {
            let State { rows, outcome, has_committed, .. } = &mut *self.state();
            let promised = std::mem::replace(&mut outcome.reply, reply).filter(|_| *has_committed);
            debug_assert!(
                !succeeded || promised.is_none() || promised == outcome.reply,
                "see will_reply"
            );
            let is_news = match &rows.saved {
                Some((_, saved)) => saved != outcome,
                None if self.id.is_some() => outcome.reply.is_some() || outcome.meant.is_some(),
                None => succeeded && !*has_committed,
            };
            (is_news, rows.saved.is_none())
        };
        if !is_news {
            return Ok(());
        }
        if is_first && let Err(too_many) = callers::count_result() {
            // With no ID, nothing is promised that is worth a refusal.
            return self.id.as_ref().map_or(Ok(()), |_| Err(too_many));
        }
        self.commit(Change::new(), settles && is_first).await.map(drop)
    }

    async fn commit(&self, mut change: Change, is_later: bool) -> Result<Changed, Refusal> {
        let subjects = if is_later { self.state().subjects.clone() } else { Vec::new() };
        let may_undo = change.size_bytes() > 0 && !self.state().has_committed;
        for subject in &subjects {
            change = change.put(
                SUBJECTS,
                &row_of(subject),
                [&subject.as_bytes()[..], &self.ledger.agreed_time_ms().to_be_bytes()].concat(),
            );
        }
        if let Some((_, slot)) = &self.id {
            let State { rows, outcome, .. } = &*self.state();
            if rows.saved.is_none() {
                for (subject, revision) in subjects.iter().zip(&rows.subjects) {
                    change = change.expect(SUBJECTS, &row_of(subject), *revision);
                }
            }
            let saved = rows.saved.as_ref().map(|(revision, _)| *revision);
            change = slot.write(&self.ledger, change.expect(RESULTS, &slot.key, saved), outcome)?;
        }
        let changed = match self.id {
            Some(_) => self.propose(self.noted(change, &subjects, false)?).await?,
            None => self.propose_in_order(change, &subjects, may_undo).await?,
        };
        match (changed, &self.id) {
            (Changed::Done(revision), id) => {
                let state = &mut *self.state();
                state.rows.saved = id.as_ref().map(|_| (revision, state.outcome.clone()));
                state.has_committed = true;
            }
            (Changed::Conflict, Some((_, slot))) => {
                let (now, before) = (self.read_rows(slot).await?, &self.state().rows);
                if now.saved != before.saved {
                    return Err(under_way());
                } else if now.saved.is_none() && now.subjects != before.subjects {
                    return Err(overtaken());
                }
            }
            (Changed::Conflict, None) => {}
        }
        Ok(changed)
    }

    /// Notes this request among its subjects' recent changes. If it `may_undo` one, it must be no repeat.
    fn noted(
        &self,
        change: Change,
        subjects: &[blake3::Hash],
        may_undo: bool,
    ) -> Result<Change, Refusal> {
        let sender = self.id.is_none().then_some(&*self.token);
        let asked = Asked::new(sender, &self.request, self.state().outcome.body);
        subjects.iter().try_fold(change, |change, subject| {
            let recent = Recent::read(&self.ledger, subject, &row_of(subject))?;
            if may_undo {
                recent.check(asked)?;
            }
            Ok(recent.note(change, asked))
        })
    }

    /// A proposal can be held up on its way to the leader, so it expects its subjects as they are now.
    /// One that only ran at the same time as another change is proposed again.
    async fn propose_in_order(
        &self,
        change: Change,
        subjects: &[blake3::Hash],
        may_undo: bool,
    ) -> Result<Changed, Refusal> {
        let read = || -> Result<Vec<_>, Refusal> {
            let revision = |it| Ok(self.ledger.get(SUBJECTS, &row_of(it))?.map(|it| it.revision));
            subjects.iter().map(revision).collect()
        };
        let mut revisions = read()?;
        loop {
            let expect =
                |change: Change, (it, at): (_, &_)| change.expect(SUBJECTS, &row_of(it), *at);
            let change = self.noted(change.clone(), subjects, may_undo)?;
            let changed =
                self.propose(subjects.iter().zip(&revisions).fold(change, expect)).await?;
            if changed != Changed::Conflict || subjects.is_empty() {
                return Ok(changed);
            }
            self.ledger.sync(ledger_deadline()).await?;
            if std::mem::replace(&mut revisions, read()?) == revisions {
                return Ok(changed);
            }
        }
    }

    async fn propose(&self, change: Change) -> Result<Changed, Refusal> {
        if self.deadline <= Instant::now() {
            return Err(held_up());
        }
        propose(&self.ledger, change).await
    }

    /// The subjects are read first, so that this change's own commit is never taken for another's.
    async fn read_rows(&self, slot: &Slot) -> Result<Rows, Refusal> {
        self.ledger.sync(ledger_deadline()).await?;
        let (subjects, mut rows) = (self.state().subjects.clone(), Rows::default());
        for subject in subjects {
            let row = self.ledger.get(SUBJECTS, &row_of(&subject))?;
            let time = row.as_ref().and_then(|it| it.value.strip_prefix(subject.as_bytes()));
            let changed_ms = time.and_then(|it| it.try_into().ok()).map(u64::from_be_bytes);
            rows.changed_ms = rows.changed_ms.max(changed_ms);
            rows.subjects.push(row.map(|it| it.revision));
        }
        Ok(Rows { saved: slot.read(&self.ledger)?, ..rows })
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("no panic under this lock")
    }
}

/// Commits the change that the present request asks for, or one that no request does.
pub async fn commit(ledger: &Ledger, change: Change) -> Result<Changed, Refusal> {
    match present() {
        Some(attempt) => attempt.commit(change, true).await,
        None => propose(ledger, change).await,
    }
}

/// Adds subjects that the URL does not name, and refuses the change if a later one to any came first.
/// Every attempt must give the same `names`. With none, the subject is the whole `kind`.
pub async fn add_subjects(kind: &str, names: &[String]) -> Result<(), Refusal> {
    let Some(attempt) = present() else { return Ok(()) };
    let names = if (1..=MAX_SUBJECTS).contains(&names.len()) { names } else { &[String::new()] };
    let mut added =
        Vec::from_iter(names.iter().map(|it| blake3::hash(subject(kind, it).as_bytes())));
    added.retain(|it| !attempt.state().subjects.contains(it));
    if added.is_empty() {
        return Ok(());
    }
    attempt.state().subjects.extend(added);
    attempt.earlier_reply().await?.map_or(Ok(()), |_| Err(under_way()))
}

/// Says, before the commit, what the reply will be. Without this a repeat is given a 204.
pub fn will_reply(success: Success, body: &impl Serialize) {
    if let Some(attempt) = present() {
        let body = serde_json::to_vec(body).expect("a reply always encodes");
        attempt.state().outcome.reply = Some((success as u16, body));
    }
}

/// For a [`Repeat::Resumed`] handler: whether an attempt of this change has already been saved.
pub fn is_saved() -> bool {
    present().is_some_and(|it| it.state().rows.saved.is_some())
}

/// Whether the present request has an ID, which says when its caller began.
pub fn has_id() -> bool {
    present().is_some_and(|it| it.id.is_some())
}

/// Whether the present request may repeat one that was made `age` ago. With an ID, a repeat gets the
/// first result before any handler runs.
pub fn may_repeat_one_of(age: Duration) -> bool {
    !has_id() && age < Duration::from_millis(repeats::REPEATED_WITHIN_MS)
}

/// Has later attempts go by `thing`, since another may have taken its name by then.
pub fn mean(thing: impl ToString) {
    if let Some(attempt) = present() {
        attempt.state().outcome.meant = Some(thing.to_string());
    }
}

/// What an earlier attempt gave to [`mean`].
pub fn meant() -> Option<String> {
    present()?.state().outcome.meant.clone()
}

/// Whether the caller began this change before this version of the registry was made.
pub fn began_before(version: u32) -> bool {
    let id = present().and_then(|it| Some(it.id.as_ref()?.0));
    id.is_some_and(|id| id.began_before(version.into()))
}

/// Refuses to begin on something that joined in this registry version, if its caller began before.
pub fn check_older(since: u32) -> Result<(), Refusal> {
    if began_before(since) && !is_saved() { Err(overtaken()) } else { Ok(()) }
}

/// See [`Attempt::check_body`].
pub fn check_body(body: &[u8]) -> Result<(), Refusal> {
    present().map_or(Ok(()), |it| it.check_body(blake3::hash(body)))
}

async fn propose(ledger: &Ledger, change: Change) -> Result<Changed, Refusal> {
    let deadline = change_deadline(change.size_bytes());
    Ok(ledger.change(change, deadline).await?)
}

fn row_of(subject: &blake3::Hash) -> String {
    format!("{:.4}", subject.to_hex())
}

fn present() -> Option<Arc<Attempt>> {
    ATTEMPT.try_with(Arc::clone).ok()
}

pub fn held_up() -> Refusal {
    Refusal::unavailable("this request was held up for too long: try again")
        .coded(RefusalCode::OutOfTime)
}

fn under_way() -> Refusal {
    Refusal::unavailable("this change is under way: ask again")
}

fn overtaken() -> Refusal {
    let reason = "a later change came first, so this one was not made: begin again if you want it";
    Refusal::new(Ground::Outdated, reason)
}

#[cfg(test)]
mod tests {
    use tallyproof_api::changes::changing;
    use tallyproof_serving::callers::count_change;
    use tallyproof_serving::deadlines::REPLY_WITHIN;
    use tallyproof_serving::testing::lone_ledger;
    use tallyproof_serving::testing::visit;

    use super::*;

    fn attempt(ledger: &Ledger, deadline: Instant) -> Attempt {
        let (sent, changing) =
            (("secret".into(), "PUT /v1/lists/a".into()), changing("PUT", "/v1/lists/a"));
        Attempt::without_id(ledger.clone(), sent, changing.unwrap(), deadline)
    }

    #[tokio::test]
    async fn no_request_is_applied_after_its_deadline() {
        let directory = tempfile::tempdir().unwrap();
        let ledger = lone_ledger(directory.path(), Change::new()).await;
        let change = Change::new().put(RESULTS, "late", Vec::new());
        assert!(
            attempt(&ledger, Instant::now()).commit(change, true).await.unwrap_err().is_temporary()
        );
        assert!(ledger.get(RESULTS, "late").unwrap().is_none());
    }

    #[tokio::test]
    async fn requests_with_no_id_that_run_at_the_same_time_are_all_applied() {
        let directory = tempfile::tempdir().unwrap();
        let ledger = lone_ledger(directory.path(), Change::new()).await;
        let deadline = Instant::now() + 100 * REPLY_WITHIN;
        let attempts = Vec::from_iter((0..10).map(|_| attempt(&ledger, deadline)));
        let commits = attempts.iter().map(|it| it.commit(Change::new(), true));
        let all = futures_util::future::try_join_all(commits).await.unwrap();
        assert!(!all.contains(&Changed::Conflict));
    }

    #[tokio::test]
    async fn a_request_that_changes_nothing_uses_up_none_of_its_callers_changes() {
        let directory = tempfile::tempdir().unwrap();
        let ledger = lone_ledger(directory.path(), Change::new()).await;
        let attempt = attempt(&ledger, Instant::now() + REPLY_WITHIN)
            .with_id(ChangeId::new(&ledger, 1, None).unwrap());
        let unchanged = async {
            while count_change().is_ok() {}
            attempt.finish(Some((200, Vec::new()))).await
        };
        visit(&Arc::default(), "feeds", unchanged).await.unwrap().unwrap();
        assert_eq!(attempt.earlier_reply().await.unwrap(), Some((200, Vec::new())));
    }
}
