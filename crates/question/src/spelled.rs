//! A text in a question that is more than its letters. It is read once, when the question is
//! compiled, so that ordinary text costs nothing more to compare.

use crate::spelling::{self, Meaning};

#[derive(Debug)]
pub struct Spelled {
    pub text: Box<str>,
    /// What it stands for, if it is a whole value.
    pub meaning: Option<Meaning>,
    /// What else to look for when it is a part of a text.
    pub parts: Vec<Part>,
}

#[derive(Debug)]
pub enum Part {
    /// This, in any case.
    AnyCase(String),
    /// This, in any case, if the text is an address, a hash or a Windows path. In other texts it
    /// may be a word.
    OfAValue(String),
    /// This, which is the text with its fangs put back.
    Refanged(String),
}

impl Spelled {
    pub fn new(text: &str) -> Self {
        let meaning = Meaning::of(text);
        let part = match &meaning {
            // A MAC address's digits alone are not how any text spells it.
            Some(Meaning::Hex(digits)) if digits.len() == 12 || text.contains('-') => {
                Some(Part::AnyCase(text.into()))
            }
            Some(meaning) if let Some(usual) = meaning.usual() => Some(Part::AnyCase(usual)),
            _ => part(text),
        };
        let mut parts = Vec::from_iter(part);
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
        Self { text: text.into(), meaning, parts }
    }

    /// Whether it can equal any text but its own.
    pub fn has_other_spellings(&self) -> bool {
        self.meaning.is_some() || self.refanged().is_some()
    }

    pub fn refanged(&self) -> Option<&str> {
        if let [.., Part::Refanged(plain)] = &self.parts[..] { Some(plain) } else { None }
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
        plain.contains('\\').then(|| Part::OfAValue(plain.into()))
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
