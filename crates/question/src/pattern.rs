//! Regular expressions whose cost, to compile and to run, is known beforehand.
//!
//! Patterns match bytes, with ASCII classes and ASCII case folding. Case-folding one Unicode class
//! can take milliseconds, and no size limit prevents that.

mod samples;

use std::collections::{HashSet, VecDeque};

use regex_automata::Input;
use regex_automata::dfa::{Automaton, StartKind, dense};
use regex_automata::nfa::thompson::pikevm::PikeVM;
use regex_automata::nfa::thompson::{self, NFA, WhichCaptures};
use regex_syntax::ast::{
    self, AssertionKind, Ast, ClassPerl, ClassPerlKind, ClassSetBinaryOp, ClassSetItem, Flag, Span,
};
use regex_syntax::hir::{Hir, translate::TranslatorBuilder};

pub use self::samples::Sample;
use self::samples::samples;
use crate::error::{Failure, Outcome};
use crate::meter::Meter;

const MAX_NESTING: u32 = 32;
/// This limit and the next apply to all of a question's patterns together.
const MAX_NFA_BYTES: usize = 64 << 10;
/// Bounds the work of building DFAs. Filling one cell of a DFA's table may visit every NFA state.
const MAX_TABLE_STATE_VISITS: usize = 250_000;
const TABLE_CELL_BYTES: usize = 4;
const TABLE_BYTES_PER_STEP: usize = 4;

#[derive(Debug)]
pub struct Pattern {
    engine: Engine,
    tree: Hir,
}

#[derive(Debug)]
enum Engine {
    /// A DFA, which takes one lookup for each byte of text.
    Table(Box<dense::DFA<Vec<u32>>>),
    /// An NFA simulation, for when the DFA would be too large. Each byte of text may visit every
    /// state.
    Simulation(PikeVM),
}

impl Pattern {
    pub fn is_match(&self, text: &[u8], meter: &Meter) -> Outcome<'static, bool> {
        let input = Input::new(text).earliest(true);
        match &self.engine {
            Engine::Table(table) => {
                meter.spend(2 + text.len() / TABLE_BYTES_PER_STEP)?;
                let found = table.try_search_fwd(&input);
                found.map(|found| found.is_some()).map_err(|_| Failure::OutOfRange("matches"))
            }
            Engine::Simulation(machine) => {
                meter.spend((16 + text.len()) * weighted_states(machine.get_nfa()))?;
                Ok(machine.is_match(&mut machine.create_cache(), input))
            }
        }
    }

    /// False if no text that begins with `start` matches.
    pub fn may_match_more_than(&self, start: &[u8]) -> bool {
        let Engine::Table(table) = &self.engine else { return true };
        let Ok(first) = table.start_state_forward(&Input::new(start)) else { return true };
        !table.is_dead_state(start.iter().fold(first, |state, it| table.next_state(state, *it)))
    }

    /// Whether a match that began before the last `bytes` of `text` could go on past its end.
    pub fn runs_on_from(&self, text: &[u8], bytes: usize) -> bool {
        let Engine::Table(table) = &self.engine else { return true };
        let Ok(first) = table.start_state_forward(&Input::new(text)) else { return true };
        let after =
            |text: &[u8], state| text.iter().fold(state, |at, it| table.next_state(at, *it));
        // No name has a zero, so that stands for a start which is of no use to the pattern.
        let (end, useless) = (&text[text.len().saturating_sub(bytes)..], after(&[0], first));
        let state = after(text, first);
        !table.is_dead_state(state) && state != after(end, useless)
    }

    /// Short matches that between them take each alternative, with `pick`'s choice from each class.
    pub fn samples(&self, pick: fn(&[u8]) -> Option<u8>) -> Vec<Sample> {
        samples(&self.tree, pick)
    }

    /// The shortest printable text that matches, if the pattern has a table.
    pub fn example(&self) -> Option<String> {
        let Engine::Table(table) = &self.engine else { return None };
        let start = table.start_state_forward(&Input::new("")).ok()?;
        let (mut seen, mut queue) = (HashSet::new(), VecDeque::from([(start, String::new())]));
        while let Some((state, text)) = queue.pop_front() {
            if table.is_match_state(table.next_eoi_state(state)) {
                return Some(text);
            }
            for byte in b' '..=b'~' {
                let next = table.next_state(state, byte);
                queue.extend(seen.insert(next).then(|| (next, format!("{text}{}", byte as char))));
            }
        }
        None
    }
}

/// What compiling one question's patterns has cost so far.
#[derive(Default)]
pub struct PatternBudget {
    nfa_bytes: usize,
    table_state_visits: usize,
}

impl PatternBudget {
    pub fn compile(&mut self, source: &str) -> Result<Pattern, String> {
        const TOO_LARGE: &str = "the patterns are too large; use fewer, or smaller counts in {}";
        let config = thompson::Config::new()
            .utf8(false)
            .which_captures(WhichCaptures::None)
            .nfa_size_limit(Some(MAX_NFA_BYTES.saturating_sub(self.nfa_bytes)));
        let tree = translate(source)?;
        let nfa = NFA::compiler().configure(config).build_from_hir(&tree);
        let nfa = nfa.map_err(|_| TOO_LARGE)?;
        self.nfa_bytes += nfa.memory_usage();
        let engine = match self.table(&nfa) {
            Some(table) => Engine::Table(Box::new(table)),
            None => Engine::Simulation(PikeVM::new_from_nfa(nfa).map_err(|_| TOO_LARGE)?),
        };
        Ok(Pattern { engine, tree })
    }

    fn table(&mut self, nfa: &NFA) -> Option<dense::DFA<Vec<u32>>> {
        let states = weighted_states(nfa);
        let max_cells = MAX_TABLE_STATE_VISITS.saturating_sub(self.table_state_visits) / states;
        let config = dense::Config::new()
            .start_kind(StartKind::Unanchored)
            .accelerate(false)
            .dfa_size_limit(Some(max_cells * TABLE_CELL_BYTES));
        let table = dense::Builder::new().configure(config).build_from_nfa(nfa).ok();
        let cells = table.as_ref().map_or(max_cells, |it| it.memory_usage() / TABLE_CELL_BYTES);
        self.table_state_visits += cells * states;
        table
    }
}

/// The NFA's number of states, weighted by size, because a state with many ranges or branches is
/// slower to visit.
fn weighted_states(nfa: &NFA) -> usize {
    nfa.memory_usage() / size_of::<thompson::State>()
}

fn translate(source: &str) -> Result<Hir, String> {
    let parse = |source: &str, nesting| {
        let tree = ast::parse::ParserBuilder::new().nest_limit(nesting).build().parse(source);
        tree.map_err(|error| format!("this is not a valid pattern: {}", error.kind()))
    };
    let edits = ast::visit(&parse(source, MAX_NESTING)?, AsInRe2 { source, edits: Vec::new() })?;
    let mut source = source.to_owned();
    for (span, text) in edits.into_iter().rev() {
        source.replace_range(span.start.offset..span.end.offset, text);
    }
    let tree = parse(&source, MAX_NESTING + 2)?;
    let hir = TranslatorBuilder::new().unicode(false).utf8(false).build().translate(&source, &tree);
    hir.map_err(|error| format!("{}: a pattern's classes may hold only ASCII", error.kind()))
}

/// Finds what means one thing in RE2 and another in `regex-syntax`, and replaces or refuses it.
struct AsInRe2<'a> {
    source: &'a str,
    edits: Vec<(Span, &'static str)>,
}

impl AsInRe2<'_> {
    /// RE2's `\s` has no vertical tab.
    fn perl_class(&mut self, class: &ClassPerl) {
        let spelt_out = if class.negated { r"[^\t\n\f\r ]" } else { r"[\t\n\f\r ]" };
        self.edits.extend((class.kind == ClassPerlKind::Space).then_some((class.span, spelt_out)));
    }
}

impl ast::Visitor for AsInRe2<'_> {
    type Output = Vec<(Span, &'static str)>;
    type Err = &'static str;

    fn visit_pre(&mut self, node: &Ast) -> Result<(), Self::Err> {
        use AssertionKind::*;
        const BRACE: &str = r"write a count like `{1,3}`, and a plain brace as `\{`";
        let mut flags = None;
        match node {
            Ast::Flags(set) => flags = Some(&set.flags),
            Ast::Group(group) => flags = group.flags(),
            Ast::ClassPerl(class) => self.perl_class(class),
            Ast::Assertion(it) => match it.kind {
                WordBoundaryStartAngle => self.edits.push((it.span, r"\x3c")),
                WordBoundaryEndAngle => self.edits.push((it.span, r"\x3e")),
                StartLine | EndLine | StartText | EndText | WordBoundary | NotWordBoundary => {}
                _ => return Err(BRACE),
            },
            Ast::Repetition(it) => {
                let Span { start, end } = it.op.span;
                let count = &self.source[start.offset..end.offset];
                let has_leading_zero = |number: &str| number.len() > 1 && number.starts_with('0');
                if count.contains(char::is_whitespace)
                    || count.split(['{', ',', '}']).any(has_leading_zero)
                {
                    return Err(BRACE);
                }
            }
            _ => {}
        }
        match flags.and_then(|flags| flags.flag_state(Flag::Unicode)) {
            Some(true) => Err("patterns match bytes; remove the `u` flag"),
            _ => Ok(()),
        }
    }

    fn visit_class_set_item_pre(&mut self, item: &ClassSetItem) -> Result<(), Self::Err> {
        match item {
            ClassSetItem::Bracketed(_) => return Err(r"within a class, write `[` as `\[`"),
            ClassSetItem::Perl(class) => self.perl_class(class),
            _ => {}
        }
        Ok(())
    }

    fn visit_class_set_binary_op_pre(&mut self, _: &ClassSetBinaryOp) -> Result<(), Self::Err> {
        Err(r"within a class, write `&` or `~` only once, and a plain `-` as `\-`")
    }

    fn finish(self) -> Result<Self::Output, Self::Err> {
        Ok(self.edits)
    }
}
