//! What an answer waited for, and what it was told not to.

use tallyproof_sketch::{Answer, WaitedFor};

use crate::figures::number;

/// `None` for an answer that was saved before answers said so.
pub fn waiting(answer: &Answer) -> Option<String> {
    let cause = match answer.waited_for? {
        WaitedFor::Replies => "It was answered as soon as the last reply came.",
        WaitedFor::MissingHosts => "It waited for missing hosts that should be running.",
        WaitedFor::SlowHosts => "It waited for hosts that are known to be slow.",
        WaitedFor::SmallCount => {
            "It waited longer for missing hosts, since one more would matter to so small a count."
        }
        WaitedFor::SilentStores => "It waited for stores in which nobody was heard.",
        WaitedFor::DirectPath => "It waited for missing hosts to be asked without relays.",
        WaitedFor::Witnesses => "It waited for hosts to sign their verdicts.",
        WaitedFor::Values => "It waited for hosts to send the text of their values.",
        WaitedFor::Deadline => "It waited until its time ran out.",
    };
    Some(match answer.patience_ms {
        None => cause.into(),
        Some(0) => format!("{cause} As asked, a host that was newly late got only its tries."),
        Some(ms) => {
            let ms = number(u64::from(ms));
            format!(
                "{cause} As asked, a host that was newly late got up to {ms} ms after its tries."
            )
        }
    })
}

#[cfg(test)]
mod tests {
    use tallyproof_sketch::{Answer, Status};

    use super::super::sentences::headline;

    #[test]
    fn a_list_on_its_way_is_not_said_to_be_a_lack_of_time() {
        let (status, count) = (Status::Incomplete, Some(0));
        let answer =
            Answer { status, count, failed_count: 9, lacking_count: 9, ..Answer::default() };
        assert_eq!(headline(&answer), "A list has yet to reach 9 hosts; no match among the rest");
    }
}
