use arbitrary::Arbitrary;

/// A change to some bytes. Positions wrap around.
#[derive(Arbitrary, Debug)]
pub enum Edit {
    Set(u16, u8),
    Add(u16, i8),
    /// Replaces a byte with the varint of `u16::MAX`, `u32::MAX` or `u64::MAX`.
    Widen(u16, u8),
    Insert(u16, [u8; 4]),
    Remove(u16, u8),
    Repeat(u16, u8),
    Cut(u16),
}

impl Edit {
    pub fn apply(&self, bytes: &mut Vec<u8>) {
        let length = bytes.len();
        let span = |at: u16, count: u8| {
            let start = usize::from(at) % length.max(1);
            start..length.min(start + usize::from(count))
        };
        match *self {
            Self::Set(at, byte) => bytes[span(at, 1)].fill(byte),
            Self::Add(at, step) => {
                bytes[span(at, 1)].iter_mut().for_each(|b| *b = b.wrapping_add_signed(step));
            }
            Self::Widen(at, kind) => {
                let widest: [&[u8]; 3] = [
                    b"\xff\xff\x03",
                    b"\xff\xff\xff\xff\x0f",
                    b"\xff\xff\xff\xff\xff\xff\xff\xff\xff\x01",
                ];
                bytes.splice(span(at, 1), widest[usize::from(kind) % 3].iter().copied());
            }
            Self::Insert(at, new) => drop(bytes.splice(span(at, 0), new)),
            Self::Remove(at, count) => drop(bytes.drain(span(at, count))),
            Self::Repeat(at, count) => {
                let copy = bytes[span(at, count)].to_vec();
                bytes.splice(span(at, 0), copy);
            }
            Self::Cut(at) => bytes.truncate(span(at, 0).start),
        }
    }
}
