//! A datagram is a header, a message, a MAC on those two, and sometimes a signed sweep.
//!
//! The MAC does not cover the sweep, which has its own signature and whose ID is in the message. So
//! a relay need not hash the sweep again for every agent.

use chacha20::{ChaCha20, KeyIvInit, cipher::StreamCipher};
use constant_time_eq::constant_time_eq;
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use tallyproof_registry::{AgentId, Bytes, PublicKey, Secret, SecretKey, StoreId};

use super::More;
use crate::MAX_DATAGRAM_BYTES;

/// The first byte of every datagram between queriers and relays. A node ignores any other version, and
/// whatever follows the fields that it knows in a message.
pub const VERSION: u8 = 6;

/// The same for every datagram to or from an agent. Agents take weeks to upgrade, so this stays as it is.
pub const AGENT_VERSION: u8 = 5;

/// The version, the kind, an ID (4 bytes), and the length of the message (2 bytes).
const HEADER_BYTES: usize = 8;

/// What a datagram has left for a list and a sweep, after the largest of the other fields.
const ROOM_BYTES: usize = MAX_DATAGRAM_BYTES - HEADER_BYTES - size_of::<Mac>() - 12;

pub type Mac = [u8; 8];

/// Each direction has a kind of its own, so that a datagram cannot be reflected to its sender.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Kind {
    /// [`ToAgent`](super::ToAgent), from a relay or querier to the agent with this ID.
    ToAgent,
    /// [`FromAgent`](super::FromAgent), from the agent with this ID to a relay or querier.
    FromAgent,
    /// [`Down`](super::Down), from the relay with this ID.
    FromParent,
    /// [`Down`](super::Down), from the querier with this ID.
    FromQuerier,
    /// [`Up`](super::Up), from the relay with this ID.
    FromChild,
    /// [`Poll`](super::Poll), broadcast on a segment by the collector with this ID.
    Poll,
    /// [`ToCollector`](super::ToCollector), from a host on a segment to the collector with this ID.
    ToCollector,
    /// [`Pong`](super::Pong), from the relay with this ID.
    Pong,
    /// [`Call`](super::Call), broadcast on a segment by the host with this ID.
    Call,
    /// [`Missing`](super::Missing), from a host on a segment to the source with this ID.
    ToSource,
    /// A hunt's request, encrypted, from a querier to the agent with this ID.
    HuntRequest,
    /// A piece of the reply to that, encrypted, from the agent with this ID.
    HuntReply,
    /// [`Farewell`](crate::farewell::Farewell), from the agent with this ID to a querier.
    Farewell,
    /// The same message, from a querier that has saved it.
    FarewellSaved,
    /// A [`Page`](super::Page)'s sweep and number, broadcast on a segment by the collector with this ID. Its
    /// bytes follow the MAC, so that a segment's hosts need not each hash them twice.
    PageOnLan,
}

impl Kind {
    pub fn version(self) -> u8 {
        match self {
            Self::FromParent | Self::FromQuerier | Self::FromChild | Self::Pong => VERSION,
            _ => AGENT_VERSION,
        }
    }

    pub fn is_broadcast(self) -> bool {
        matches!(self, Self::Poll | Self::Call | Self::PageOnLan)
    }

    pub fn is_for_lan(self) -> bool {
        self.is_broadcast() || matches!(self, Self::ToCollector | Self::ToSource)
    }
}

/// A datagram that has been split into its parts. Nothing in it has been checked.
#[derive(Clone, Copy)]
pub struct Frame<'a> {
    pub kind: Kind,
    pub id: u32,
    pub mac: Mac,
    /// The signed sweep, or nothing if the sender knows that the receiver already has it. Or a piece
    /// of content or a page, which are signed too.
    pub sweep: &'a [u8],
    /// All of it.
    pub datagram: &'a [u8],
    /// The header and the message.
    authenticated: &'a [u8],
}

impl<'a> Frame<'a> {
    pub fn parse(datagram: &'a [u8]) -> Option<Self> {
        let [version, kind, id @ .., high, low] = *datagram.first_chunk::<HEADER_BYTES>()?;
        let end = HEADER_BYTES + usize::from(u16::from_be_bytes([high, low]));
        let (authenticated, rest) = datagram.split_at_checked(end)?;
        let (&mac, sweep) = rest.split_first_chunk()?;
        let (kind, id) = (postcard::from_bytes::<Kind>(&[kind]).ok()?, u32::from_be_bytes(id));
        (version == kind.version() && datagram.len() <= MAX_DATAGRAM_BYTES).then_some(Self {
            kind,
            id,
            mac,
            sweep,
            datagram,
            authenticated,
        })
    }

    /// Decodes the message without authenticating it. Do not trust it before [`LinkKey::verifies`].
    pub fn peek<T: DeserializeOwned>(self) -> Option<T> {
        postcard::from_bytes(&self.authenticated[HEADER_BYTES..]).ok()
    }

    /// Like [`Self::peek`], with the extensions that follow the message.
    pub fn peek_with_more<T: DeserializeOwned>(self) -> Option<(T, More)> {
        // Every host of a segment does this for every poll, so the extensions are copied in one go.
        let (message, rest) =
            postcard::take_from_bytes(&self.authenticated[HEADER_BYTES..]).ok()?;
        Some((message, More(postcard::from_bytes::<&[u8]>(rest).unwrap_or_default().to_vec())))
    }
}

/// The agent that a datagram is for, where several share a socket.
pub fn addressee(datagram: &[u8]) -> Option<AgentId> {
    let frame = Frame::parse(datagram)?;
    matches!(frame.kind, Kind::ToAgent | Kind::ToCollector | Kind::ToSource | Kind::HuntRequest)
        .then_some(AgentId(frame.id))
}

/// Whether a datagram is between an agent and a relay or querier.
pub fn is_on_uplink(datagram: &[u8]) -> bool {
    Frame::parse(datagram).is_some_and(|it| {
        matches!(
            it.kind,
            Kind::ToAgent
                | Kind::FromAgent
                | Kind::HuntRequest
                | Kind::HuntReply
                | Kind::Farewell
                | Kind::FarewellSaved
        )
    })
}

/// Splits `items` into runs that each fit one datagram, beside a sweep of this many bytes.
pub fn split_to_fit<T: Serialize>(items: &[T], sweep_bytes: usize) -> impl Iterator<Item = &[T]> {
    let mut rest = items;
    std::iter::from_fn(move || {
        let mut bytes = sweep_bytes;
        let fitting = rest.iter().take_while(|&item| {
            bytes += size(item);
            bytes <= ROOM_BYTES
        });
        rest.split_off(..fitting.count().max(1))
    })
}

/// Whether one item fits a datagram, beside a sweep of this many bytes.
pub fn fits(item: &impl Serialize, sweep_bytes: usize) -> bool {
    size(item) + sweep_bytes <= ROOM_BYTES
}

fn size(item: &impl Serialize) -> usize {
    postcard::experimental::serialized_size(item).expect("messages always encode")
}

/// A MAC key that is shared by two nodes, or by the agents of one store.
#[derive(Clone, Copy)]
pub struct LinkKey(Secret);

impl LinkKey {
    /// Derives the key by Diffie-Hellman. `None` if `other` is invalid or of small order.
    pub fn between(own: &SecretKey, other: &PublicKey) -> Option<Self> {
        own.agree(other).map(Self)
    }

    /// For traffic on a store's LAN. Relays do not have it.
    pub fn of_store(question_secret: &Secret, store: StoreId) -> Self {
        let material = [&question_secret.0[..], &store.0.to_be_bytes()].concat();
        Self(Bytes(blake3::derive_key("tallyproof store LAN key v1", &material)))
    }

    /// For an agent's paths to the queriers. Nobody else has it.
    pub fn direct(agent_secret: &Secret) -> Self {
        Self(Bytes(blake3::keyed_hash(&agent_secret.0, b"direct path").into()))
    }

    /// Appends a datagram.
    pub fn write(
        &self,
        to: &mut Vec<u8>,
        kind: Kind,
        id: u32,
        message: &impl Serialize,
        sweep: &[u8],
    ) {
        let start = to.len();
        let [a, b, c, d] = id.to_be_bytes();
        to.extend_from_slice(&[kind.version(), kind as u8, a, b, c, d, 0, 0]);
        postcard::to_io(message, &mut *to).expect("messages always encode");
        let length = (to.len() - start - HEADER_BYTES) as u16;
        to[start..][HEADER_BYTES - 2..HEADER_BYTES].copy_from_slice(&length.to_be_bytes());
        let mac = self.mac(&to[start..]);
        to.extend_from_slice(&mac);
        to.extend_from_slice(sweep);
    }

    /// The same, with extensions after the message if there are any.
    pub fn write_with(
        &self,
        to: &mut Vec<u8>,
        (kind, id): (Kind, u32),
        (message, more): (&impl Serialize, &More),
        sweep: &[u8],
    ) {
        match more.0.is_empty() {
            true => self.write(to, kind, id, message, sweep),
            false => self.write(to, kind, id, &(message, more), sweep),
        }
    }

    pub fn verifies(&self, frame: Frame<'_>) -> bool {
        constant_time_eq(&frame.mac, &self.mac(frame.authenticated))
    }

    /// The message, if a holder of this key sent it and it is well formed.
    pub fn open<T: DeserializeOwned>(&self, frame: Frame<'_>) -> Option<T> {
        self.verifies(frame).then(|| frame.peek())?
    }

    /// Like [`Self::write`], but the message is encrypted. Its nonce is a keyed hash of it, so two
    /// machines with the same key share a keystream only for the same message.
    pub fn write_secret(&self, to: &mut Vec<u8>, kind: Kind, id: u32, message: &impl Serialize) {
        let mut text = postcard::to_stdvec(message).expect("messages always encode");
        let hash = blake3::Hasher::new_keyed(&self.0.0).update(b"n").update(&text).finalize();
        let nonce = Bytes::truncated(hash.as_bytes()).0;
        self.apply_keystream(nonce, &mut text);
        self.write(to, kind, id, &(nonce, text), &[]);
    }

    /// The reverse of [`Self::write_secret`].
    pub fn open_secret<T: DeserializeOwned>(&self, frame: Frame<'_>) -> Option<T> {
        let (nonce, mut text): (_, Vec<u8>) = self.open(frame)?;
        self.apply_keystream(nonce, &mut text);
        postcard::from_bytes(&text).ok()
    }

    fn apply_keystream(&self, nonce: [u8; 12], text: &mut [u8]) {
        let key: [u8; 32] = blake3::keyed_hash(&self.0.0, b"encryption").into();
        ChaCha20::new(&key.into(), &nonce.into()).apply_keystream(text);
    }

    /// A value that only the holders of this key can work out from `input`.
    pub(crate) fn cookie(&self, input: &impl Serialize) -> Mac {
        self.mac(&postcard::to_stdvec(&(b'c', input)).expect("messages always encode"))
    }

    /// For domain separation, any `text` other than a datagram must not begin with a version.
    pub(super) fn mac(&self, text: &[u8]) -> Mac {
        Bytes::truncated(blake3::keyed_hash(&self.0.0, text).as_bytes()).0
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const KEY: LinkKey = LinkKey(Bytes([1; 32]));

    fn datagram(message: &impl Serialize) -> Vec<u8> {
        let mut bytes = Vec::new();
        KEY.write(&mut bytes, Kind::FromAgent, 7, message, b"sweep");
        bytes
    }

    #[test]
    fn a_change_to_any_byte_before_the_sweep_is_noticed() {
        let bytes = datagram(&300_u32);
        let open = |bytes: &[u8]| KEY.open::<u32>(Frame::parse(bytes)?);
        assert_eq!(open(&bytes), Some(300));
        for at in 0..bytes.len() - b"sweep".len() {
            let mut changed = bytes.clone();
            changed[at] ^= 1;
            assert_eq!(open(&changed), None, "byte {at}");
        }
    }

    #[test]
    fn a_secret_message_is_not_in_its_datagram_and_opens_only_with_its_key() {
        let mut bytes = Vec::new();
        KEY.write_secret(&mut bytes, Kind::HuntReply, 7, &"a skimmer");
        assert!(!bytes.windows(7).any(|it| it == b"skimmer"));
        let open = |key: LinkKey| key.open_secret::<String>(Frame::parse(&bytes)?);
        assert_eq!([KEY, LinkKey(Bytes([2; 32]))].map(open), [Some("a skimmer".into()), None]);
    }

    #[test]
    fn a_field_that_a_later_release_appends_is_ignored() {
        let bytes = datagram(&(300_u32, "a new field"));
        let frame = Frame::parse(&bytes).unwrap();
        assert_eq!((KEY.open::<u32>(frame), frame.sweep), (Some(300), &b"sweep"[..]));
    }
}
