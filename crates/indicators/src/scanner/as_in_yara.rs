//! Rewrites the rules that `boreal` would run differently from YARA, or refuses them.
//!
//! - `boreal` finds nothing in a range that starts before the file, so the start is raised to 0.
//! - It looks only 4 KiB to either side of a pattern's literal, where YARA follows a long jump any
//!   distance. A pattern with an anchor is run over the whole file instead, so such a string becomes
//!   a regular expression with an anchor in a branch that never matches. That is slow, so it is kept
//!   for the files that hold the string's clue, which is its longest run of plain bytes.
//! - It does not verify a program's signature.
//!
//! It also notes the strings about which versions of YARA may disagree.

use std::collections::{HashMap, HashSet};
use std::ops::Range;

use anyhow::{Context, Result, anyhow, bail, ensure};
use boreal_parser::expression::{
    Expression, ExpressionKind, ForIterator, ForSelection, Identifier, IdentifierOperationType,
};
use boreal_parser::file::YaraFileComponent;
use boreal_parser::hex_string::{Jump, Mask, Token};
use boreal_parser::regex::{
    AssertionKind, BracketedClassItem, ClassKind, Node, PerlClass, PerlClassKind, Regex,
    RepetitionKind, RepetitionRange,
};
use boreal_parser::rule::{VariableDeclaration, VariableDeclarationValue};

use super::pieces::LONGEST_MATCH_BYTES;
use super::rule_text::as_written;
use super::unsteady::Unsteady;

/// How far from a literal `boreal` looks, and most versions of YARA.
const REACH_BYTES: u64 = 4096;
/// How far YARA 4.5.4 looks.
const LEAST_REACH_BYTES: u64 = 1024;
/// In YARA, the most that `{1,}` stands for.
const MOST_REPEATS: u64 = 32_767;
/// YARA splits a string at a jump that can be longer, and finds the parts separately.
const LONGEST_SHORT_JUMP: u32 = 200;
const MAX_CLUE_BYTES: usize = 64;
const ANY_BYTE: &str = r"[\x00-\xff]";
const NEVER: &str = r"\x00^";

#[derive(Clone, Default)]
pub struct Source {
    pub text: String,
    /// Whether that is not the text that was given.
    pub differs: bool,
    /// The rules with a string that is anchored, or could be longer than pieces overlap.
    pub unbounded: HashSet<String>,
    /// The strings that were given an anchor, by rule and name.
    pub anchored: HashSet<(String, String)>,
    /// By rule, and by their place among its strings.
    pub unsteady: HashMap<(String, usize), Unsteady>,
    /// Whether a match can depend on the bytes next to it.
    pub minds_words: bool,
    /// For each string with a long jump, bytes that any match holds in some case, as escapes.
    pub clues: Vec<String>,
    /// The same rules, for a file that holds none of `clues`.
    pub simpler: Option<Box<Self>>,
    /// Whether this is such a version, in which each clue stands in for its string.
    pub is_simpler: bool,
}

type Edits = Vec<(Range<usize>, String)>;

/// A regular expression, and what it could match.
#[derive(Clone, Default)]
struct Pattern {
    text: String,
    min_bytes: u64,
    max_bytes: u64,
    /// The same, if no repeat of one byte goes beyond `REACH_BYTES`.
    max_reached_bytes: u64,
    has_anchor: bool,
    minds_words: bool,
}

impl Source {
    /// The rules must compile.
    pub fn new(text: &str) -> Result<Self> {
        let version = |is_simpler| {
            let mut source = Self { is_simpler, ..Self::default() };
            source.text = source.rewrite(text)?;
            source.differs = source.text != text;
            anyhow::Ok(source)
        };
        Ok(Self { simpler: Some(version(true)?.into()), ..version(false)? })
    }

    fn rewrite(&mut self, text: &str) -> Result<String> {
        let file = boreal_parser::parse(text).map_err(|_| anyhow!("cannot parse the rules"))?;
        let mut edits = Edits::new();
        for component in file.components {
            match component {
                YaraFileComponent::Import(_) | YaraFileComponent::Include(_) => {}
                YaraFileComponent::Rule(rule) => {
                    let in_rule = || format!("in rule {}", as_written(&rule.name));
                    for (at, string) in rule.variables.iter().enumerate() {
                        self.unsteady
                            .extend(unsteady(string).map(|it| ((rule.name.clone(), at), it)));
                        let rewritten = self.string(&rule.name, string).with_context(in_rule)?;
                        edits.extend(rewritten);
                    }
                    condition(&rule.condition, text, &mut edits).with_context(in_rule)?;
                }
            }
        }
        Ok(apply(edits, text, 0..text.len()))
    }

    fn string(
        &mut self,
        rule: &str,
        string: &VariableDeclaration,
    ) -> Result<Option<(Range<usize>, String)>> {
        let VariableDeclaration { name, value, modifiers, .. } = string;
        self.minds_words |= modifiers.fullword;
        let (pattern, span, before, after) = match value {
            VariableDeclarationValue::Bytes(_) => return Ok(None),
            VariableDeclarationValue::HexString(tokens) => {
                let pattern = Pattern::all(tokens.iter().map(token));
                if pattern.max_bytes <= REACH_BYTES {
                    return Ok(None);
                }
                let after = if modifiers.private { "s private" } else { "s" };
                (pattern, string.span.clone(), format!("${name} = "), after)
            }
            VariableDeclarationValue::Regex(regex) => {
                let parts = if let Node::Concat(parts) = &regex.ast { &parts[..] } else { &[] };
                let is_jump =
                    |at: usize| at > 0 && at + 1 < parts.len() && is_long_jump(&parts[at]);
                if !(0..parts.len()).any(is_jump) {
                    self.minds_words |= node(&regex.ast, ".").minds_words;
                    return Ok(None);
                }
                ensure!(
                    !modifiers.wide && !modifiers.fullword,
                    "${name} is `wide` or `fullword`, and has a lazy gap of over {LONGEST_SHORT_JUMP} \
                     bytes: write it as two strings, with a condition like `$b in (@a..@a + 5000)`"
                );
                // YARA's jumps pass over the ends of lines, even without the flag `s`.
                let dot = |at| if is_jump(at) { ANY_BYTE } else { "." };
                let pattern =
                    Pattern::all(parts.iter().enumerate().map(|(at, it)| node(it, dot(at))));
                let flags = ["", "s", "i", "is"]
                    [usize::from(regex.case_insensitive) * 2 + usize::from(regex.dot_all)];
                (pattern, regex.span.clone(), String::new(), flags)
            }
        };
        if let Some(clue) = clue(value).filter(|_| pattern.max_bytes > REACH_BYTES) {
            if self.is_simpler {
                return Ok(Some((span, format!("{before}/{clue}/{after} "))));
            }
            self.clues.push(clue);
        }
        self.minds_words |= pattern.minds_words;
        if pattern.has_anchor || pattern.max_bytes > LONGEST_MATCH_BYTES as u64 {
            self.unbounded.insert(rule.into());
        }
        let mut text = pattern.text;
        if pattern.max_bytes > REACH_BYTES {
            self.anchored.insert((rule.into(), name.clone()));
            text = format!("{text}|{NEVER}");
        }
        Ok(Some((span, format!("{before}/{text}/{after} "))))
    }
}

fn unsteady(string: &VariableDeclaration) -> Option<Unsteady> {
    let VariableDeclaration { value, modifiers, .. } = string;
    // Its pieces, each with whether it is a long jump if it lies between others.
    let (pieces, regex): (Vec<_>, _) = match value {
        VariableDeclarationValue::Bytes(_) => return None,
        VariableDeclarationValue::HexString(tokens) => {
            let is_long = |it: &Pattern| it.max_bytes > LONGEST_SHORT_JUMP.into();
            let piece = |it| (matches!(it, &Token::Jump(_)) && is_long(&token(it)), token(it));
            (tokens.iter().map(piece).collect(), None)
        }
        VariableDeclarationValue::Regex(regex) => {
            let parts = match &regex.ast {
                Node::Concat(parts) => &parts[..],
                whole => std::slice::from_ref(whole),
            };
            let piece = |(at, it)| {
                let is_jump = at > 0 && at + 1 < parts.len() && is_long_jump(it);
                (is_jump, node(it, if is_jump { ANY_BYTE } else { "." }))
            };
            (parts.iter().enumerate().map(piece).collect(), Some(regex))
        }
    };
    let width = if modifiers.wide { 2 } else { 1 };
    // YARA finds each of these by itself, and takes just one of its lengths.
    let parts =
        pieces.split(|it| it.0).map(|part| Pattern::all(part.iter().map(|it| it.1.clone())));
    let parts = Vec::from_iter(parts);
    let varies = |it: &Pattern| it.min_bytes != it.max_bytes;
    let is_long = |it: &Pattern| it.max_bytes.saturating_mul(width) > LEAST_REACH_BYTES;
    let whole = Pattern::all(pieces.into_iter().map(|it| it.1));
    let all_find = if parts.iter().rev().skip(1).any(varies) {
        0
    } else if parts.iter().any(is_long)
        || whole.minds_words
        || (modifiers.fullword && varies(&whole))
    {
        LEAST_REACH_BYTES
    } else if regex.is_some() && whole.max_bytes == u64::MAX {
        MOST_REPEATS
    } else {
        return None;
    };
    let reached = whole.max_reached_bytes.saturating_mul(width).min(2 * REACH_BYTES);
    let (clue, is_split) = (clue(value), parts.len() > 1);
    let is_raw = whole.has_anchor || is_split || (regex.is_none() && whole.max_bytes > REACH_BYTES);
    let bytes = |it: u64| usize::try_from(it).unwrap_or(usize::MAX);
    let encodings = [(false, modifiers.ascii || !modifiers.wide), (true, modifiers.wide)];
    Some(Unsteady {
        ignores_case: modifiers.nocase || regex.is_some_and(|it| it.case_insensitive),
        dot_all: regex.is_none_or(|it| it.dot_all),
        encodings: encodings.into_iter().filter_map(|it| it.1.then_some(it.0)).collect(),
        fullword: modifiers.fullword,
        minds_words: whole.minds_words,
        all_find: bytes(all_find),
        we_find: if is_raw { usize::MAX } else { bytes(REACH_BYTES) },
        some_find: bytes(if is_split { whole.max_bytes } else { reached }),
        may_be_raw: is_raw || clue.is_none(),
        clue,
        pattern: whole.text,
        ..Unsteady::default()
    })
}

fn clue(string: &VariableDeclarationValue) -> Option<String> {
    let of_token = |it: &Token| if let Token::Byte(byte) = it { Some(*byte) } else { None };
    let of_node = |it: &Node| if let Node::Literal(it) = it { Some(it.byte) } else { None };
    let bytes: Vec<_> = match string {
        VariableDeclarationValue::HexString(tokens) => tokens.iter().map(of_token).collect(),
        VariableDeclarationValue::Regex(Regex { ast: Node::Concat(parts), .. }) => {
            parts.iter().map(of_node).collect()
        }
        _ => return None,
    };
    let longest = bytes.split(Option::is_none).max_by_key(|run| run.len())?;
    let clue = longest.iter().flatten().take(MAX_CLUE_BYTES).copied().map(escaped);
    (!longest.is_empty()).then(|| clue.collect())
}

pub fn apply(edits: Edits, text: &str, within: Range<usize>) -> String {
    let (mut rewritten, mut done) = (String::new(), within.start);
    for (span, new) in edits {
        rewritten += &text[done..span.start];
        rewritten += &new;
        done = span.end;
    }
    rewritten + &text[done..within.end]
}

/// From left to right, and then the bounds of its range of offsets.
pub fn operands(expression: &Expression) -> Result<(Vec<&Expression>, Option<[&Expression; 2]>)> {
    use ExpressionKind::*;
    let (mut parts, mut range): (Vec<&Expression>, _) = (Vec::new(), None);
    if let For { selection, .. }
    | ForIn { selection, .. }
    | ForAt { selection, .. }
    | ForIdentifiers { selection, .. }
    | ForRules { selection, .. } = &expression.expr
        && let ForSelection::Expr { expr, .. } = selection
    {
        parts.push(expr);
    }
    match &expression.expr {
        VariableIn { from, to, .. } | ForIn { from, to, .. } | CountInRange { from, to, .. } => {
            range = Some([&**from, &**to]);
        }
        ReadInteger { addr: it, .. }
        | Offset { occurence_number: it, .. }
        | Length { occurence_number: it, .. }
        | VariableAt { offset: it, .. }
        | ForAt { offset: it, .. }
        | For { body: Some(it), .. }
        | Neg(it)
        | BitwiseNot(it)
        | Not(it)
        | Defined(it)
        | Matches(it, _) => parts.push(it),
        Add(a, b)
        | Sub(a, b)
        | Mul(a, b)
        | Div(a, b)
        | Mod(a, b)
        | BitwiseXor(a, b)
        | BitwiseAnd(a, b)
        | BitwiseOr(a, b)
        | ShiftLeft(a, b)
        | ShiftRight(a, b)
        | Eq(a, b)
        | NotEq(a, b)
        | IEquals(a, b)
        | Cmp { left: a, right: b, .. }
        | Contains { haystack: a, needle: b, .. }
        | StartsWith { expr: a, prefix: b, .. }
        | EndsWith { expr: a, suffix: b, .. } => parts.extend([&**a, &**b]),
        And(all) | Or(all) => parts.extend(all),
        Identifier(it) => parts.extend(arguments(it)?),
        ForIdentifiers { iterator, body, .. } => {
            match iterator {
                ForIterator::Identifier(it) => parts.extend(arguments(it)?),
                ForIterator::Range { from, to } => parts.extend([&**from, &**to]),
                ForIterator::List(all) => parts.extend(all),
            }
            parts.push(body);
        }
        Filesize
        | Entrypoint
        | Integer(_)
        | Double(_)
        | Count(_)
        | Boolean(_)
        | Variable(_)
        | Bytes(_)
        | Regex(_)
        | For { body: None, .. }
        | ForRules { .. } => {}
    }
    Ok((parts, range))
}

/// Visits from left to right.
fn condition(expression: &Expression, text: &str, edits: &mut Edits) -> Result<()> {
    use ExpressionKind::Integer;
    let (parts, range) = operands(expression)?;
    parts.into_iter().try_for_each(|part| condition(part, text, edits))?;
    let Some([from, to]) = range else { return Ok(()) };
    let [start, end] = [from, to].map(|bound| {
        let mut edits = Edits::new();
        condition(bound, text, &mut edits).map(|()| apply(edits, text, bound.span.clone()))
    });
    let (start, end) = (start?, end?);
    if !matches!((&from.expr, &to.expr), (Integer(_), Integer(_))) {
        // A range that also ends before the file must stay empty, so it starts at 1.
        let raised = format!("((({start}) & ~(({start}) >> 63)) | ((({end}) >> 63) & 1))");
        edits.push((from.span.clone(), raised));
    }
    edits.push((to.span.clone(), end));
    Ok(())
}

fn arguments(identifier: &Identifier) -> Result<Vec<&Expression>> {
    let mut arguments = Vec::new();
    for operation in &identifier.operations {
        match &operation.op {
            IdentifierOperationType::Subscript(index) => arguments.push(&**index),
            IdentifierOperationType::FunctionCall(all) => arguments.extend(all),
            IdentifierOperationType::Subfield(name)
                if name == "is_signed" || name == "verified" =>
            {
                bail!(
                    "the scanner does not verify signatures, so it cannot tell `{name}`: use \
                 `pe.number_of_signatures`, or a signature's `thumbprint`"
                )
            }
            IdentifierOperationType::Subfield(_) => {}
        }
    }
    Ok(arguments)
}

fn is_long_jump(part: &Node) -> bool {
    matches!(part, Node::Repetition { node, kind: kind @ RepetitionKind::Range(_), greedy: false }
        if **node == Node::Dot && counts(kind).1.is_none_or(|most| most > LONGEST_SHORT_JUMP))
}

fn counts(kind: &RepetitionKind) -> (u32, Option<u32>) {
    match *kind {
        RepetitionKind::ZeroOrOne => (0, Some(1)),
        RepetitionKind::ZeroOrMore => (0, None),
        RepetitionKind::OneOrMore => (1, None),
        RepetitionKind::Range(RepetitionRange::Exactly(count)) => (count, Some(count)),
        RepetitionKind::Range(RepetitionRange::AtLeast(least)) => (least, None),
        RepetitionKind::Range(RepetitionRange::Bounded(least, most)) => (least, Some(most)),
    }
}

fn token(part: &Token) -> Pattern {
    let class = |not: &str, half: u8, mask: &Mask| {
        let has = |it: &u8| match mask {
            Mask::Left => it & 0xf == half,
            Mask::Right => it >> 4 == half,
            Mask::All => true,
        };
        Pattern::byte(format!(
            "[{not}{}]",
            String::from_iter((0..=u8::MAX).filter(has).map(escaped))
        ))
    };
    match part {
        Token::Byte(byte) => Pattern::byte(escaped(*byte)),
        Token::NotByte(byte) => Pattern::byte(format!("[^{}]", escaped(*byte))),
        Token::MaskedByte(_, Mask::All) => Pattern::byte(".".into()),
        Token::MaskedByte(half, mask) => class("", *half, mask),
        Token::NotMaskedByte(half, mask) => class("^", *half, mask),
        Token::Jump(Jump { from, to }) => Pattern::byte(".".into()).repeated((*from, *to), false),
        Token::Alternatives(all) => {
            Pattern::any(all.iter().map(|it| Pattern::all(it.iter().map(token))))
        }
    }
}

fn node(part: &Node, dot: &str) -> Pattern {
    let perl = |class: &PerlClass| {
        let name = match class.kind {
            PerlClassKind::Word => r"\w",
            PerlClassKind::Space => r"\s",
            PerlClassKind::Digit => r"\d",
        };
        if class.negated { name.to_uppercase() } else { name.into() }
    };
    let anchor = |text: &str| Pattern { text: text.into(), has_anchor: true, ..Pattern::default() };
    let word = |text: &str| Pattern { text: text.into(), minds_words: true, ..Pattern::default() };
    match part {
        Node::Empty => Pattern::default(),
        Node::Dot => Pattern::byte(dot.into()),
        Node::Literal(literal) => Pattern::byte(escaped(literal.byte)),
        Node::Char(it) => Pattern::all(it.c.to_string().bytes().map(escaped).map(Pattern::byte)),
        Node::Class(ClassKind::Perl(class)) => Pattern::byte(perl(class)),
        Node::Class(ClassKind::Bracketed(class)) => {
            let items = class.items.iter().map(|item| match item {
                BracketedClassItem::Perl(class) => perl(class),
                BracketedClassItem::Literal(it) => escaped(it.byte),
                BracketedClassItem::Range(a, b) => {
                    format!("{}-{}", escaped(a.byte), escaped(b.byte))
                }
            });
            let not = if class.negated { "^" } else { "" };
            Pattern::byte(format!("[{not}{}]", String::from_iter(items)))
        }
        Node::Assertion(AssertionKind::StartLine) => anchor("^"),
        Node::Assertion(AssertionKind::EndLine) => anchor("$"),
        Node::Assertion(AssertionKind::WordBoundary) => word(r"\b"),
        Node::Assertion(AssertionKind::NonWordBoundary) => word(r"\B"),
        Node::Concat(all) => Pattern::all(all.iter().map(|it| node(it, dot))),
        Node::Alternation(all) => Pattern::any(all.iter().map(|it| node(it, dot))),
        Node::Group(inner) => Pattern::any([node(inner, dot)]),
        Node::Repetition { node: inner, kind, greedy } => {
            node(inner, dot).repeated(counts(kind), *greedy)
        }
    }
}

fn escaped(byte: u8) -> String {
    format!(r"\x{byte:02x}")
}

impl Pattern {
    fn byte(text: String) -> Self {
        Self { text, min_bytes: 1, max_bytes: 1, max_reached_bytes: 1, ..Self::default() }
    }

    fn all(parts: impl IntoIterator<Item = Self>) -> Self {
        parts.into_iter().reduce(|a, b| a.join("", [u64::saturating_add; 2], b)).unwrap_or_default()
    }

    fn any(parts: impl IntoIterator<Item = Self>) -> Self {
        let any = parts
            .into_iter()
            .reduce(|a, b| a.join("|", [u64::min, u64::max], b))
            .unwrap_or_default();
        Self { text: format!("({})", any.text), ..any }
    }

    fn join(self, between: &str, [least, most]: [fn(u64, u64) -> u64; 2], next: Self) -> Self {
        Self {
            text: self.text + between + &next.text,
            min_bytes: least(self.min_bytes, next.min_bytes),
            max_bytes: most(self.max_bytes, next.max_bytes),
            max_reached_bytes: most(self.max_reached_bytes, next.max_reached_bytes),
            has_anchor: self.has_anchor || next.has_anchor,
            minds_words: self.minds_words || next.minds_words,
        }
    }

    fn repeated(self, (least, most): (u32, Option<u32>), is_greedy: bool) -> Self {
        let (count, lazy) = (most.map(|it| it.to_string()), if is_greedy { "" } else { "?" });
        let max_bytes = self.max_bytes.saturating_mul(most.map_or(u64::MAX, u64::from));
        // A repeated literal could be the one from which YARA looks both ways.
        let is_class =
            self.max_bytes == 1 && !self.text.starts_with('(') && !self.text.starts_with(r"\x");
        Self {
            text: format!("{}{{{least},{}}}{lazy}", self.text, count.unwrap_or_default()),
            min_bytes: self.min_bytes.saturating_mul(least.into()),
            max_bytes,
            max_reached_bytes: if is_class { max_bytes.min(REACH_BYTES) } else { max_bytes },
            ..self
        }
    }
}
