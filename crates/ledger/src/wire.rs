//! How queriers encode what they say to each other: MessagePack, with fields and variants by name.
//!
//! So a message can grow while queriers are upgraded one at a time. Give a new field
//! `#[serde(default)]`, and an earlier release skips it. It refuses a new kind of request, so the
//! caller must be able to do without. What cannot be done that way needs a new [`crate::FORMAT`].
//!
//! `Some(None)` and `Some(())` arrive as `None`, so a message needs an enum in their place.

use std::io;

use serde::Serialize;
use serde::de::DeserializeOwned;

/// Appends the message to `bytes`.
pub fn encode(message: &impl Serialize, mut bytes: Vec<u8>) -> Vec<u8> {
    rmp_serde::encode::write_named(&mut bytes, message).expect("a message always encodes");
    bytes
}

/// Ignores what follows the message. Fails with [`io::ErrorKind::Unsupported`].
pub fn decode<T: DeserializeOwned>(bytes: &[u8]) -> io::Result<T> {
    rmp_serde::from_slice(bytes).map_err(|error| {
        let reason = format!("a message that this release does not understand ({error})");
        io::Error::new(io::ErrorKind::Unsupported, reason)
    })
}

#[cfg(test)]
mod tests {
    use serde::Deserialize;

    use super::*;

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    enum Earlier {
        Counts(Vec<Count>),
    }

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    struct Count {
        hosts: u128,
    }

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    enum Later {
        Sums,
        Counts(Vec<LaterCount>),
    }

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    struct LaterCount {
        #[serde(default)]
        stores: Vec<String>,
        hosts: u128,
    }

    #[test]
    fn a_querier_that_awaits_nothing_is_still_seen_to_run() {
        let sent = encode(&crate::store::Line::default().running(None), Vec::new());
        assert!(decode::<crate::store::Line>(&sent).unwrap().is_running());
    }

    #[test]
    fn a_field_can_be_added_anywhere_and_a_new_variant_is_told_from_the_old() {
        let later = |stores| Later::Counts(vec![LaterCount { stores, hosts: u128::MAX }]);
        let earlier = Earlier::Counts(vec![Count { hosts: u128::MAX }]);
        assert_eq!(decode::<Later>(&encode(&earlier, Vec::new())).unwrap(), later(Vec::new()));
        let grown = encode(&later(vec!["s0".into()]), Vec::new());
        assert_eq!(decode::<Earlier>(&grown).unwrap(), earlier);
        let unknown = decode::<Earlier>(&encode(&Later::Sums, Vec::new())).unwrap_err();
        assert_eq!(unknown.kind(), io::ErrorKind::Unsupported);
    }
}
