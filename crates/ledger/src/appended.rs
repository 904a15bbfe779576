//! Reads the fields that were added to stored values in `postcard`, which has no names.

use serde::{Deserialize, Deserializer, Serialize, Serializer};

/// A field at the very end of a value, which those that were stored earlier lack.
#[derive(Clone, Debug)]
pub struct Appended<T>(pub Option<T>);

impl<T> Default for Appended<T> {
    fn default() -> Self {
        Self(None)
    }
}

impl<T: Serialize> Serialize for Appended<T> {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        self.0.serialize(to)
    }
}

impl<'de, T: Deserialize<'de>> Deserialize<'de> for Appended<T> {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        Ok(Self(Option::deserialize(from).unwrap_or(None)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_value_is_read_with_or_without_it() {
        let new = postcard::to_stdvec(&(7u64, Appended(Some(9u64)))).unwrap();
        assert_eq!(postcard::from_bytes::<u64>(&new), Ok(7));
        let read = |bytes: &[u8]| postcard::from_bytes::<(u64, Appended<u64>)>(bytes).unwrap().1.0;
        assert_eq!(read(&new), Some(9));
        assert_eq!(read(&postcard::to_stdvec(&7u64).unwrap()), None);
    }
}
