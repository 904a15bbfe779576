//! Tells a monitor's new question from a new wording of its old one.

use tallyproof_question::Question;

/// Whether a match of one says nothing about the other: they read nothing in common, or each says no
/// to the hosts that are made up to match the other. In any doubt, they are related.
pub fn are_unrelated(old: &Question, new: &Question) -> bool {
    let share_nothing = old.reads_facts()
        && new.reads_facts()
        && old.facts().all(|fact| new.facts().all(|it| it != fact))
        && old.lists().iter().all(|it| !new.lists().contains(it));
    share_nothing || denies(old, new) && denies(new, old)
}

fn denies(question: &Question, other: &Question) -> bool {
    let matches = other.all_examples(["host", "store", "region"]);
    matches.is_some_and(|all| all.iter().all(|host| question.evaluate(host).is_ok_and(|it| !it)))
}
