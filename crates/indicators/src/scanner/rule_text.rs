//! Turns a file of rules, as it was saved, into text that `boreal` parses as YARA would.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::LazyLock;

use anyhow::{Context, Result, anyhow, ensure};
use boreal::compiler::AddRuleError;
use regex::{Captures, Regex};

/// `boreal` ends a keyword at `_`, and so reads `not_a` as `not _a`. This goes between the two.
const GLUE: &str = "Q7glue";
const KEYWORDS: &str = "all|and|any|ascii|at|base64|base64wide|condition|i?contains|defined|\
    i?endswith|entrypoint|false|filesize|for|fullword|global|iequals|import|in|include|matches|meta|\
    nocase|none|not|of|or|private|rule|i?startswith|strings|them|true|u?int(?:8|16|32)(?:be)?|wide|xor";
/// As in YARA.
const MAX_INCLUDE_DEPTH: usize = 16;

/// Everything in which a name could stand. YARA divides with `\`, so `/` always opens something.
static TOKEN: LazyLock<Regex> = LazyLock::new(|| {
    let passed_over =
        r#"//.*|/\*(?s:.*?)\*/|"(?:[^"\\\n]|\\.)*"|/(?:[^/\\\n]|\\.)+/|\.\.|\.\s*\w+"#;
    let include = r#"include\s*"(?<file>[^"\n]+)""#;
    let name = format!(r"(?<keyword>{KEYWORDS})(?<rest>_\w*)|[$#@!]?\w+");
    Regex::new(&format!("{passed_over}|{include}|{name}")).expect("it is a constant")
});

/// Rules with their includes in place.
#[derive(Default)]
pub struct RuleText {
    pub text: String,
    /// Where in `text` each stretch starts, its file, and its first line there.
    stretches: Vec<(usize, Option<PathBuf>, usize)>,
}

/// YARA takes a rule's bytes as they are. So one that is not UTF-8 becomes an escape, which means the
/// same in a string and nothing in a comment.
pub fn decode_rules(bytes: &[u8]) -> String {
    if let Some((encoding, _)) = encoding_rs::Encoding::for_bom(bytes) {
        return encoding.decode(bytes).0.into();
    }
    bytes.utf8_chunks().map(|it| format!("{}{}", it.valid(), it.invalid().escape_ascii())).collect()
}

/// A name or a message, as the rules' author spelt it.
pub fn as_written(text: &str) -> String {
    text.replace(GLUE, "")
}

impl RuleText {
    /// It may include nothing, since that would read the querier's or the host's files.
    pub fn published(source: &str) -> Result<Self> {
        let mut rules = Self::default();
        rules.add(source, None, 0).map(|()| rules)
    }

    pub fn in_file(path: &Path) -> Result<Self> {
        let mut rules = Self::default();
        rules.add_file(path, 0).map(|()| rules)
    }

    /// Names the place, as it was written.
    pub fn explain(&self, error: &AddRuleError) -> anyhow::Error {
        let diagnostic = error.to_diagnostic();
        let offset = diagnostic.labels.first().map_or(0, |label| label.range.start);
        let offset = self.text.floor_char_boundary(offset.min(self.text.trim_end().len()));
        let stretch = self.stretches.iter().rfind(|it| it.0 <= offset);
        let (start, path, first_line) = stretch.expect("the first starts at 0");
        let before = as_written(&self.text[*start..offset]);
        let line = first_line + before.matches('\n').count();
        let column = before.rsplit('\n').next().unwrap_or_default().chars().count() + 1;
        let file = path.as_ref().map_or(String::new(), |it| format!("{}: ", it.display()));
        anyhow!("{file}line {line}, column {column}: {}", as_written(&diagnostic.message))
    }

    fn add_file(&mut self, path: &Path, depth: usize) -> Result<()> {
        ensure!(depth <= MAX_INCLUDE_DEPTH, "{path:?} includes itself, or is nested too deeply");
        let bytes = fs::read(path).with_context(|| format!("cannot read {path:?}"))?;
        self.add(&decode_rules(&bytes), Some(path), depth)
    }

    fn add(&mut self, source: &str, path: Option<&Path>, depth: usize) -> Result<()> {
        let source =
            source.trim_start_matches('\u{feff}').replace("\r\n", "\n").replace('\r', "\n");
        let glue = |it: &Captures| match it.name("keyword") {
            Some(keyword) => format!("{}{GLUE}{}", keyword.as_str(), &it["rest"]),
            None => it[0].into(),
        };
        let (source, mut done, mut line) = (TOKEN.replace_all(&source, glue), 0, 1);
        for found in TOKEN.captures_iter(&source) {
            let (Some(file), whole) = (found.name("file"), found.get_match()) else { continue };
            self.push(&source[done..whole.start()], path, line);
            line += source[done..whole.end()].matches('\n').count();
            done = whole.end();
            let folder = path.and_then(Path::parent).with_context(|| {
                format!("line {line}: includes are not allowed, so paste those rules in")
            })?;
            self.add_file(&folder.join(file.as_str()), depth + 1)?;
        }
        self.push(&source[done..], path, line);
        Ok(())
    }

    /// `boreal` needs a line end after a comment.
    fn push(&mut self, stretch: &str, path: Option<&Path>, line: usize) {
        self.stretches.push((self.text.len(), path.map(Into::into), line));
        self.text += stretch;
        self.text.push('\n');
    }
}
