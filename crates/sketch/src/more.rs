//! Numbered extensions, by which a message or a record gains fields and keeps its version.

use serde::{Deserialize, Serialize};

/// Extensions one after another: each is its number, its length, and its bytes. A reader skips the
/// numbers that it does not know. Each kind of record has its own numbers, and none is ever reused.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct More(pub Vec<u8>);

impl More {
    pub fn with(self, number: u8, field: &impl Serialize) -> Self {
        let bytes = postcard::to_stdvec(field).expect("fields always encode");
        Self(postcard::to_extend(&(number, bytes), self.0).expect("bytes always encode"))
    }

    /// Adds nothing for `None`.
    pub fn with_any(self, number: u8, field: Option<impl Serialize>) -> Self {
        field.iter().fold(self, |more, it| more.with(number, it))
    }

    /// `None` if there is no such extension, or it is not a `T`.
    pub fn get<'a, T: Deserialize<'a>>(&'a self, number: u8) -> Option<T> {
        let mut rest = &self.0[..];
        loop {
            let ((own, bytes), after): ((u8, &[u8]), _) = postcard::take_from_bytes(rest).ok()?;
            if own == number {
                return postcard::from_bytes(bytes).ok();
            }
            rest = after;
        }
    }

    /// Reads a `T`, and the extensions after it. Its writer may have known of none.
    pub fn after<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> Option<(T, Self)> {
        let (known, rest) = postcard::take_from_bytes(bytes).ok()?;
        Some((known, postcard::from_bytes(rest).unwrap_or_default()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_extension_is_found_among_unknown_ones_and_may_itself_grow() {
        let more = More::default().with(9, &vec![1_u8; 300]).with(1, &(7_u32, "a later field"));
        let more = more.with_any(2, None::<u8>).with(3, &());
        assert_eq!([1, 2].map(|it| more.get::<u32>(it)), [Some(7), None]);
        assert_eq!(more.get(3), Some(()));
    }

    #[test]
    fn a_record_with_no_extensions_or_with_damaged_ones_is_still_read() {
        for bytes in [&[5][..], &[5, 0], &[5, 9, 1], &[5, 2, 1, 200]] {
            let (known, more) = More::after::<u8>(bytes).unwrap();
            assert_eq!((known, more.get::<()>(1)), (5, None));
        }
    }
}
