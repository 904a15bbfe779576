//! Carries notes between queriers. Notes name the hosts that matched, and they steer admission and
//! blame, so the network must be able neither to read them nor to say them again.

use rand::{RngExt, SeedableRng, rngs::StdRng};
use serde::{Deserialize, Serialize};
use tallyproof_registry::{Bytes, QuerierEntry, QuerierId, Secret, SecretKey};
use tallyproof_sketch::Serial;

use super::note::Note;
use crate::{
    Outbox,
    brief::apply_keystream,
    copies,
    freshness::Freshness,
    wire::{Frame, Kind, LinkKey, MAX_BODY_BYTES},
};

/// What a datagram has left once the rest of the [`Envelope`] and two lengths are in it.
const MAX_NOTES_BYTES: usize = MAX_BODY_BYTES - 32;

pub struct Peers {
    link: LinkKey,
    cipher_secret: Secret,
    next_serial: Serial,
    seen: Freshness<1024>,
    rng: StdRng,
}

/// Encrypted first, and then covered by the datagram's MAC.
#[derive(Serialize, Deserialize)]
struct Envelope {
    serial: Serial,
    nonce: Bytes<16>,
    notes: Vec<u8>,
}

impl Peers {
    /// `seed` must never have been used before.
    pub fn new(fleet: &SecretKey, own: QuerierId, seed: &[u8; 32]) -> Self {
        let mut rng = StdRng::from_seed(blake3::derive_key("tallyproof note nonces v1", seed));
        Self {
            link: LinkKey(fleet.derive("tallyproof querier notes v1")),
            cipher_secret: fleet.derive("tallyproof querier note cipher v1"),
            next_serial: Serial { querier: own, boot: Bytes(rng.random()), number: 0 },
            seen: Freshness::default(),
            rng,
        }
    }

    pub fn send(&mut self, notes: &[Note], queriers: &[QuerierEntry], out: &mut Outbox) {
        let own = self.next_serial.querier.0;
        for batch in batches(notes) {
            let envelope = self.seal(batch);
            for (_, peer) in (0..).zip(queriers).filter(|(id, _)| *id != own) {
                out.write(peer.address, copies::BETWEEN_QUERIERS, |buffer| {
                    self.link.write(buffer, Kind::FromPeer, own.into(), &envelope);
                });
            }
        }
    }

    /// The notes, if another querier sent them and this is their first arrival.
    pub fn open(&mut self, frame: Frame<'_>) -> Option<Vec<Note>> {
        let Envelope { serial, nonce, mut notes } = self.link.open(frame)?;
        (serial.querier != self.next_serial.querier && self.seen.is_new(serial)).then_some(())?;
        self.seen.mark(serial);
        apply_keystream(&mut notes, &self.cipher_secret, &nonce);
        postcard::from_bytes(&notes).ok()
    }

    fn seal(&mut self, notes: &[Note]) -> Envelope {
        let (serial, nonce) = (self.next_serial, Bytes(self.rng.random()));
        // A busy querier runs out of numbers within a year, and then goes on as if restarted.
        self.next_serial = match serial.number.checked_add(1) {
            Some(number) => Serial { number, ..serial },
            None => Serial { boot: Bytes(self.rng.random()), number: 0, ..serial },
        };
        let mut notes = postcard::to_stdvec(notes).expect("notes always encode");
        apply_keystream(&mut notes, &self.cipher_secret, &nonce);
        Envelope { serial, nonce, notes }
    }
}

/// Splits `notes` into runs that each fit a datagram.
fn batches(notes: &[Note]) -> impl Iterator<Item = &[Note]> {
    let size = |note: &Note| postcard::to_stdvec(note).expect("notes always encode").len();
    let mut rest = notes;
    std::iter::from_fn(move || {
        let mut bytes = 0;
        let fits = |note: &&Note| {
            bytes += size(note);
            bytes <= MAX_NOTES_BYTES
        };
        rest.split_off(..rest.iter().take_while(fits).count()).filter(|batch| !batch.is_empty())
    })
}
