//! Electron's archives: a tree of names in JSON, and then the files, unpacked.

use std::collections::BTreeMap;
use std::io::{Read, Seek, SeekFrom};

use serde::Deserialize;

use super::{Cursor, Jar, Opener, Place, Stop, Unread};

/// Reading the tree takes a few times its length.
const MEMORY_PER_BYTE: u64 = 4;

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
        let tree = serde_json::from_slice(&tree).map_err(|_| Stop::Gap(Unread::Damaged))?;
        let (mut nodes, mut jar) = (vec![(String::new(), tree)], Jar::default());
        while let Some((path, Node { files, size, offset })) = nodes.pop() {
            nodes.extend(files.into_iter().map(|(name, node)| (format!("{path}/{name}"), node)));
            let Some(offset) = offset else { continue };
            let offset: u64 = offset.parse().map_err(|_| Stop::Gap(Unread::Damaged))?;
            bytes.seek(SeekFrom::Start(offset.saturating_add(8 + padded)))?;
            let member = (path.trim_start_matches('/'), size);
            self.member(place, member, &mut jar, || Ok((&mut bytes).take(size)))?;
        }
        self.finish(jar, place)
    }
}
