//! A text in a question that is more than its letters. It is read once, when the question is
//! compiled, so that ordinary text costs nothing more to compare.

use crate::spelling::{self, AskedDomain, Meaning};

#[derive(Debug)]
pub struct Spelled {
    pub text: Box<str>,
    /// What it stands for, if it is a whole value.
    pub meaning: Option<Meaning>,
    /// Whether it may be a domain, whose case does not matter, or a file's name, whose case does.
    pub may_be_a_domain: bool,
    /// How it is read against a domain.
    pub domain: Option<AskedDomain>,
    /// What else to look for when it is a part of a text.
    pub parts: Vec<Part>,
    /// What must come before those and after them, in place of the edges that `meaning` drops.
    pub edges: [Edge; 2],
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Edge {
    Any,
    Space,
    /// The value goes no further, as a bracket, a zone or a `;` says.
    Break,
    /// Likewise, by a domain's final dot. To `startsWith` that says that more labels follow.
    FinalDot,
}

impl Edge {
    fn both_of(text: &str, meaning: &Meaning) -> [Self; 2] {
        let is_path = matches!(meaning, Meaning::WindowsPath(_));
        let edge = |letter: Option<char>, has_zone| match letter {
            Some(it) if it.is_whitespace() => Self::Space,
            _ if is_path => Self::Any,
            Some('.') => Self::FinalDot,
            Some('[' | ']' | '{' | '}' | ';') => Self::Break,
            _ if has_zone => Self::Break,
            _ => Self::Any,
        };
        [edge(text.chars().next(), false), edge(text.chars().last(), text.contains('%'))]
    }

    /// Whether these bytes may be beside the value, going away from it.
    pub fn allows<'a>(self, mut beside: impl Iterator<Item = &'a u8>) -> bool {
        match (self, beside.next()) {
            (Self::Any, _) | (_, None) => true,
            (Self::Space, Some(next)) => next.is_ascii_whitespace(),
            (_, Some(b'.' | b'-')) => !beside.next().is_some_and(u8::is_ascii_alphanumeric),
            (_, Some(next)) => !next.is_ascii_alphanumeric(),
        }
    }
}

#[derive(Debug)]
pub enum Part {
    /// This, in any case.
    AnyCase(String),
    /// This, in any case, if the text is an address, a hash or a Windows path. In other texts it
    /// may be a word.
    OfAValue(String),
    /// This, in any case, if a backslash in the text follows a name, as in a Windows path.
    OfAPath(String),
    /// This, in an IPv6 address with all its eight groups, each of at least this many digits.
    OfAFullAddress(String, usize),
    /// This, which is the text with its fangs put back.
    Refanged(String),
}

impl Spelled {
    pub fn new(text: &str) -> Self {
        let meaning = Meaning::of(text);
        let mut parts = match &meaning {
            Some(Meaning::Hex(digits)) => {
                groupings(digits, text).into_iter().map(Part::AnyCase).collect()
            }
            Some(meaning) if let Some(usual) = meaning.usual() => vec![Part::AnyCase(usual)],
            _ => Vec::from_iter(part(text)),
        };
        if let [Part::OfAValue(short)] = &parts[..]
            && short.contains(':')
            && text.split(':').any(|it| it.starts_with('0'))
        {
            let full = [(short.clone(), 1), (spelling::refang(text).into(), 4)];
            parts.extend(full.map(|(part, digits)| Part::OfAFullAddress(part, digits)));
        }
        if let Some(Meaning::WindowsPath(path)) = &meaning
            && let Some(([_, short @ ..], key)) = spelling::registry_key(path)
        {
            parts.extend(short.map(|root| Part::AnyCase([root, key].concat())));
        }
        if let [Part::AnyCase(encoded)] = &parts[..] {
            parts.extend(spelling::domain_in_own_alphabet(encoded).map(Part::AnyCase));
        }
        let plain = spelling::refang(text);
        if plain != text && !matches!(parts[..], [Part::AnyCase(_), ..] if meaning.is_some()) {
            parts.push(Part::Refanged(plain.into()));
        }
        let edges = meaning.as_ref().map_or([Edge::Any; 2], |it| Edge::both_of(text, it));
        let may_be_a_domain = meaning.is_none() && spelling::could_be_a_domain(text.as_bytes());
        let domain = match meaning {
            None | Some(Meaning::Domain(_)) => AskedDomain::read(text),
            _ => None,
        };
        Self { text: text.into(), may_be_a_domain, domain, meaning, parts, edges }
    }

    /// Whether it can equal any text but its own.
    pub fn has_other_spellings(&self) -> bool {
        self.meaning.is_some()
            || self.may_be_a_domain
            || self.refanged().is_some()
            || self.domain.as_ref().is_some_and(|it| it.is_respelled)
    }

    /// Whether it compares with every text as its letters alone would.
    pub fn is_ordinary(&self) -> bool {
        !self.has_other_spellings()
            && self.parts.is_empty()
            && !self.domain.as_ref().is_some_and(|it| it.is_unusual)
    }

    pub fn refanged(&self) -> Option<&str> {
        if let [.., Part::Refanged(plain)] = &self.parts[..] { Some(plain) } else { None }
    }
}

/// How texts write these digits. Those of a hash or a UUID are grouped only as the question has them.
fn groupings(digits: &str, written: &str) -> Vec<String> {
    let grouped = |(length, joint): (usize, &str)| {
        Vec::from_iter((0..digits.len()).step_by(length).map(|at| &digits[at..at + length]))
            .join(joint)
    };
    match digits.len() {
        12 => [(2, ":"), (2, "-"), (4, "."), (12, "")].map(grouped).into(),
        _ if written.contains('-') => {
            vec![written.trim().trim_matches(['{', '}']).into(), digits.into()]
        }
        _ => vec![digits.into()],
    }
}

fn part(text: &str) -> Option<Part> {
    let plain = spelling::refang(text);
    let hyphenated = spelling::with_hyphens(text);
    let is_of_a_cve = spelling::strip_prefix_in_any_case(&hyphenated, "cve-")
        .is_some_and(|rest| rest.bytes().all(|it| it.is_ascii_digit() || it == b'-'));
    let is_hex = plain.bytes().all(|it| it.is_ascii_hexdigit() || b":.-".contains(&it));
    if is_of_a_cve {
        Some(Part::AnyCase(hyphenated))
    } else if plain.starts_with('.')
        && let Some(Meaning::Domain(name)) = Meaning::of(&format!("a{plain}"))
    {
        Some(Part::AnyCase(if plain.is_ascii() { plain.into() } else { name[1..].into() }))
    } else if is_hex && plain.contains(|it: char| it.is_ascii_alphabetic() || it == ':') {
        Some(Part::OfAValue(shortened(&plain)))
    } else {
        plain.contains('\\').then(|| Part::OfAPath(plain.into()))
    }
}

/// The start of an IPv6 address as the agent writes it: `2001:0db8:` as `2001:db8:`.
fn shortened(start: &str) -> String {
    let mapped = spelling::strip_prefix_in_any_case(start, "::ffff:").filter(|it| it.contains('.'));
    let shorten = |group: &'_ str| match group.trim_start_matches('0') {
        _ if group.len() != 4 || !start.contains(':') => group.to_owned(),
        "" => "0".into(),
        digits => digits.into(),
    };
    mapped.map_or_else(|| Vec::from_iter(start.split(':').map(shorten)).join(":"), String::from)
}
