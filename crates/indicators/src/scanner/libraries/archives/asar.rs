//! Electron's archives: a tree of names in JSON, and then the files, unpacked.

use std::collections::BTreeMap;
use std::io::{Read, Seek, SeekFrom};

use serde::Deserialize;

use super::{Cursor, Jar, Opener, Place, Stop, Unread};

/// Reading the tree takes a few times its length.
const MEMORY_PER_BYTE: u64 = 4;
/// However short it is, each object or list in it may take this.
const MEMORY_PER_NODE: u64 = 450;
const MAX_INNER_PATH_BYTES: usize = 4096;

#[derive(Deserialize)]
struct Node {
    #[serde(default)]
    files: BTreeMap<String, Node>,
    #[serde(default)]
    size: u64,
    /// A link has none, and nor has a file that lies beside the archive.
    offset: Option<String>,
}

impl Opener<'_> {
    pub(super) fn asar(&mut self, mut bytes: Cursor, place: Place) -> Result<(), Stop> {
        let mut header = [[0; 4]; 4];
        bytes.read_exact(header.as_flattened_mut())?;
        let [_, padded, _, length] = header.map(|it| u64::from(u32::from_le_bytes(it)));
        let tree = self.unpack((&mut bytes).take(length), length, self.memory / MEMORY_PER_BYTE)?;
        if memchr::memchr2_iter(b'{', b'[', &tree).count() as u64 * MEMORY_PER_NODE > self.memory {
            return Err(Stop::Gap(Unread::TooLarge));
        }
        let tree: Node = serde_json::from_slice(&tree).map_err(|_| Stop::Gap(Unread::Damaged))?;
        // Each has the length of its path, and what is left in it.
        let mut folders = vec![(0, tree.files)];
        let (mut path, mut jar) = (String::new(), Jar::default());
        while let Some((end, left)) = folders.last_mut() {
            let Some((name, Node { files, size, offset })) = left.pop_last() else {
                folders.pop();
                continue;
            };
            path.truncate(*end);
            path.extend(["/", &name]);
            if path.len() > MAX_INNER_PATH_BYTES {
                return Err(Stop::Gap(Unread::Damaged));
            }
            folders.push((path.len(), files));
            let Some(offset) = offset else { continue };
            let offset: u64 = offset.parse().map_err(|_| Stop::Gap(Unread::Damaged))?;
            bytes.seek(SeekFrom::Start(offset.saturating_add(8 + padded)))?;
            let member = (path.trim_start_matches('/'), size);
            self.member(place, member, &mut jar, || Ok((&mut bytes).take(size)))?;
        }
        self.finish(jar, place)
    }
}
