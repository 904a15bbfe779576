//! Restores the part of a process's name that Linux cut.

use serde_json::Value;
use tallyproof_question::PROCESS_COLUMNS;

/// The kernel keeps this much of a name.
pub const NAME_BYTES: usize = 15;
/// What Firefox's processes call themselves. Neither their files nor their arguments show it.
const TITLES: [&str; 6] = [
    "Isolated Web Content",
    "Isolated Service Worker",
    "Privileged Content",
    "Privileged Mozilla",
    "Utility Process",
    "file:// Content",
];

/// Gives a process in osquery's rows its whole name, if its other columns show that.
pub fn complete_row(mut row: Value) -> Value {
    let text = |column| row.get(column).and_then(Value::as_str);
    let is_process = PROCESS_COLUMNS.iter().any(|it| row.get(it).is_some());
    let name = text("name").filter(|it| it.len() == NAME_BYTES && is_process);
    let Some(name) = name.filter(|_| cfg!(unix)) else { return row };
    let (command, path) = (text("cmdline"), text("path"));
    let is_kernels_child = row.get("parent").is_some_and(|it| it == "2" || it == 2);
    let is_kernel_thread = matches!((command, path), (Some(""), None | Some("")))
        || is_kernels_child && (command, path) == (None, Some(""));
    // osquery joins the arguments with spaces. Only before an option or a path is one surely a joint.
    let parts = command.unwrap_or_default().split(" -").flat_map(|it| it.split(" /"));
    let mut names = parts.take(3).filter_map(|it| it.rsplit('/').next());
    let named = names.find(|it| it.starts_with(name)).unwrap_or_default();
    let whole = completed(name, named, || path.map(Into::into))
        .or_else(|| is_kernel_thread.then(|| name.into()));
    if let Some(whole) = whole {
        (row["name"], row["name_is_cut"]) = (whole.into(), false.into());
    }
    row
}

/// `program` is its file's path, which takes the right to trace the process.
pub fn completed(
    name: &str,
    arguments: &str,
    program: impl FnOnce() -> Option<String>,
) -> Option<String> {
    let start = name.trim_end_matches(char::REPLACEMENT_CHARACTER);
    let file_name =
        |path: &str| path.rsplit('/').next().filter(|it| it.starts_with(start)).map(str::to_owned);
    // A script comes after its interpreter, which may have one option.
    let named = arguments.split('\0').take(3).find_map(|it| Some((it, file_name(it)?)));
    let (argument, named) = named.unwrap_or_default();
    // A process may overwrite its arguments with a title that holds them, and they are sensitive.
    // So what follows a space is taken only from a path that is one argument among several.
    let is_one_line = !arguments.trim_end_matches('\0').contains('\0');
    let is_path = !is_one_line && argument.starts_with(['/', '.']);
    if !named.is_empty() && (is_path || !named.contains(' ')) {
        return Some(named);
    }
    let first_word = named.split_once(' ').filter(|(word, after)| {
        word.starts_with(start) && (after.starts_with('-') || word.ends_with(':'))
    });
    let program = program().and_then(|it| file_name(it.trim_end_matches(" (deleted)")));
    let title = || TITLES.into_iter().find(|it| it.starts_with(name)).map(str::to_owned);
    program.or_else(|| first_word.map(|it| it.0.into())).or_else(title)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_name_is_whole_or_stays_cut_and_never_takes_in_an_argument() {
        let (cut, whole) = ("Fresh Lane Chec", "Fresh Lane Checkout Service");
        for (arguments, program, expected) in [
            ("/opt/Fresh Lane Checkout Service\0-v\0", None, Some(whole)),
            ("/bin/sh\0-e\0./Fresh Lane Checkout Service\0", Some("/bin/dash"), Some(whole)),
            (
                "Fresh Lane Checkout Service\0",
                Some("/opt/Fresh Lane Checkout Service"),
                Some(whole),
            ),
            ("idle\0", Some("/opt/Fresh Lane Checkout Service (deleted)"), Some(whole)),
            ("Fresh Lane Checkout Service pin 1234\0\0\0", Some(whole), Some(whole)),
            ("Fresh Lane Checkout Service pin 1234\0\0\0", None, None),
            ("Fresh Lane Checkout --pin=1234\0", None, None),
        ] {
            let name = completed(cut, arguments, || program.map(Into::into));
            assert_eq!(name.as_deref(), expected, "{arguments}");
        }
    }

    #[test]
    fn a_title_that_was_cut_within_an_argument_stays_cut() {
        for (title, expected) in [
            ("sync --password=SECRET", None),
            ("sync --password=SECRET -v", None),
            ("sync pin 1234567890", None),
            ("inventory-sync-agent --password=SECRET", Some("inventory-sync-agent")),
        ] {
            for rest in ["", "\0\0", "\0left over\0"] {
                let name = completed(&title[..NAME_BYTES], &format!("{title}{rest}"), || None);
                assert_eq!(name.as_deref(), expected, "{title}{rest}");
            }
        }
    }
}
