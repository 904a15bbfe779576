//! A piece is a label, its index and the number of pieces, ciphertext, and a signature on all that.
//!
//! Each can be checked alone, so a false one costs its receiver nothing that it already has. Sealing
//! draws nothing at random, so every querier makes the same pieces.

use chacha20::{ChaCha20, KeyIvInit, cipher::StreamCipher};
use rayon::prelude::*;
use tallyproof_registry::{Bytes, PublicKey, Secret, SecretKey, Signature};

use super::catalogue::ContentId;

const DOMAIN: &[u8] = b"tallyproof piece v1";
const HEADER_BYTES: usize = size_of::<Label>() + 2 * size_of::<u16>();
/// The last piece is filled up with zeros.
const TEXT_BYTES: usize = 1088;
pub(super) const PIECE_BYTES: usize = HEADER_BYTES + TEXT_BYTES + size_of::<Signature>();

/// An item's name among relays. They cannot work it out, so they cannot test a guess at the item.
pub type Label = Bytes<8>;

/// How one item travels under one fleet key.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Cover {
    pub label: Label,
    fleet_key: PublicKey,
    cipher_key: Secret,
}

/// Nothing in it has been checked.
#[derive(Clone, Copy)]
pub(super) struct Piece<'a> {
    pub label: Label,
    pub index: usize,
    pub count: usize,
    pub bytes: &'a [u8],
}

pub(super) fn pieces_for(bytes: usize) -> usize {
    bytes.div_ceil(TEXT_BYTES).max(1)
}

/// The size of all the pieces of an item of this size.
pub fn sealed_bytes(bytes: usize) -> usize {
    pieces_for(bytes) * PIECE_BYTES
}

impl Cover {
    pub fn new(fleet_key: PublicKey, question_secret: &Secret, id: ContentId) -> Self {
        let material = [&question_secret.0[..], &id.0].concat();
        Self {
            label: Bytes::truncated(&blake3::derive_key("tallyproof content label v1", &material)),
            fleet_key,
            cipher_key: Bytes(blake3::derive_key("tallyproof content key v1", &material)),
        }
    }

    pub fn under(fleet: &SecretKey, id: ContentId) -> Self {
        Self::new(fleet.public(), &fleet.question_secret(), id)
    }

    /// All the item's pieces, one after another.
    pub fn seal(&self, fleet: &SecretKey, item: &[u8]) -> Vec<u8> {
        let piece = |index| {
            let unsigned = self.unsigned(item, index);
            let signature = fleet.sign(&[DOMAIN, &unsigned].concat());
            unsigned.into_iter().chain(signature.0)
        };
        (0..pieces_for(item.len())).into_par_iter().flat_map_iter(piece).collect()
    }

    /// Makes a piece again, for a host that has kept the item and its signatures.
    pub(super) fn piece(&self, item: &[u8], index: usize, signature: &Signature) -> Vec<u8> {
        [&self.unsigned(item, index)[..], &signature.0].concat()
    }

    pub(super) fn verifies(&self, piece: Piece<'_>) -> bool {
        let unsigned = &piece.bytes[..HEADER_BYTES + TEXT_BYTES];
        piece.label == self.label
            && self.fleet_key.verify(&[DOMAIN, unsigned].concat(), &piece.signature())
    }

    pub(super) fn decrypt(&self, piece: Piece<'_>, to: &mut Vec<u8>) {
        let start = to.len();
        to.extend(&piece.bytes[HEADER_BYTES..][..TEXT_BYTES]);
        self.apply_keystream(piece.index, &mut to[start..]);
    }

    fn unsigned(&self, item: &[u8], index: usize) -> Vec<u8> {
        let numbers = [index, pieces_for(item.len())].map(|it| (it as u16).to_be_bytes());
        let text = item.chunks(TEXT_BYTES).nth(index).unwrap_or_default();
        let mut piece = [&self.label.0, numbers.as_flattened(), text].concat();
        piece.resize(HEADER_BYTES + TEXT_BYTES, 0);
        self.apply_keystream(index, &mut piece[HEADER_BYTES..]);
        piece
    }

    fn apply_keystream(&self, index: usize, text: &mut [u8]) {
        let nonce: [u8; 12] = Bytes::truncated(&(index as u128).to_le_bytes()).0;
        ChaCha20::new(&self.cipher_key.0.into(), &nonce.into()).apply_keystream(text);
    }
}

impl<'a> Piece<'a> {
    pub fn parse(bytes: &'a [u8]) -> Option<Self> {
        let [label @ .., a, b, c, d] = *bytes.first_chunk::<HEADER_BYTES>()?;
        let [index, count] = [[a, b], [c, d]].map(|it| usize::from(u16::from_be_bytes(it)));
        let piece = Self { label: Bytes(label), index, count, bytes };
        (bytes.len() == PIECE_BYTES && index < count).then_some(piece)
    }

    pub fn signature(self) -> Signature {
        Bytes::truncated(&self.bytes[HEADER_BYTES + TEXT_BYTES..])
    }
}
