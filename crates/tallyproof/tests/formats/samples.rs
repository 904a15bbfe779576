//! Compares what the code writes today with a file in `samples/`, which has a line for each sample.

use std::collections::BTreeMap;
use std::fmt::{Debug, Write};
use std::{env, fs};

use serde::Serialize;
use serde::de::DeserializeOwned;

#[derive(Default)]
pub struct Samples(BTreeMap<String, String>);

impl Samples {
    pub fn text(&mut self, name: impl Into<String>, text: String) {
        let name = name.into();
        assert!(self.0.insert(name.clone(), text).is_none(), "two samples are named {name}");
    }

    pub fn bytes(&mut self, name: impl Into<String>, bytes: &[u8]) {
        self.text(name, hex::encode(bytes));
    }

    pub fn json(&mut self, name: impl Into<String>, value: &impl Serialize) {
        self.text(name, serde_json::to_string(value).unwrap());
    }

    /// The fields are kept beside the bytes, since two of one type could swap places unseen.
    pub fn encoded(&mut self, name: impl Into<String>, bytes: &[u8], fields: &impl Serialize) {
        let fields = serde_json::to_string(fields).unwrap();
        self.text(name, format!("{} {fields}", hex::encode(bytes)));
    }

    /// The value must also read back from its bytes.
    pub fn postcard<T>(&mut self, name: impl Into<String>, value: &T)
    where
        T: Serialize + DeserializeOwned + Debug,
    {
        let bytes = postcard::to_stdvec(value).unwrap();
        let read: T = postcard::from_bytes(&bytes).unwrap();
        assert_eq!(format!("{read:?}"), format!("{value:?}"));
        self.encoded(name, &bytes, value);
    }

    /// `ADD_SAMPLES=1` adds those that the file lacks. Nothing rewrites one that it has.
    pub fn assert_are_those_in(mut self, file: &str) {
        let path = format!("{}/tests/formats/samples/{file}", env!("CARGO_MANIFEST_DIR"));
        let mut committed = fs::read_to_string(&path).unwrap_or_default();
        let mut changes = String::new();
        for (name, was) in committed.lines().map(|line| line.split_once('\t').unwrap()) {
            let now = self.0.remove(name).unwrap_or("gone".into());
            if now != was {
                writeln!(changes, "{name}\n  was {was}\n  now {now}").unwrap();
            }
        }
        assert!(
            changes.is_empty(),
            "a format has changed, and needs a new version. If only a field's name in the code has \
             changed, rename it in {path}.\n{changes}"
        );
        if env::var_os("ADD_SAMPLES").is_some() {
            self.0.iter().for_each(|(name, now)| writeln!(committed, "{name}\t{now}").unwrap());
            return fs::write(path, committed).unwrap();
        }
        let new = Vec::from_iter(self.0.keys());
        assert!(new.is_empty(), "{path} lacks {new:#?}. Run this test with ADD_SAMPLES=1.");
    }
}
