//! YARA rules, compiled and run by `boreal`.

use std::cell::OnceCell;
use std::collections::BTreeSet;
use std::path::PathBuf;
use std::sync::OnceLock;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, ensure};
use boreal::compiler::CompilerParams;
use boreal::scanner::{ScanError, ScanParams, ScanResult};
use boreal::{Compiler, MetadataValue, Scanner};
use walkdir::WalkDir;

use super::Gap;
use super::as_in_yara::Source;
use super::budget::Budget;
use super::files::Contents;
use super::headers::{self, Trust};
use super::hopeful;
use super::pieces::{LargeFile, PIECE_BYTES};
use super::piecewise::{self, FILESIZE, HOPEFUL, Unsure};
use super::rule_text::{RuleText, as_written};
use super::unsteady::{Seen, Unsteady};

/// As in YARA itself. Rules count matches, so a lower limit would change what they mean.
const MAX_MATCHES_PER_STRING: u32 = 1_000_000;
/// Twice what a rule may have as it is written, since rewriting it adds levels.
const MAX_REWRITTEN_DEPTH: u32 = 80;

pub struct Rules {
    whole: Scanner,
    time_per_piece: Option<Duration>,
    /// Each has a namespace of its own.
    sources: Vec<Source>,
    /// Compiled for the first large file. `None` if these rules cannot be rewritten.
    piecewise: OnceCell<Option<Scanner>>,
    /// For each [`Trust`], the rules with a guess for each test that it cannot vouch for. They are
    /// compiled for the first file that needs them, and are `None` if no rule has such a test.
    guessing: [OnceCell<Result<Option<Scanner>>>; 7],
    /// Looks for the clues of the strings with long jumps, and has the rules for a file without any.
    shortcut: Option<(Scanner, Box<Self>)>,
    /// `None` if every version of YARA gives the same verdicts.
    doubts: Option<Box<Doubts>>,
}

struct Doubts {
    strings: Vec<Unsteady>,
    /// Whether `rules` must run even if no string is in doubt.
    always_differ: bool,
    /// Has a rule for each string that is minded, which matches if a file holds its clue.
    clues: Scanner,
    /// As [`hopeful`] rewrites them. They are compiled for the first file that raises a doubt.
    sources: Vec<Source>,
    rules: OnceCell<Option<Rules>>,
}

/// The rules that surely match a file.
#[derive(Default)]
pub struct Matches {
    /// A rule's name cannot hold a hyphen, so whatever else of it speaks of a CVE is listed too,
    /// as `key=value`.
    pub names: BTreeSet<String>,
    /// Why others may match as well.
    pub gap: Option<Gap>,
}

impl Rules {
    pub fn published(source: &str) -> Result<Self> {
        let (mut compiler, written) = (headers::compiler(), RuleText::published(source)?);
        compiler.set_params(CompilerParams::default().disable_includes(true));
        compiler.add_rules_str(&written.text).map_err(|error| written.explain(&error))?;
        let rules = Self::new(compiler, vec![Source::new(&written.text)?])?.with_doubts()?;
        ensure!(rules.names().next().is_some(), "there is no rule that is not `private`");
        Ok(rules)
    }

    /// Rule files, or directories of `*.yar` and `*.yara` files.
    pub fn in_files(paths: &[PathBuf]) -> Result<Self> {
        let (mut compiler, mut sources) = (headers::compiler(), Vec::new());
        for entry in paths.iter().flat_map(|path| WalkDir::new(path).follow_links(true)) {
            let entry = entry.context("cannot list the rules")?;
            let path = entry.path();
            let is_named_as_rules = path.extension().is_some_and(|it| {
                it.eq_ignore_ascii_case("yar") || it.eq_ignore_ascii_case("yara")
            });
            if path.is_file() && (is_named_as_rules || entry.depth() == 0) {
                let written = RuleText::in_file(path)?;
                let added =
                    compiler.add_rules_str_in_namespace(&written.text, path.to_string_lossy());
                added.map_err(|error| written.explain(&error))?;
                sources.push(Source::new(&written.text).with_context(|| format!("in {path:?}"))?);
            }
        }
        let rules = Self::new(compiler, sources)?.with_doubts()?;
        ensure!(rules.names().next().is_some(), "there are no rules in {paths:?}");
        Ok(rules)
    }

    /// `compiler` has the rules as they were written, so that errors could name their lines.
    fn new(mut compiler: Compiler, mut sources: Vec<Source>) -> Result<Self> {
        if sources.iter().any(|it| it.differs) {
            compiler = headers::compiler();
            for (number, source) in sources.iter().enumerate() {
                let added = compiler.add_rules_str_in_namespace(&source.text, number.to_string());
                added.map_err(|error| {
                    anyhow!("{}: try `[-]` for a long jump", error.to_diagnostic().message)
                })?;
            }
        }
        let whole = compiler.finalize();
        let shortcut = Self::shortcut(&mut sources)?;
        let (time_per_piece, piecewise, guessing, doubts) = Default::default();
        Ok(Self { whole, time_per_piece, sources, piecewise, guessing, shortcut, doubts })
    }

    fn with_doubts(self) -> Result<Self> {
        let (mut strings, mut sources, mut compiler) =
            (Vec::new(), Vec::new(), headers::compiler());
        let mut always_differ = false;
        for source in &self.sources {
            let (text, differs) = hopeful::rewrite(source, &mut strings)?;
            always_differ |= differs;
            sources.push(Source { text, ..source.clone() });
        }
        for (number, string) in strings.iter().enumerate().filter(|it| it.1.minded != 0) {
            let body = string.clue.as_ref().map_or("condition: true".into(), |clue| {
                format!("strings: $a = \"{clue}\" nocase ascii wide condition: $a")
            });
            let rule = format!("rule {} {{ {body} }}", hopeful::variable(number));
            compiler.add_rules_str(rule).map_err(|error| anyhow!("{error}"))?;
        }
        let mut clues = compiler.finalize();
        clues.set_scan_params(ScanParams::default().string_max_nb_matches(1));
        let has_any = always_differ || clues.rules().next().is_some();
        let doubts = has_any.then(|| {
            Doubts { strings, always_differ, clues, sources, rules: OnceCell::new() }.into()
        });
        Ok(Self { doubts, ..self })
    }

    fn shortcut(sources: &mut [Source]) -> Result<Option<(Scanner, Box<Self>)>> {
        let simpler = Vec::from_iter(sources.iter_mut().filter_map(|it| Some(*it.simpler.take()?)));
        let clues = sources.iter().flat_map(|it| &it.clues);
        let strings = String::from_iter(clues.map(|clue| format!("$ = \"{clue}\" nocase ")));
        if strings.is_empty() {
            return Ok(None);
        }
        let mut compiler = headers::compiler();
        let rule = format!("rule Clue {{ strings: {strings} condition: any of them }}");
        compiler.add_rules_str(rule).map_err(|error| anyhow!("{error}"))?;
        let mut clues = compiler.finalize();
        clues.set_scan_params(ScanParams::default().string_max_nb_matches(1));
        Ok(Some((clues, Self::new(headers::compiler(), simpler)?.into())))
    }

    /// A file that is read at once counts as one piece.
    pub fn within(mut self, time_per_piece: Duration) -> Self {
        self.time_per_piece = Some(time_per_piece);
        self.whole.set_scan_params(self.params(1));
        self.shortcut = self.shortcut.map(|it| (it.0, it.1.within(time_per_piece).into()));
        self
    }

    /// The names of the rules that are not `private`.
    pub fn names(&self) -> impl Iterator<Item = String> {
        self.whole.rules().filter(|rule| !rule.is_private).map(|rule| as_written(rule.name))
    }

    /// Those of [`Matches::names`] that are rules, and not CVEs.
    pub fn among(names: &BTreeSet<String>) -> Vec<String> {
        names.iter().filter(|name| !name.contains('=')).cloned().collect()
    }

    pub fn matching(&self, contents: &Contents, budget: &Budget) -> Matches {
        let Matches { names, gap } = self.matching_with(&[], contents, budget);
        let gap = gap.or_else(|| self.rule_out_others(&names, contents, budget).err());
        let gap = gap.or_else(|| self.rule_out_damage(&names, contents).err());
        Matches { names, gap }
    }

    /// Fails if YARA could read more from a damaged header, and match a rule that is not in `names`.
    /// In pieces, every module's tests are guesses already.
    fn rule_out_damage(&self, names: &BTreeSet<String>, contents: &Contents) -> Result<(), Gap> {
        let Contents::Whole(bytes) = contents else { return Ok(()) };
        self.rule_out(headers::trust(bytes), names, bytes)?;
        let doubt = headers::bytecode::doubt(bytes);
        let ruled_out = doubt.map_or(Ok(()), |it| self.rule_out(it, names, bytes));
        let rules = self.sources.iter().map(|it| &*it.text);
        ruled_out
            .or_else(|gap| headers::bytecode::is_read_whole(bytes, rules).then_some(()).ok_or(gap))
    }

    fn rule_out(&self, trust: Trust, names: &BTreeSet<String>, bytes: &[u8]) -> Result<(), Gap> {
        let guessing = self.guessing[trust as usize].get_or_init(|| self.compile_guessing(trust));
        let Some(scanner) = guessing.as_ref().map_err(|_| Gap::Undecided)? else { return Ok(()) };
        let possible = names_in(scanner, scanner.scan_mem(bytes))?;
        possible.is_subset(names).then_some(()).ok_or(Gap::Undecided)
    }

    fn compile_guessing(&self, trust: Trust) -> Result<Option<Scanner>> {
        let unsure = Unsure::Of(trust.unsure_names());
        let texts = self.sources.iter().map(|it| piecewise::rewrite(&it.text, unsure));
        let texts = texts.collect::<Result<Vec<_>>>()?;
        if texts.iter().eq(self.sources.iter().map(|it| &it.text)) {
            return Ok(None);
        }
        let mut compiler = for_rewritten(CompilerParams::default(), 0);
        compiler.define_symbol(HOPEFUL, true);
        for (number, text) in texts.iter().enumerate() {
            let added = compiler.add_rules_str_in_namespace(text, number.to_string());
            added.map_err(|error| anyhow!("{error}"))?;
        }
        let mut scanner = compiler.finalize();
        scanner.set_scan_params(self.params(1));
        Ok(Some(scanner))
    }

    /// Fails if some version of YARA could match a rule that is not in `names`.
    fn rule_out_others(
        &self,
        names: &BTreeSet<String>,
        contents: &Contents,
        budget: &Budget,
    ) -> Result<(), Gap> {
        let Some(doubts) = &self.doubts else { return Ok(()) };
        let raised = self.doubts_about(doubts, contents, budget)?;
        if !doubts.always_differ && raised.iter().all(|it| *it == 0) {
            return Ok(());
        }
        let rules = doubts.rules.get_or_init(|| self.compile_hopeful(doubts).ok());
        let possible =
            rules.as_ref().ok_or(Gap::Undecided)?.matching_with(&raised, contents, budget);
        possible
            .gap
            .or((!possible.names.is_subset(names)).then_some(Gap::Undecided))
            .map_or(Ok(()), Err)
    }

    fn doubts_about(
        &self,
        doubts: &Doubts,
        contents: &Contents,
        budget: &Budget,
    ) -> Result<Vec<i64>, Gap> {
        let mut seen = Vec::from_iter(doubts.strings.iter().map(|_| Seen::default()));
        let mut look_in = |bytes: &[u8]| {
            let due = self.time_per_piece.map(|time| Instant::now() + time);
            let clues = names_in(&doubts.clues, doubts.clues.scan_mem(bytes))?;
            (doubts.strings.iter().zip(&mut seen).enumerate())
                .filter(|(number, _)| {
                    !clues.is_empty() && clues.contains(&hopeful::variable(*number))
                })
                .try_for_each(|(_, (string, seen))| string.look_in(bytes, seen, due))
        };
        match *contents {
            Contents::Whole(ref bytes) => look_in(bytes)?,
            Contents::Large(ref file, bytes) => {
                let (file, gap) = (LargeFile { file, bytes, budget }, OnceLock::new());
                file.pieces(&gap, self.minds_words()).try_for_each(look_in)?;
            }
        }
        Ok(seen.iter().zip(&doubts.strings).map(|(seen, it)| seen.doubts() & it.minded).collect())
    }

    fn compile_hopeful(&self, doubts: &Doubts) -> Result<Self> {
        let mut compiler = for_rewritten(CompilerParams::default(), doubts.strings.len());
        for (number, source) in doubts.sources.iter().enumerate() {
            let added = compiler.add_rules_str_in_namespace(&source.text, number.to_string());
            added.map_err(|error| anyhow!("{error}"))?;
        }
        let mut whole = compiler.finalize();
        whole.set_scan_params(self.params(1));
        let (sources, (piecewise, guessing, shortcut, doubts)) =
            (doubts.sources.clone(), Default::default());
        Ok(Self {
            whole,
            time_per_piece: self.time_per_piece,
            sources,
            piecewise,
            guessing,
            shortcut,
            doubts,
        })
    }

    fn minds_words(&self) -> bool {
        self.sources.iter().any(|it| it.minds_words)
    }

    /// `doubts` are for the variables of hopeful rules. Others have none.
    fn matching_with(&self, doubts: &[i64], contents: &Contents, budget: &Budget) -> Matches {
        if let Some((clues, simpler)) = &self.shortcut
            && finds_nothing(clues, contents, budget)
        {
            return simpler.matching_with(doubts, contents, budget);
        }
        let matches = match *contents {
            Contents::Whole(ref bytes) => {
                let scanner = with_values(&self.whole, doubts);
                names_in(&scanner, scanner.scan_mem(bytes))
                    .map(|names| Matches { names, gap: None })
            }
            Contents::Large(ref file, bytes) => {
                self.matching_pieces(doubts, LargeFile { file, bytes, budget })
            }
        };
        matches.unwrap_or_else(|gap| Matches { gap: Some(gap), ..Matches::default() })
    }

    /// Most files cannot match whatever is guessed, and are read only once.
    fn matching_pieces(&self, doubts: &[i64], file: LargeFile<'_>) -> Result<Matches, Gap> {
        let compiled = self.piecewise.get_or_init(|| self.compile_piecewise(doubts.len()).ok());
        let mut scanner = with_values(compiled.as_ref().ok_or(Gap::TooLarge)?, doubts);
        scanner.set_scan_params(self.params(file.bytes.div_ceil(PIECE_BYTES)));
        scanner.define_symbol(FILESIZE, file.bytes as i64).expect("it was compiled in");
        let minds_words = self.minds_words();
        let mut scan = |is_hopeful: bool| {
            scanner.define_symbol(HOPEFUL, is_hopeful).expect("it was compiled in");
            let gap = OnceLock::new();
            let names = names_in(&scanner, scanner.scan_fragmented(file.pieces(&gap, minds_words)));
            gap.into_inner().map_or(names, Err)
        };
        let possible = scan(true)?;
        let names = if possible.is_empty() { BTreeSet::new() } else { scan(false)? };
        Ok(Matches { gap: (names != possible).then_some(Gap::TooLarge), names })
    }

    fn compile_piecewise(&self, variables: usize) -> Result<Scanner> {
        let [mut original, mut rewritten] = [true, false].map(|with_statistics| {
            let params = CompilerParams::default().disable_includes(true);
            for_rewritten(params.compute_statistics(with_statistics), variables)
        });
        rewritten.define_symbol(FILESIZE, 0);
        rewritten.define_symbol(HOPEFUL, false);
        for (number, source) in self.sources.iter().enumerate() {
            let add = |compiler: &mut Compiler, source: &str| {
                let added = compiler.add_rules_str_in_namespace(source, number.to_string());
                added.map_err(|error| anyhow!("{error}"))
            };
            // `boreal` calls a pattern raw if it runs it over all the bytes, and not around a literal.
            let mut unbounded = source.unbounded.clone();
            for rule in add(&mut original, &source.text)?.statistics() {
                let mut raw = rule.strings.iter().filter(|it| it.matching_algo == "Raw");
                if raw.any(|it| {
                    !source.anchored.contains(&(rule.name.to_string(), it.name.to_string()))
                }) {
                    unbounded.insert(rule.name.to_string());
                }
            }
            add(&mut rewritten, &piecewise::rewrite(&source.text, Unsure::InPieces(&unbounded))?)?;
        }
        Ok(rewritten.finalize())
    }

    fn params(&self, pieces: usize) -> ScanParams {
        let timeout = self.time_per_piece.map(|time| time.saturating_mul(pieces as u32));
        let params = ScanParams::default().string_max_nb_matches(MAX_MATCHES_PER_STRING);
        params.match_max_length(0).timeout_duration(timeout)
    }
}

fn for_rewritten(params: CompilerParams, variables: usize) -> Compiler {
    let mut compiler = headers::compiler();
    compiler.set_params(params.max_condition_depth(MAX_REWRITTEN_DEPTH));
    (0..variables).for_each(|number| _ = compiler.define_symbol(hopeful::variable(number), 0));
    compiler
}

fn with_values(scanner: &Scanner, doubts: &[i64]) -> Scanner {
    let mut scanner = scanner.clone();
    for (number, doubts) in doubts.iter().enumerate() {
        scanner.define_symbol(hopeful::variable(number), *doubts).expect("it was compiled in");
    }
    scanner
}

fn finds_nothing(scanner: &Scanner, contents: &Contents, budget: &Budget) -> bool {
    let gap = OnceLock::new();
    let result = match *contents {
        Contents::Whole(ref bytes) => scanner.scan_mem(bytes),
        Contents::Large(ref file, bytes) => {
            scanner.scan_fragmented(LargeFile { file, bytes, budget }.pieces(&gap, false))
        }
    };
    result.is_ok_and(|it| it.rules.is_empty()) && gap.get().is_none()
}

fn names_in(
    scanner: &Scanner,
    result: Result<ScanResult<'_>, (ScanError, ScanResult<'_>)>,
) -> Result<BTreeSet<String>, Gap> {
    let mut names = BTreeSet::new();
    for rule in result.map_err(|_| Gap::OutOfTime)?.rules {
        names.insert(as_written(rule.name));
        let tags = rule.tags.iter().map(|tag| format!("tag={}", scanner.get_string_symbol(*tag)));
        let metadata = rule.metadatas.iter().filter_map(|it| {
            let MetadataValue::Bytes(value) = it.value else { return None };
            let value = String::from_utf8_lossy(scanner.get_bytes_symbol(value));
            Some(format!("{}={value}", scanner.get_string_symbol(it.name)))
        });
        let mentions = tags.chain(metadata).filter(|it| it.to_ascii_lowercase().contains("cve"));
        names.extend(mentions.map(|it| as_written(&it)));
    }
    Ok(names)
}
