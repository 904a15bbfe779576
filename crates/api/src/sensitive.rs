//! Whether an expression's value is sensitive.

use tallyproof_question::Question;

/// The first of these paths on which the expression's value could depend. An expression that this
/// release cannot compile might read anything.
pub fn first_read<'a>(
    expression: &str,
    paths: impl IntoIterator<Item = &'a String>,
) -> Option<&'a String> {
    let question = Question::compile(expression).ok();
    paths.into_iter().find(|path| question.as_ref().is_none_or(|it| it.reads_now_or_seen(path)))
}
