//! The files in which a library declares itself, on a disk or in an archive.

use serde::Deserialize;
use serde_json::Value;
use tallyproof_question::Ecosystem;

use super::Library;
use super::jars::Jar;
use super::words::{self, field, is_plausible};

pub const MAX_MANIFEST_BYTES: u64 = 4 << 20;

/// Each with what its path alone says. That is listed if the file is damaged, so that a question
/// about this one library fails, and all others are still answered.
pub enum Manifest {
    Maven(Option<Library>),
    /// That of an unpacked jar, with the name of the jar's folder.
    Jar(String),
    Npm(Option<Library>),
    /// One that lies deeper in an installed package.
    WithinNpm {
        package: String,
        folder: String,
    },
    Python(Option<Library>),
}

impl Manifest {
    pub fn at(path: &str) -> Option<Self> {
        let mut names = words::names(path);
        let mut next = || names.next().unwrap_or_default();
        let is_pythons = |it: &str| it.ends_with(".dist-info") || it.ends_with(".egg-info");
        match next() {
            "pom.properties" => {
                let (artifact, group) = (next(), next());
                let name = format!("{group}:{artifact}");
                (next() == "maven")
                    .then(|| Self::Maven(Some(Library::new(Ecosystem::Maven, &name, None))))
            }
            "MANIFEST.MF" => (next() == "META-INF").then(|| Self::Jar(next().into())),
            "package.json" => Some(Self::of_npm(&Vec::from_iter(words::names(path).skip(1)))),
            "METADATA" | "PKG-INFO" => match next() {
                "EGG-INFO" => Some(Self::Python(None)),
                directory => is_pythons(directory).then(|| Self::Python(named_after(directory))),
            },
            name => name.ends_with(".egg-info").then(|| Self::Python(named_after(name))),
        }
    }

    /// `folders` are from the innermost on.
    fn of_npm(folders: &[&str]) -> Self {
        let (package, is_its_own) = match folders.split(|it| *it == "node_modules").next() {
            Some(all) if all.len() == folders.len() => return Self::Npm(None),
            Some([deeper @ .., name, scope]) if scope.starts_with('@') => {
                (format!("{scope}/{name}"), deeper.is_empty())
            }
            Some([deeper @ .., name]) if !name.starts_with('.') => {
                (name.to_string(), deeper.is_empty())
            }
            _ => return Self::Npm(None),
        };
        match is_its_own {
            true => Self::Npm(Some(Library::new(Ecosystem::Npm, &package, None))),
            false => Self::WithinNpm { package, folder: folders[0].into() },
        }
    }

    pub fn ecosystem(&self) -> Ecosystem {
        match self {
            Self::Maven(_) | Self::Jar(_) => Ecosystem::Maven,
            Self::Npm(_) | Self::WithinNpm { .. } => Ecosystem::Npm,
            Self::Python(_) => Ecosystem::PyPI,
        }
    }

    pub fn libraries(self, bytes: &[u8]) -> Vec<Library> {
        let text = encoding_rs::UTF_8.decode(bytes).0;
        let (declared, by_path) = match self {
            Self::Maven(by_path) => (in_properties(&text), by_path),
            Self::Jar(folder) => return Jar::unpacked(&folder, bytes),
            Self::Npm(by_path) => {
                // A project that is no dependency, and has no version, is no release of anything.
                (in_json(&text).filter(|it| it.version.is_some() || by_path.is_some()), by_path)
            }
            Self::WithinNpm { package, folder } => {
                let declared = in_json(&text).filter(is_plausible);
                return declared.map_or(Vec::new(), |it| vendored(it, &package, &folder));
            }
            Self::Python(by_path) => (in_headers(&text), by_path),
        };
        Vec::from_iter(declared.into_iter().chain(by_path).find(is_plausible))
    }
}

/// Bundlers strip a version from what they copy into a `package`, and may add to its name.
fn vendored(library: Library, package: &str, folder: &str) -> Vec<Library> {
    if library.version.is_some() {
        return vec![library];
    }
    let slashes = usize::from(library.name.starts_with('@'));
    let is_an_entry_point = library.name == package || library.name.matches('/').count() != slashes;
    let is_renamed = library.name.strip_prefix(folder).is_some_and(|it| it.starts_with('-'));
    let original = is_renamed.then(|| Library::new(Ecosystem::Npm, folder, None));
    [library].into_iter().chain(original).filter(|_| !is_an_entry_point).collect()
}

fn in_properties(text: &str) -> Option<Library> {
    let name = format!("{}:{}", field(text, "groupId")?, field(text, "artifactId")?);
    Some(Library::new(Ecosystem::Maven, &name, field(text, "version")))
}

fn in_headers(text: &str) -> Option<Library> {
    let name = field(text, "Name")?;
    let mut library = Library::new(Ecosystem::PyPI, name, Some(field(text, "Version")?));
    library.add_clues((library.name != name).then_some(name));
    Some(library)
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
