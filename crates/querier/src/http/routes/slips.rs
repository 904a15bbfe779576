//! Refuses a question with a test that no host could pass, whoever has stored the same words.

use tallyproof_question::{QuestionError, refuse_slips};
use tallyproof_serving::refusal::Refusal;

pub fn refuse(expression: &str, group_by: Option<&str>) -> Result<(), Refusal> {
    let in_group_by = |it: QuestionError| Refusal::bad_request(format!("in `group_by`: {it}"));
    refuse_slips(expression)?;
    group_by.map_or(Ok(()), refuse_slips).map_err(in_group_by)
}
