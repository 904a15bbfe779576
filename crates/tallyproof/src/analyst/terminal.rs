//! Writing for a person at a terminal. `anstream` drops the colours for pipes and `NO_COLOR`.

use std::fmt::Display;
use std::io::{self, IsTerminal, Write};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::thread;
use std::time::{Duration, Instant};

use anstyle::{AnsiColor, Style};
use jiff::Timestamp;
use jiff::tz::TimeZone;
use tabwriter::TabWriter;
use textwrap::{Options, WordSplitter};

pub const PLAIN: Style = Style::new();
pub const BOLD: Style = Style::new().bold();
pub const DIM: Style = Style::new().dimmed();
pub const GREEN: Style = AnsiColor::Green.on_default();
pub const BLUE: Style = AnsiColor::Blue.on_default();
pub const YELLOW: Style = AnsiColor::Yellow.on_default();
pub const RED: Style = AnsiColor::Red.on_default();

const WIDTH: usize = 80;

pub fn paint(style: Style, text: impl Display) -> String {
    format!("{style}{text}{style:#}")
}

pub fn print(lines: impl IntoIterator<Item = String>) -> io::Result<()> {
    let mut stdout = anstream::stdout().lock();
    lines.into_iter().try_for_each(|line| writeln!(stdout, "{line}"))
}

/// Prints JSON exactly as the API gave it.
pub fn print_json(json: &[u8]) -> io::Result<()> {
    io::stdout().write_all(&[json.trim_ascii_end(), b"\n"].concat())
}

/// Escapes whatever could drive the terminal, reorder the line or not show at all.
pub fn harmless(hostile: &str) -> String {
    let escape = |c: char| match c {
        '"' | '\'' | '\\' => c.to_string(),
        _ => c.escape_debug().to_string(),
    };
    hostile.chars().map(escape).collect()
}

/// Shows on stderr how long `work` has taken so far, if a person is watching.
pub fn with_progress<T>(doing: &str, work: impl FnOnce() -> T) -> T {
    with_news(doing, String::new, work)
}

/// Like [`with_progress`], with the latest `news` after the time.
pub fn with_news<T>(doing: &str, news: impl Fn() -> String + Send, work: impl FnOnce() -> T) -> T {
    if !io::stderr().is_terminal() {
        return work();
    }
    let (running, ended) = mpsc::channel::<()>();
    let started = Instant::now();
    thread::scope(|scope| {
        scope.spawn(move || {
            let mut line = String::new();
            while ended.recv_timeout(Duration::from_millis(100)) == Err(RecvTimeoutError::Timeout) {
                let text = format!("{doing}... {:.1} s{}", started.elapsed().as_secs_f64(), news());
                // Spaces cover the end of a longer line.
                line = format!("{text:0$}", line.len());
                eprint!("\r{line}");
            }
            eprint!("\r{}\r", " ".repeat(line.len()));
        });
        let outcome = work();
        drop(running);
        outcome
    })
}

/// Breaks words into lines that each start with `indent`.
pub fn wrap<'a>(indent: &str, words: impl IntoIterator<Item = &'a str>) -> Vec<String> {
    let text = words.into_iter().collect::<Vec<_>>().join(" ");
    // A host's name stays whole, hyphens and all, so that it can be copied.
    let options = Options::new(WIDTH).break_words(false).word_splitter(WordSplitter::NoHyphenation);
    let lines = textwrap::wrap(&text, options.initial_indent(indent).subsequent_indent(indent));
    lines.into_iter().filter(|_| !text.is_empty()).map(Into::into).collect()
}

/// Lines up columns. Cells are made harmless here, and the first row is the heading.
pub fn table<const N: usize>(rows: &[[(Style, String); N]]) -> Vec<String> {
    let mut aligned = TabWriter::new(Vec::new()).minwidth(0).padding(2).ansi(true);
    for row in rows {
        let cells = row.each_ref().map(|(style, text)| paint(*style, harmless(text)));
        writeln!(aligned, "{}", cells.join("\t")).expect("memory takes every write");
    }
    let aligned = aligned.into_inner().expect("memory takes every write");
    String::from_utf8_lossy(&aligned).lines().map(Into::into).collect()
}

pub fn heading<const N: usize>(titles: [&str; N]) -> [(Style, String); N] {
    titles.map(|title| (DIM, title.into()))
}

pub fn local_time(rfc_3339: &str, format: &str) -> String {
    let zoned =
        rfc_3339.parse::<Timestamp>().map(|time| time.to_zoned_datetime(TimeZone::system()));
    zoned.map_or_else(|_| harmless(rfc_3339), |time| time.strftime(format).to_string())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn wrapping_fills_lines_and_keeps_names_whole() {
        let lines = wrap("  ", ["s0017-pos-04"; 7]);
        assert_eq!(
            lines,
            [["  s0017-pos-04", &" s0017-pos-04".repeat(5)].concat(), "  s0017-pos-04".into()]
        );
        assert!(wrap("  ", []).is_empty());
    }

    #[test]
    fn columns_line_up_whatever_their_colours_and_characters() {
        let rows = [["東京", "1"], ["a\tb", "2"], ["", "3"]];
        let lines = table(&rows.map(|[name, n]| [(RED, name.into()), (PLAIN, n.into())]));
        let shown = anstream::adapter::strip_str(&lines.join("|")).to_string();
        assert_eq!(shown, r"東京  1|a\tb  2|      3");
    }

    #[test]
    fn hostile_text_cannot_drive_the_terminal_and_other_text_is_left_alone() {
        assert_eq!(harmless("a\x1b[2J\r\n\u{202e}\u{9b}"), r"a\u{1b}[2J\r\n\u{202e}\u{9b}");
        assert_eq!(harmless(r#"café == "a\b""#), r#"café == "a\b""#);
    }
}
