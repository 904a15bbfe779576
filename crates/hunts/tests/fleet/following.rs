//! Answers that are not a host's last word.

use tallyproof_hunts::{
    Batch, Followed, Hosts, Limits, Outcome, Patience, Results, Revised, RowState, Sent, Settle,
    Standing, Terms, Wait,
};
use tallyproof_registry::{AgentId, Bytes};
use tallyproof_sketch::ListVersion;

const STARTED_S: i64 = 10_000;
const TILL: AgentId = AgentId(0);

fn hunt(settle: Settle, until_no: bool) -> Results {
    let terms = Terms {
        nonce: Bytes([1; 16]),
        started_s: STARTED_S,
        expression: "has(skimmer)".into(),
        select: Some("skimmer".into()),
        since_s: None,
        lists: Vec::new(),
    };
    Results::new(terms, Vec::new(), Patience { settle, until_no }, Hosts::from([0]))
}

/// Both in seconds from the hunt's start.
fn at(now_s: i64, on_since_s: i64) -> Standing {
    Standing { now_s: STARTED_S + now_s, on_since_s: STARTED_S + on_since_s, ..<_>::default() }
}

fn yes() -> Outcome<Sent> {
    Outcome::Match(Sent::Text(r#"["a"]"#.into()), None)
}

/// Returns how many have matched, have not, have failed and are pending.
fn save(hunt: &mut Results) -> [u64; 4] {
    save_at(hunt, STARTED_S)
}

fn save_at(hunt: &mut Results, now_s: i64) -> [u64; 4] {
    while hunt.has_unsaved() {
        hunt.add(hunt.draft(now_s, Limits::ONE_HUNT, |_| None));
    }
    let counts = hunt.counts();
    [counts.matched, counts.not_matched, counts.failed, counts.pending]
}

/// The till must be due to be asked.
#[track_caller]
fn answer(hunt: &mut Results, outcome: Outcome<Sent>, host: Standing) -> [u64; 4] {
    assert!(hunt.wake(host.now_s).contains(TILL.0) && hunt.is_owed_by(TILL));
    hunt.take(TILL, outcome, host);
    save_at(hunt, host.now_s)
}

fn follow(hunt: &mut Results, followed: Followed) -> [u64; 4] {
    hunt.add(Batch { followed, ..hunt.empty_batch(0) });
    save(hunt)
}

fn revise(hunt: &mut Results, expression: &str) -> [u64; 4] {
    let lists = vec![ListVersion { name: "bad".into(), version: 2, digest: Bytes([2; 16]) }];
    let revised = Some(Revised { expression: expression.into(), lists, tags: Vec::new() });
    follow(hunt, Followed { revised, ..<_>::default() })
}

#[test]
fn a_no_just_after_a_start_counts_and_is_checked_again_until_the_host_has_settled() {
    let mut skimmed = hunt(Settle::WhileOpen, false);
    assert_eq!(answer(&mut skimmed, Outcome::NoMatch, at(101, 100)), [0, 1, 0, 0]);
    assert!(skimmed.wake(STARTED_S + 102).is_empty());
    assert_eq!(answer(&mut skimmed, yes(), at(121, 100)), [1, 0, 0, 0]);

    let mut clean = hunt(Settle::WhileOpen, false);
    for now_s in [101, 400, 699, 700] {
        assert_eq!(answer(&mut clean, Outcome::NoMatch, at(now_s, 100)), [0, 1, 0, 0]);
        assert_eq!(clean.is_done(), now_s == 700);
    }
    assert!(clean.wake(i64::MAX).is_empty() && clean.next_batch() == 2);
}

#[test]
fn a_hunt_that_waits_for_hosts_to_settle_stays_open_for_every_host_that_has_just_started() {
    for (on_since_s, meanwhile) in [(5, [0, 0, 0, 1]), (-5, [0, 1, 0, 0])] {
        let mut hunt = hunt(Settle::After(60), false);
        for now_s in [6, on_since_s + 59] {
            assert_eq!(answer(&mut hunt, Outcome::NoMatch, at(now_s, on_since_s)), meanwhile);
            assert!(!hunt.is_done());
        }
        let settled = at(on_since_s + 60, on_since_s);
        assert_eq!(answer(&mut hunt, Outcome::NoMatch, settled), [0, 1, 0, 0]);
        assert!(hunt.is_done());
    }
}

#[test]
fn a_doubted_hosts_no_does_not_count_and_one_that_is_doubted_later_is_taken_back() {
    let (mut hunt, host) = (hunt(Settle::WhileOpen, false), at(1, -9000));
    let doubted = Standing { is_doubted: true, ..host };
    assert_eq!(answer(&mut hunt, Outcome::NoMatch, doubted), [0, 0, 0, 1]);
    assert_eq!(answer(&mut hunt, Outcome::NoMatch, host), [0, 1, 0, 0]);
    hunt.doubt(&Hosts::from([0]));
    assert!(!hunt.is_done());
    assert_eq!(save(&mut hunt), [0, 0, 0, 1]);
    assert_eq!(answer(&mut hunt, yes(), doubted), [1, 0, 0, 0]);
}

#[test]
fn only_a_no_that_is_believed_ends_a_match_and_its_values() {
    let mut hunt = hunt(Settle::WhileOpen, true);
    let doubted = Standing { is_doubted: true, ..at(3000, -9000) };
    assert_eq!(answer(&mut hunt, yes(), at(1, -9000)), [1, 0, 0, 0]);
    assert_eq!(answer(&mut hunt, yes(), at(1000, -9000)), [1, 0, 0, 0]);
    assert_eq!(answer(&mut hunt, Outcome::Failed("no".into()), at(2000, -9000)), [1, 0, 0, 0]);
    assert_eq!(answer(&mut hunt, Outcome::NoMatch, doubted), [1, 0, 0, 0]);
    assert!(!hunt.is_done() && hunt.next_batch() == 1);

    assert_eq!(answer(&mut hunt, Outcome::NoMatch, at(4000, 3999)), [1, 0, 0, 0]);
    assert_eq!(answer(&mut hunt, Outcome::NoMatch, at(5000, 3999)), [0, 1, 0, 0]);
    assert_eq!(
        (hunt.texts.counts().count(), hunt.present(TILL, 0)),
        (0, (TILL, RowState::Cleared))
    );
    hunt.doubt(&Hosts::from([0]));
    assert_eq!(save(&mut hunt), [1, 0, 0, 0]);
    assert_eq!(Vec::from_iter(hunt.texts.counts()), [(1, r#""a""#)]);
    assert_eq!((hunt.batch_with_match(0), hunt.batch_with_match(1)), (Some((0, 0)), None));
}

#[test]
fn a_hunt_until_no_asks_a_host_that_failed_again_and_another_hunt_does_not() {
    let failure = || Outcome::Failed("an archive is damaged".into());
    for (later, counts) in [(yes(), [1, 0, 0, 0]), (Outcome::NoMatch, [0, 1, 0, 0])] {
        let mut hunt = hunt(Settle::USUAL, true);
        for now_s in [1, 1000] {
            assert_eq!(answer(&mut hunt, failure(), at(now_s, -9000)), [0, 0, 1, 0]);
        }
        hunt.give_up_on(TILL, "it has left");
        assert!(!hunt.has_unsaved() && hunt.next_batch() == 1);
        assert_eq!(answer(&mut hunt, later, at(2000, -9000)), counts);
        assert!(hunt.failures.values().all(Hosts::is_empty));
    }
    let mut once = hunt(Settle::WhileOpen, false);
    assert_eq!(answer(&mut once, failure(), at(1, -9000)), [0, 0, 1, 0]);
    assert!(once.wake(i64::MAX).is_empty());
}

#[test]
fn a_match_ends_only_on_a_no_that_has_lasted_in_one_run() {
    let failure = Outcome::Failed("an archive is damaged".into());
    let no = || Outcome::NoMatch;
    // A shutdown and a restart, a relapse, and a failure each begin the wait again.
    for (between, on_since_s) in [(no(), 1100), (yes(), -9000), (failure, -9000)] {
        let mut hunt = hunt(Settle::USUAL, true);
        answer(&mut hunt, yes(), at(1, -9000));
        assert_eq!(answer(&mut hunt, no(), at(1000, -9000)), [1, 0, 0, 0]);
        let is_restart = between == no();
        if !is_restart {
            assert_eq!(answer(&mut hunt, between, at(1400, on_since_s)), [1, 0, 0, 0]);
        }
        for now_s in [2000, 2300, 2600] {
            assert_eq!(answer(&mut hunt, no(), at(now_s, on_since_s)), [1, 0, 0, 0]);
        }
        assert_eq!(answer(&mut hunt, no(), at(2601, on_since_s)), [0, 1, 0, 0]);
        assert!(hunt.is_done());
    }
}

#[test]
fn a_no_from_before_the_querier_started_has_not_lasted() {
    let mut hunt = hunt(Settle::USUAL, true);
    answer(&mut hunt, yes(), at(1, -9000));
    answer(&mut hunt, Outcome::NoMatch, at(1000, -9000));
    for (now_s, matched) in [(2000, 1), (2300, 1), (2601, 0)] {
        let host = Standing { watched_since_s: STARTED_S + 1990, ..at(now_s, -9000) };
        assert_eq!(answer(&mut hunt, Outcome::NoMatch, host)[0], matched);
    }
}

#[test]
fn a_match_passes_to_what_its_machine_becomes_and_outlasts_its_revocation() {
    let (mut hunt, lane) = (hunt(Settle::USUAL, true), AgentId(5));
    answer(&mut hunt, yes(), at(1, -9000));
    hunt.wake(i64::MAX);
    hunt.give_up_on(TILL, "it has left");
    assert_eq!(save(&mut hunt), [1, 0, 0, 0]);
    let moved = Followed { successors: vec![(TILL, lane)], joined: [6].into(), ..<_>::default() };
    assert_eq!(follow(&mut hunt, moved), [1, 0, 0, 1]);
    assert_eq!(Vec::from_iter(hunt.wake(i64::MAX)), [5, 6]);
    assert_eq!((hunt.present(TILL, 0), hunt.row_count()), ((lane, RowState::Matched), 1));
    assert_eq!(hunt.holders(r#""a""#, 1), [lane]);
}

#[test]
fn no_no_outlasts_its_lists_and_a_row_keeps_those_that_it_was_signed_for() {
    let mut hunt = hunt(Settle::USUAL, true);
    let (first, asked) = (hunt.terms.clone(), hunt.asked_id());
    for (outcome, now_s) in [(yes(), 1), (Outcome::NoMatch, 1000), (Outcome::NoMatch, 2000)] {
        answer(&mut hunt, outcome, at(now_s, -9000));
    }
    assert_eq!(revise(&mut hunt, "has(skimmer)"), [0, 0, 0, 1]);
    assert!(hunt.asked_id() != asked && hunt.terms.is_same_hunt(&first));
    assert_eq!(answer(&mut hunt, yes(), at(3000, -9000)), [1, 0, 0, 0]);
    assert_eq!([hunt.terms_of_batch(0), hunt.terms_of_batch(4)], [first, hunt.terms.clone()]);
}

#[test]
fn a_value_still_names_ten_hosts_once_the_first_to_have_it_are_fixed() {
    let (mut hunt, host) = (hunt(Settle::USUAL, true), at(1, -9000));
    follow(&mut hunt, Followed { joined: (1..30).collect(), ..<_>::default() });
    (0..30).for_each(|it| _ = hunt.take(AgentId(it), yes(), host));
    save(&mut hunt);
    hunt.add(Batch { not_matched: (0..15).collect(), ..hunt.empty_batch(0) });
    assert_eq!(Vec::from_iter(hunt.texts.counts()), [(15, r#""a""#)]);
    assert_eq!(hunt.holders(r#""a""#, 15), Vec::from_iter((15..25).map(AgentId)));
}

#[test]
fn a_cleared_host_that_matches_a_revised_list_has_its_new_value() {
    let values_after = |earlier: Vec<(Outcome<Sent>, i64)>| {
        let mut hunt = hunt(Settle::USUAL, true);
        for (outcome, now_s) in earlier {
            answer(&mut hunt, outcome, at(now_s, -9000));
        }
        assert_eq!(revise(&mut hunt, "has(skimmer)"), [0, 0, 0, 1]);
        let anew = Outcome::Match(Sent::Text(r#"["b"]"#.into()), None);
        assert_eq!(answer(&mut hunt, anew, at(3000, -9000)), [1, 0, 0, 0]);
        Vec::from_iter(hunt.texts.counts().map(|it| it.1.to_owned()))
    };
    assert_eq!(values_after(vec![(Outcome::NoMatch, 1)]), [r#""b""#]);
    let cleared = vec![(yes(), 1), (Outcome::NoMatch, 1000), (Outcome::NoMatch, 2000)];
    assert_eq!(values_after(cleared), [r#""b""#], "kept its first value");
}

fn cleared() -> Results {
    let mut hunt = hunt(Settle::USUAL, true);
    for (outcome, now_s) in [(yes(), 1), (Outcome::NoMatch, 1000), (Outcome::NoMatch, 2000)] {
        answer(&mut hunt, outcome, at(now_s, -9000));
    }
    hunt
}

#[test]
fn a_cleared_host_that_is_asked_anew_gets_a_second_row_and_its_first_stays_cleared() {
    for present in [TILL, AgentId(5)] {
        let mut hunt = cleared();
        match present {
            TILL => revise(&mut hunt, "has(skimmer)"),
            _ => {
                follow(&mut hunt, Followed { successors: vec![(TILL, present)], ..<_>::default() })
            }
        };
        hunt.take(present, Outcome::Failed("an archive is damaged".into()), at(3000, -9000));
        save(&mut hunt);
        let batch = hunt.next_batch();
        for now_s in [4000, 5000] {
            hunt.take(present, Outcome::Match(Sent::Text("7".into()), None), at(now_s, -9000));
            assert_eq!((save(&mut hunt), hunt.row_count()), ([1, 0, 0, 0], 2));
        }
        let states = [hunt.present(TILL, 0).1, hunt.present(present, batch).1];
        assert_eq!(states, [RowState::Cleared, RowState::Matched]);
        assert_eq!(Vec::from_iter(hunt.texts.counts()), [(1, "7")]);
    }
}

#[test]
fn a_match_is_asked_to_sign_a_wider_question_too() {
    for expression in ["has(skimmer)", "has(skimmer) || bad"] {
        let mut hunt = cleared();
        revise(&mut hunt, expression);
        assert!(hunt.ask(TILL, STARTED_S, tallyproof_hunts::Spell::All).unwrap().wants_signature);
    }
}

#[test]
fn a_querier_that_knows_of_no_revision_saves_answers_to_the_first_terms_and_its_noes_do_not_count()
{
    let mut hunt = hunt(Settle::USUAL, true);
    let first = hunt.terms.clone();
    revise(&mut hunt, "has(skimmer) || bad");
    hunt.add(Batch { not_matched: [0].into(), oldest_believed: None, ..hunt.empty_batch(0) });
    assert_eq!(hunt.terms_of_batch(hunt.next_batch() - 1), first);
    assert_eq!(save(&mut hunt), [0, 0, 0, 1]);
    assert_eq!(answer(&mut hunt, Outcome::NoMatch, at(60, -9000)), [0, 1, 0, 0]);
    assert_eq!(hunt.terms_of_batch(hunt.next_batch() - 1), hunt.terms);
}

#[test]
fn a_wait_for_an_upgrade_is_saved_in_words_that_the_first_release_can_read() {
    let mut hunt = hunt(Settle::WhileOpen, false);
    hunt.take(TILL, Outcome::Waiting(Wait::Upgrade), at(0, -9000));
    let batch = hunt.draft(STARTED_S, Limits::ONE_HUNT, |_| None);
    assert_eq!(batch.waiting, [(TILL, Wait::Facts)]);
    hunt.add(batch);
    assert_eq!((hunt.waiting[&TILL], hunt.has_unsaved()), (Wait::Upgrade, false));
}

#[test]
fn a_no_stands_only_if_the_querier_that_saved_it_believed_no_older_agent_than_is_needed() {
    let (old, new) = ([0, 3, 0], [0, 3, 1]);
    for (oldest_believed, needed, counts) in [
        (None, old, [0, 1, 0, 0]),
        (None, new, [0, 0, 0, 1]),
        (Some(new), new, [0, 1, 0, 0]),
        (Some(new), [0, 4, 0], [0, 0, 0, 1]),
    ] {
        let mut hunt = hunt(Settle::WhileOpen, false);
        hunt.add(Batch { not_matched: [0].into(), oldest_believed, ..hunt.empty_batch(0) });
        hunt.believe_only(needed);
        assert_eq!((hunt.is_done(), save(&mut hunt)), (counts[3] == 0, counts));

        hunt.add(Batch {
            not_matched: [0].into(),
            oldest_believed: Some(needed),
            ..hunt.empty_batch(0)
        });
        hunt.believe_only(needed);
        assert!(hunt.is_done());
    }
    let mut hunt = cleared();
    hunt.believe_only(new);
    assert_eq!((save(&mut hunt), hunt.row_count()), ([1, 0, 0, 0], 1));
}

#[test]
fn a_no_that_was_on_its_way_when_the_indicators_changed_does_not_count() {
    let mut hunt = hunt(Settle::USUAL, true);
    let (expression, lists) = (hunt.terms.expression.clone(), Vec::new());
    let revised = Some(Revised { expression, lists, tags: vec![[1; 4]] });
    follow(&mut hunt, Followed { revised, ..<_>::default() });
    assert_eq!(answer(&mut hunt, Outcome::NoMatch, at(0, -9000)), [0, 0, 0, 1]);
    assert_eq!(answer(&mut hunt, Outcome::NoMatch, at(60, -9000)), [0, 1, 0, 0]);
}
