//! Strings that one version of YARA may find where another, or `boreal`, does not.
//!
//! Each looks only so far to either side of a few bytes that it picks from the pattern, and each may
//! pick others. So all agree on a short match, and none finds a very long one. This looks for the
//! matches in between.

use std::cell::OnceCell;
use std::time::Instant;

use regex_automata::meta::Regex;
use regex_automata::{Anchored, Input, MatchKind};
use regex_syntax::ParserBuilder;
use regex_syntax::hir::{Hir, HirKind, Look, Repetition};

use super::Gap;

/// Some version may find it where we do not, or not find it where we do.
pub const MORE: i64 = 1;
pub const FEWER: i64 = 2;
/// Some version may find it though we find it nowhere, or nowhere though we find it.
pub const THERE: i64 = 4;
pub const MISSING: i64 = 8;
/// Some version may take a match to end elsewhere.
pub const LENGTHS: i64 = 16;
/// YARA 4.2 looks no further, and takes that point for the edge of a word.
const OLD_REACH_BYTES: usize = 4096;
/// Searching a large program a few bytes at a time would take longer than a file may.
const LEAST_STEP_BYTES: usize = 4096;

#[derive(Clone, Default)]
pub struct Unsteady {
    pub pattern: String,
    pub ignores_case: bool,
    pub dot_all: bool,
    /// For each encoding, whether it is wide.
    pub encodings: Vec<bool>,
    pub fullword: bool,
    pub minds_words: bool,
    /// Bytes that any match holds in some case and encoding, as escapes.
    pub clue: Option<String>,
    /// The longest match that every version finds.
    pub all_find: usize,
    /// The longest that we surely find, and that some version may.
    pub we_find: usize,
    pub some_find: usize,
    /// Whether `boreal` may run it over the whole file, and so find a match of any length.
    pub may_be_raw: bool,
    /// The doubts that some rule depends on.
    pub minded: i64,
    pub compiled: OnceCell<Option<Vec<Compiled>>>,
}

#[derive(Clone)]
pub struct Compiled {
    is_wide: bool,
    /// Whether `\b` is left out, so that a match here may be none at all.
    is_loose: bool,
    /// It takes the first end that will do, so that it stops soon.
    lazy: Regex,
    longest: Option<Regex>,
    /// Matches if it could end within a word, so that a version may take that end and refuse it.
    within_word: Option<Regex>,
}

/// What kinds of match a file has shown so far.
#[derive(Default)]
pub struct Seen {
    found_by_all: bool,
    found_by_us: bool,
    doubts: i64,
}

impl Seen {
    pub fn doubts(&self) -> i64 {
        let when = |is_so, doubts| if is_so { doubts } else { 0 };
        self.doubts & !when(self.found_by_all, MISSING) & !when(self.found_by_us, THERE)
    }
}

impl Unsteady {
    /// The doubts that any file could raise.
    pub fn possible(&self) -> i64 {
        let may_miss = self.fullword || self.minds_words || self.some_find > self.we_find;
        FEWER | MISSING | LENGTHS | if may_miss { MORE | THERE } else { 0 }
    }

    pub fn look_in(&self, bytes: &[u8], seen: &mut Seen, due: Option<Instant>) -> Result<(), Gap> {
        // `\b` cannot be widened.
        let forms = self.encodings.iter().flat_map(|&is_wide| {
            let exact = (!is_wide || !self.minds_words).then_some((is_wide, false));
            exact.into_iter().chain(self.minds_words.then_some((is_wide, true)))
        });
        let compile = || forms.map(|(is_wide, is_loose)| self.compile(is_wide, is_loose)).collect();
        let compiled = self.compiled.get_or_init(compile).as_ref().ok_or(Gap::Undecided)?;
        // Two bytes more show whether a word ends there.
        let some_find = self.some_find.saturating_add(2);
        let minds_ours = self.may_be_raw && self.minded & !(MORE | THERE) != 0;
        let most = if minds_ours { bytes.len() } else { some_find.min(bytes.len()) };
        let step = most.max(LEAST_STEP_BYTES);
        let span = |start: usize, length: usize| {
            Input::new(bytes).span(start..bytes.len().min(start.saturating_add(length)))
        };
        for Compiled { is_wide, is_loose, lazy, longest, within_word } in compiled {
            let mut from = 0;
            while from < bytes.len()
                && !(seen.found_by_all && self.minded & !(THERE | MISSING) == 0)
            {
                due.is_none_or(|it| Instant::now() < it).then_some(()).ok_or(Gap::OutOfTime)?;
                let found =
                    lazy.find(span(from, step + most)).filter(|it| it.start() < from + step);
                let Some(found) = found else {
                    from += step;
                    continue;
                };
                let start = found.start();
                from = start + 1;
                let at = |length| span(start, length).anchored(Anchored::Yes);
                let fits = |length| found.len() <= length || lazy.is_match(at(length));
                if !fits(most) || (self.fullword && follows_word(&bytes[..start], *is_wide)) {
                    continue;
                }
                let end = longest.as_ref().and_then(|it| it.search_half(&at(most)));
                let is_long = end.is_some_and(|it| it.offset() - start > self.all_find);
                // YARA 4.2 also takes each end of the file for the edge of a word.
                let is_no_word = |byte: u8| !byte.is_ascii_alphanumeric() && byte != b'_';
                let is_at_false_edge = |end: usize| {
                    end - start >= OLD_REACH_BYTES
                        || (start == 0 && is_no_word(bytes[0]))
                        || (end == bytes.len()
                            && is_no_word(bytes[end.saturating_sub(1 + usize::from(*is_wide))]))
                };
                let is_false = *is_loose && end.is_some_and(|it| is_at_false_edge(it.offset()));
                if *is_loose && !is_false && !is_wide {
                    continue;
                }
                let is_open = is_false
                    || (*is_loose && is_long)
                    || within_word.as_ref().is_some_and(|it| it.is_match(at(some_find)));
                let by_all = !is_open && fits(self.all_find);
                let by_us = by_all || (!is_open && fits(self.we_find));
                seen.found_by_all |= by_all && !is_loose;
                seen.found_by_us |= by_us && !is_loose;
                seen.doubts |= if by_all { 0 } else { FEWER | MISSING | LENGTHS }
                    | if !by_us && fits(some_find) { MORE | THERE } else { 0 }
                    | if is_long { LENGTHS } else { 0 };
            }
        }
        Ok(())
    }

    fn compile(&self, is_wide: bool, is_loose: bool) -> Option<Compiled> {
        let parse = |pattern: &str| {
            let mut parser = ParserBuilder::new();
            parser.unicode(false).utf8(false).case_insensitive(self.ignores_case);
            parser.dot_matches_new_line(self.dot_all).build().parse(pattern).ok()
        };
        let pattern = lazy(&parse(&self.pattern)?, is_wide, is_loose);
        let build = |is_wanted: bool, next: &str, kind| {
            let hir = Hir::concat(vec![pattern.clone(), parse(next)?]);
            let config = Regex::config().utf8_empty(false).match_kind(kind);
            let regex =
                is_wanted.then(|| Regex::builder().configure(config).build_from_hir(&hir).ok());
            regex.map_or(Some(None), |it| it.map(Some))
        };
        let (word, no_word) = match is_wide {
            false => ("[[:alnum:]]", "[[:^alnum:]]|$"),
            true => (r"[[:alnum:]]\x00", r"[[:^alnum:]]|[[:alnum:]]([^\x00]|$)|$"),
        };
        let minds_ends = self.minded & LENGTHS != 0 || is_loose;
        Some(Compiled {
            is_wide,
            is_loose,
            lazy: build(true, if self.fullword { no_word } else { "" }, MatchKind::LeftmostFirst)??,
            longest: build(minds_ends, "", MatchKind::All)?,
            within_word: build(self.fullword, word, MatchKind::LeftmostFirst)?,
        })
    }
}

fn follows_word(before: &[u8], is_wide: bool) -> bool {
    match (before, is_wide) {
        ([.., byte], false) | ([.., byte, 0], true) => byte.is_ascii_alphanumeric(),
        _ => false,
    }
}

fn lazy(pattern: &Hir, is_wide: bool, is_loose: bool) -> Hir {
    let all = |parts: &[Hir]| parts.iter().map(|it| lazy(it, is_wide, is_loose)).collect();
    match pattern.kind() {
        HirKind::Literal(it) if is_wide => {
            Hir::literal(Vec::from_iter(it.0.iter().flat_map(|byte| [*byte, 0])))
        }
        HirKind::Class(_) if is_wide => Hir::concat(vec![pattern.clone(), Hir::literal([0])]),
        HirKind::Look(Look::WordAscii | Look::WordAsciiNegate) if is_loose => Hir::empty(),
        HirKind::Repetition(it) => Hir::repetition(Repetition {
            greedy: false,
            ..it.with(lazy(&it.sub, is_wide, is_loose))
        }),
        HirKind::Capture(it) => lazy(&it.sub, is_wide, is_loose),
        HirKind::Concat(parts) => Hir::concat(all(parts)),
        HirKind::Alternation(parts) => Hir::alternation(all(parts)),
        _ => pattern.clone(),
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use rustix::time::{ClockId, clock_gettime};

    use super::*;

    fn word(some_find: usize) -> Unsteady {
        Unsteady {
            pattern: r"\bskim\b".into(),
            encodings: vec![false],
            minds_words: true,
            all_find: 4,
            we_find: 4,
            some_find,
            minded: MORE | FEWER,
            ..Unsteady::default()
        }
    }

    #[test]
    fn a_short_pattern_gets_through_a_large_file_as_fast_as_a_long_one() {
        let bytes = vec![0; 8 << 20];
        let now = || Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap();
        let [short, long] = [word(4), word(5000)].map(|string| {
            let time = |_| {
                let start = now();
                string.look_in(&bytes, &mut Seen::default(), None).unwrap();
                now() - start
            };
            (0..5).map(time).min().unwrap()
        });
        assert!(short < 5 * long, "{short:?} against {long:?}");
    }

    #[test]
    fn a_match_is_found_wherever_it_lies_among_the_steps() {
        let string = word(4);
        for at in (LEAST_STEP_BYTES - 8..LEAST_STEP_BYTES + 8).flat_map(|it| [it, 2 * it]) {
            for (text, is_word) in [("skim", true), ("skimp", false), ("askim", false)] {
                let (mut bytes, mut seen) = (vec![0; 3 * LEAST_STEP_BYTES], Seen::default());
                bytes[at..at + text.len()].copy_from_slice(text.as_bytes());
                string.look_in(&bytes, &mut seen, None).unwrap();
                assert_eq!(seen.found_by_all, is_word, "{text} at {at}");
            }
        }
    }
}
