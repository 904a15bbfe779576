//! A process's name as its program's file has it, from the kernel's escaped and cut copy.

use std::fs;
use std::path::Path;

use crate::sources::process_names::{NAME_BYTES, completed};

#[derive(Clone, Debug, PartialEq)]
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_kernels_escapes_are_undone() {
        for (printed, name) in [(r"a\\n\\\\b", r"a\n\\b"), (r"a\n\\\n", "a\n\\\n")] {
            assert_eq!(Name::of(printed, "", Path::new("/nonexistent")), Name::Whole(name.into()));
        }
    }
}
