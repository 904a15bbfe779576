//! The files in which a library declares itself, on a disk or in an archive.

use serde::Deserialize;
use serde_json::Value;
use tallyproof_question::Ecosystem;

use super::Library;

pub const MAX_MANIFEST_BYTES: u64 = 4 << 20;
/// No registry takes a longer name or version.
const MAX_WORD_BYTES: usize = 256;

/// Each with what its path alone says. That is listed if the file is damaged, so that a question
/// about this one library fails, and all others are still answered.
pub enum Manifest {
    Maven(Option<Library>),
    Npm(Option<Library>),
    Python(Option<Library>),
}

/// A path's names, from its end.
pub fn names(path: &str) -> impl Iterator<Item = &str> {
    path.rsplit(['/', std::path::MAIN_SEPARATOR])
}

impl Manifest {
    pub fn at(path: &str) -> Option<Self> {
        let mut names = names(path);
        let mut next = || names.next().unwrap_or_default();
        let is_pythons = |it: &str| it.ends_with(".dist-info") || it.ends_with(".egg-info");
        match next() {
            "pom.properties" => {
                let (artifact, group) = (next(), next());
                let name = format!("{group}:{artifact}");
                (next() == "maven")
                    .then(|| Self::Maven(Some(Library::new(Ecosystem::Maven, &name, None))))
            }
            "package.json" => {
                let name = match [next(), next(), next()] {
                    [name, "node_modules", _] if !name.starts_with('.') => Some(name.into()),
                    [name, scope, "node_modules"] if scope.starts_with('@') => {
                        Some(format!("{scope}/{name}"))
                    }
                    _ => None,
                };
                Some(Self::Npm(name.map(|it: String| Library::new(Ecosystem::Npm, &it, None))))
            }
            "METADATA" | "PKG-INFO" => match next() {
                "EGG-INFO" => Some(Self::Python(None)),
                directory => is_pythons(directory).then(|| Self::Python(named_after(directory))),
            },
            name => name.ends_with(".egg-info").then(|| Self::Python(named_after(name))),
        }
    }

    pub fn library(self, bytes: &[u8]) -> Option<Library> {
        let text = encoding_rs::UTF_8.decode(bytes).0;
        let (declared, by_path) = match self {
            Self::Maven(by_path) => (in_properties(&text), by_path),
            Self::Npm(by_path) => {
                // A project that is no dependency, and has no version, is no release of anything.
                (in_json(&text).filter(|it| it.version.is_some() || by_path.is_some()), by_path)
            }
            Self::Python(by_path) => (in_headers(&text), by_path),
        };
        declared.filter(is_plausible).or(by_path)
    }
}

pub fn is_plausible(library: &Library) -> bool {
    let is_a_word = |it: &String| !it.is_empty() && it.len() <= MAX_WORD_BYTES;
    is_a_word(&library.name) && library.version.iter().all(is_a_word)
}

/// The value of the first line that gives `key` one.
pub fn field<'a>(text: &'a str, key: &str) -> Option<&'a str> {
    let pairs = text.lines().filter_map(|it| it.split_once([':', '=']));
    pairs.filter(|it| it.0.trim_end().eq_ignore_ascii_case(key)).map(|it| it.1.trim()).next()
}

fn in_properties(text: &str) -> Option<Library> {
    let name = format!("{}:{}", field(text, "groupId")?, field(text, "artifactId")?);
    Some(Library::new(Ecosystem::Maven, &name, field(text, "version")))
}

fn in_headers(text: &str) -> Option<Library> {
    Some(Library::new(Ecosystem::PyPI, field(text, "Name")?, Some(field(text, "Version")?)))
}

fn in_json(text: &str) -> Option<Library> {
    #[derive(Deserialize)]
    struct Package {
        name: String,
        #[serde(default)]
        version: Value,
    }
    let Package { name, version } = serde_json::from_str(text).ok()?;
    Some(Library::new(Ecosystem::Npm, &name, version.as_str()))
}

/// As in `PyYAML-6.0.1.dist-info` and `six-1.16.0-py3.11.egg-info`.
fn named_after(name: &str) -> Option<Library> {
    let mut words = name.rsplit_once('.')?.0.split('-');
    Some(Library::new(Ecosystem::PyPI, words.next()?, words.next())).filter(is_plausible)
}
