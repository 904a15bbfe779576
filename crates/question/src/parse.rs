//! From text to the `cel` crate's syntax tree, with errors that point at the mistake.

use cel::parser::PrattParser;
use cel::{IdedExpr, ParseError, ParseErrors};

use crate::lower::Mistake;
use crate::{MAX_EXPRESSION_BYTES, QuestionError};

pub fn parse(expression: &str) -> Result<IdedExpr, QuestionError> {
    if expression.len() > MAX_EXPRESSION_BYTES {
        let message = format!(
            "a question may have at most {MAX_EXPRESSION_BYTES} bytes, and this has {}; shorten it",
            expression.len()
        );
        return Err(QuestionError::at(expression, MAX_EXPRESSION_BYTES, message));
    }
    if expression.trim().is_empty() {
        let message = r#"the question is empty; try one like: patch == "7.2""#;
        return Err(QuestionError::at(expression, 0, message.into()));
    }
    run_parser(expression).map_err(|errors| explain(expression, &errors.errors))
}

/// Gives the first and past-the-end bytes of the token behind a node of the tree, by its ID.
pub fn spans(expression: &str) -> impl Fn(u64) -> Option<(usize, usize)> {
    // The parser exposes its table of positions only with an error, so append a syntax error. The
    // nodes before it keep the same IDs.
    let errors = run_parser(&format!("{expression}\n)")).err().map(|errors| errors.errors);
    let positions = errors.into_iter().flatten().find_map(|error| error.source_info);
    move |id| {
        let (start, end) = positions.as_ref()?.offset_for(id)?;
        let (start, end) = (start as usize, end as usize);
        expression.get(start..end).map(|_| (start, end))
    }
}

/// Finds where in `expression` a mistake in its tree was made.
pub fn locate(expression: &str, mistake: Mistake) -> QuestionError {
    let start = spans(expression)(mistake.id).map_or(0, |(start, _)| start);
    let (before, after) = expression.split_at(start);
    // The parser locates a call at its opening bracket, but a reader looks for its name.
    let before = if after.starts_with('(') { before.trim_end_matches(is_in_name) } else { before };
    QuestionError::at(expression, before.len(), mistake.message)
}

fn run_parser(expression: &str) -> Result<IdedExpr, ParseErrors> {
    // The crate's default parser is generated, and takes 17 ms on some inputs. This one is linear.
    PrattParser::new().enable_ident_escape_syntax(true).parse(expression)
}

fn explain(expression: &str, errors: &[ParseError]) -> QuestionError {
    // An error without a position can come first only if the parser hit its depth limit.
    let too_deep = errors.iter().any(|error| error.msg.contains("recursion limit"));
    let Some(error) = errors.iter().find(|error| error.pos.0 > 0).filter(|_| !too_deep) else {
        return QuestionError::at(expression, 0, crate::lower::TOO_DEEP.into());
    };
    let (line, column_bytes) = (error.pos.0 as usize, error.pos.1.max(1) as usize);
    let line_start: usize = expression.split_inclusive('\n').take(line - 1).map(str::len).sum();
    let offset_bytes = expression.floor_char_boundary(line_start + column_bytes - 1);
    QuestionError::at(expression, offset_bytes, reword(&error.msg, &expression[offset_bytes..]))
}

/// Says what to do about the mistakes that people bring from SQL and the shell.
fn reword(message: &str, rest: &str) -> String {
    let word = rest.split(|letter| !is_in_name(letter)).next().unwrap_or_default();
    let advice = match (word.to_ascii_lowercase().as_str(), rest.chars().next()) {
        _ if message.contains("has()") => {
            "has() tests a field, as in has(packages.curl); a missing fact is always an error"
        }
        (_, None) if message.contains("mismatched input") => "the question ends too soon",
        ("and", _) => "write `&&` for \"and\"",
        ("or", _) => "write `||` for \"or\"",
        ("like", _) => "write TEXT.contains(\"...\") or TEXT.matches(\"...\") for \"like\"",
        (_, Some('=')) if !rest.starts_with("==") => "write `==` to compare",
        (_, Some('“' | '”' | '‘' | '’')) => "write straight quotes instead of curly ones",
        _ => {
            let message = message.trim_start_matches("Syntax error: ");
            return message
                .replace("mismatched input", "unexpected")
                .replace(" expecting <EOF>", "; is an operator missing before it?")
                .replace(" expecting ", "; expected ")
                .replace(char::is_control, " ");
        }
    };
    advice.into()
}

fn is_in_name(letter: char) -> bool {
    letter.is_ascii_alphanumeric() || letter == '_'
}
