//! A process's name as its program's file has it, from the kernel's escaped and cut copy.

use std::fs;
use std::path::Path;

/// The kernel keeps this much of a name.
const NAME_BYTES: usize = 15;

#[derive(Debug, PartialEq)]
pub enum Name {
    Whole(String),
    /// The kernel may have cut it, and nothing shows the rest.
    Cut(String),
}

impl Name {
    /// `printed` is the name in the process's `status`, and `arguments` its `cmdline`.
    pub fn of(printed: &str, arguments: &str, directory: &Path) -> Self {
        let parts = printed.split(r"\\").map(|part| part.replace(r"\n", "\n"));
        let name = Vec::from_iter(parts).join(r"\");
        if name.len() < NAME_BYTES {
            return Self::Whole(name);
        }
        let program = || Some(fs::read_link(directory.join("exe")).ok()?.to_string_lossy().into());
        completed(&name, arguments, program).map_or(Self::Cut(name), Self::Whole)
    }
}

/// `program` is its file's path, which takes the right to trace the process.
fn completed(
    name: &str,
    arguments: &str,
    program: impl FnOnce() -> Option<String>,
) -> Option<String> {
    let start = name.trim_end_matches(char::REPLACEMENT_CHARACTER);
    let file_name =
        |path: &str| path.rsplit('/').next().filter(|it| it.starts_with(start)).map(str::to_owned);
    // A script comes after its interpreter, which may have one option.
    let named = arguments.split('\0').take(3).find_map(file_name);
    // A process may overwrite its arguments with one line, and those are sensitive. So a space in
    // such a line may end the name, or be part of it.
    let is_one_line = !arguments.trim_end_matches('\0').contains('\0');
    let words = named.as_ref().and_then(|it| it[start.len()..].split_once(' '));
    let (rest, after) = match words {
        Some(words) if is_one_line => words,
        None if named.is_none() => ("", ""),
        _ => return named,
    };
    let ends_there = after.starts_with('-') || rest.ends_with(':');
    let program = program().and_then(|it| file_name(it.trim_end_matches(" (deleted)")));
    program.or_else(|| ends_there.then(|| format!("{start}{rest}")))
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
            ("Fresh Lane Checkout --pin=1234\0", None, Some("Fresh Lane Checkout")),
        ] {
            let name = completed(cut, arguments, || program.map(Into::into));
            assert_eq!(name.as_deref(), expected, "{arguments}");
        }
    }

    #[test]
    fn the_kernels_escapes_are_undone() {
        for (printed, name) in [(r"a\\n\\\\b", r"a\n\\b"), (r"a\n\\\n", "a\n\\\n")] {
            assert_eq!(Name::of(printed, "", Path::new("/nonexistent")), Name::Whole(name.into()));
        }
    }
}
