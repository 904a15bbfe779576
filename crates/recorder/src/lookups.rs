//! The names in what was sent to a DNS server.

use domain::base::{Message, name::ToLabelIter};

#[derive(Debug, PartialEq)]
pub struct Lookups {
    pub names: Vec<String>,
    /// False if some of the bytes could not be read, and so may hold other names.
    pub is_all: bool,
}

pub fn in_datagrams<'a>(payloads: impl IntoIterator<Item = &'a [u8]>) -> Lookups {
    let mut names = Vec::new();
    let is_all = payloads.into_iter().all(|it| read_message(it, &mut names).is_some());
    Lookups { names, is_all }
}

/// Over TCP, each message follows its length. Some clients send the two apart.
pub fn in_segment(payload: &[u8]) -> Lookups {
    let (mut names, mut rest) = (Vec::new(), payload);
    while let Some((length, after)) = rest.split_first_chunk()
        && let Some((message, after)) = after.split_at_checked(u16::from_be_bytes(*length).into())
        && read_message(message, &mut names).is_some()
    {
        rest = after;
    }
    // No header passes as a run of such lengths, so a message that is sent in pairs of bytes is noticed.
    let is_length = payload.try_into().is_ok_and(|it| u16::from_be_bytes(it) >= 12);
    // A message without its length can look like a length and a message of no questions.
    if rest.is_empty() && !names.is_empty() || is_length {
        return Lookups { names, is_all: true };
    }
    match in_datagrams([payload]) {
        bare if !bare.names.is_empty() && length_of(payload) == Some(payload.len()) => bare,
        _ => Lookups { names, is_all: false },
    }
}

/// Where the message at the start of `bytes` ends.
fn length_of(bytes: &[u8]) -> Option<usize> {
    let mut last = Message::from_slice(bytes).ok()?.additional().ok()?;
    last.by_ref().all(|record| record.is_ok()).then(|| last.pos())
}

fn read_message(bytes: &[u8], names: &mut Vec<String>) -> Option<()> {
    let message = Message::from_slice(bytes).ok()?;
    // A reply goes to port 53 if that is where its question came from.
    if message.header().qr() {
        return Some(());
    }
    for question in message.question() {
        let name = question.ok()?.into_qname();
        let labels = name.iter_labels().filter(|it| !it.is_root());
        let name = Vec::from_iter(labels.map(|it| it.to_string())).join(".");
        names.extend((!name.is_empty()).then(|| name.to_ascii_lowercase()));
    }
    Some(())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn query(id: u16, name: &str) -> Vec<u8> {
        let labels = name.split('/').flat_map(|it| [&[it.len() as u8], it.as_bytes()].concat());
        let header = id.to_be_bytes().into_iter().chain([1, 0, 0, 1, 0, 0, 0, 0, 0, 0]);
        header.chain(labels).chain([0, 0, 1, 0, 1]).collect()
    }

    fn in_datagram(payload: &[u8]) -> Lookups {
        in_datagrams([payload])
    }

    fn framed(message: &[u8]) -> Vec<u8> {
        [&(message.len() as u16).to_be_bytes(), message].concat()
    }

    fn all(names: &[&str]) -> Lookups {
        Lookups { names: names.iter().map(|it| it.to_string()).collect(), is_all: true }
    }

    #[test]
    fn a_name_is_kept_in_lower_case_and_a_dot_within_a_label_does_not_split_it() {
        assert_eq!(in_datagram(&query(7, "C2/eXample")), all(&["c2.example"]));
        assert_eq!(in_datagram(&query(7, "a.b/example")), all(&[r"a\.b.example"]));
    }

    #[test]
    fn a_message_over_tcp_is_read_with_or_without_its_length_whatever_its_id() {
        for id in 0..=u16::MAX {
            let message = query(id, "c2/example");
            assert_eq!(in_segment(&message), all(&["c2.example"]), "{id}");
            assert_eq!(in_segment(&framed(&message)), all(&["c2.example"]), "{id}");
        }
    }

    #[test]
    fn wherever_a_stream_is_split_each_name_is_found_or_known_to_be_missed() {
        for id in [0, 12, 0x1234, 0xfedc] {
            let stream = [framed(&query(id, "a/example")), framed(&query(id, "b/test"))].concat();
            assert_eq!(in_segment(&stream), all(&["a.example", "b.test"]));
            for at in 1..stream.len() {
                let [first, second] = [&stream[..at], &stream[at..]].map(in_segment);
                let is_all = first.is_all && second.is_all;
                assert!(!is_all || [first.names, second.names].concat() == ["a.example", "b.test"]);
            }
        }
    }

    #[test]
    fn a_datagram_that_is_cut_short_is_known_to_be() {
        let message = query(7, "c2/example");
        assert!((0..message.len()).all(|length| !in_datagram(&message[..length]).is_all));
    }
}
