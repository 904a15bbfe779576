//! A SHA-256 in hexadecimal is too long for a group value. So evidence version 4 can have it as a
//! mark and its base64.

use base64::{Engine, prelude::BASE64_STANDARD_NO_PAD as BASE64};

/// For small and for capital letters. JSON has no control character but in an escape.
const MARKS: [char; 2] = ['\u{1}', '\u{2}'];
const PACKED_BYTES: usize = 43;

#[cfg(test)]
pub fn pack(mut json: &str) -> String {
    const DIGITS: usize = 64;
    let mut packed = String::new();
    while let Some(first) = json.chars().next() {
        let hash = json.get(..DIGITS).and_then(|digits| {
            let hash = hex::decode(digits).ok()?;
            Some((MARKS.into_iter().find(|&mark| spell(mark, &hash) == digits)?, hash))
        });
        match hash {
            Some((mark, hash)) => {
                packed.push(mark);
                BASE64.encode_string(hash, &mut packed);
                json = &json[DIGITS..];
            }
            None => {
                packed.push(first);
                json = &json[first.len_utf8()..];
            }
        }
    }
    packed
}

/// `None` if a mark has no hash after it.
pub fn unpack(packed: &str) -> Option<String> {
    let mut pieces = packed.split(MARKS);
    let mut json = pieces.next()?.to_owned();
    for (mark, piece) in packed.chars().filter(|it| MARKS.contains(it)).zip(pieces) {
        let (hash, rest) = piece.split_at_checked(PACKED_BYTES)?;
        json += &(spell(mark, &BASE64.decode(hash).ok()?) + rest);
    }
    Some(json)
}

fn spell(mark: char, hash: &[u8]) -> String {
    if mark == MARKS[0] { hex::encode(hash) } else { hex::encode_upper(hash) }
}
