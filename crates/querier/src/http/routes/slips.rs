//! Refuses a new wording with a comparison that no host could satisfy.

use serde_json::Value;
use tallyproof_ledger::Ledger;
use tallyproof_question::{QuestionError, refuse_slips};

use crate::monitors::stored::DEFINITIONS;
use crate::refusal::Refusal;
use crate::tables::{self, QUESTIONS};

/// What a monitor or a named question already says may always be asked or saved again.
pub fn refuse(ledger: &Ledger, expression: &str, group_by: Option<&str>) -> Result<(), Refusal> {
    let in_group_by = |it: QuestionError| Refusal::bad_request(format!("in `group_by`: {it}"));
    let Err(slip) = refuse_slips(expression) else {
        return group_by.map_or(Ok(()), refuse_slips).map_err(in_group_by);
    };
    // Its `group_by` is then let through too, since `--hits` repeats the question there.
    for (table, key) in [(DEFINITIONS, "expression"), (QUESTIONS, "where")] {
        if tables::all::<Value>(ledger, table)?.iter().any(|it| it[key] == expression) {
            return Ok(());
        }
    }
    Err(slip.into())
}

#[cfg(test)]
mod tests {
    use serde_json::json;
    use tallyproof_ledger::Change;
    use tallyproof_question::Question;

    use super::*;

    #[tokio::test]
    async fn a_slip_that_an_earlier_release_stored_still_compiles_and_can_be_asked() {
        let [watched, named, new] = ["a", "b", "c"].map(|it| format!("'{it}' in local_users || x"));
        let rows = Change::default()
            .put(DEFINITIONS, "m", tables::encode(&json!({"expression": watched})))
            .put(QUESTIONS, "q", tables::encode(&json!({"where": named})));
        let dir = tempfile::tempdir().unwrap();
        let ledger = tables::tests::lone_ledger(dir.path(), rows).await;
        for (expression, is_taken) in [(&watched, true), (&named, true), (&new, false)] {
            assert!(Question::compile(expression).is_ok());
            assert_eq!(refuse(&ledger, expression, None).is_ok(), is_taken, "{expression}");
        }
    }
}
