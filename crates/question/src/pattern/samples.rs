//! Texts that show what a pattern looks for.

use regex_syntax::hir::{Class, Hir, HirKind, Look};

#[derive(Clone, Default)]
pub struct Sample {
    pub text: Vec<u8>,
    is_at_start: bool,
    is_at_end: bool,
    /// Whether it passed over something like `.*`.
    is_open: bool,
}

impl Sample {
    /// Whether it stands for a whole text, and not a part of one.
    pub fn is_whole(&self) -> bool {
        self.is_at_start && self.is_at_end && !self.is_open
    }

    fn followed_by(mut self, next: &Self) -> Self {
        self.text.extend(&next.text);
        self.is_at_start |= next.is_at_start;
        self.is_at_end |= next.is_at_end;
        self.is_open |= next.is_open;
        self
    }
}

pub fn samples(tree: &Hir, pick: fn(&[u8]) -> Option<u8>) -> Vec<Sample> {
    let mut only = Sample::default();
    match tree.kind() {
        HirKind::Literal(it) => only.text = it.0.to_vec(),
        HirKind::Class(class) => {
            let bytes = match class {
                Class::Bytes(it) => Some(it.clone()),
                Class::Unicode(it) => it.to_byte_class(),
            };
            let ranges = bytes.iter().flat_map(|it| it.ranges());
            let printable = ranges.flat_map(|it| it.start().max(b' ')..=it.end().min(b'~'));
            only.text.extend(pick(&Vec::from_iter(printable)));
        }
        HirKind::Look(Look::Start | Look::StartLF) => only.is_at_start = true,
        HirKind::Look(Look::End | Look::EndLF) => only.is_at_end = true,
        HirKind::Look(_) | HirKind::Empty => {}
        HirKind::Repetition(it) if it.min == 0 => only.is_open = it.max.is_none(),
        HirKind::Repetition(it) => return samples(&it.sub, pick),
        HirKind::Capture(it) => return samples(&it.sub, pick),
        HirKind::Alternation(all) => return all.iter().flat_map(|it| samples(it, pick)).collect(),
        HirKind::Concat(all) => {
            let parts = Vec::from_iter(all.iter().map(|it| samples(it, pick)));
            let nth = |n: usize| {
                parts.iter().map(|it| &it[n % it.len()]).fold(only.clone(), Sample::followed_by)
            };
            return (0..parts.iter().map(Vec::len).max().unwrap_or(1)).map(nth).collect();
        }
    }
    vec![only]
}
