//! What a jar is, if Maven has not said so in it. Gradle, Ant and most tools that merge jars do not.
//!
//! Its file may have been renamed, and its manifest may say anything, so every reading is kept.

use std::cmp::Ordering;
use std::collections::BTreeSet;

use tallyproof_question::{BETWEEN_READINGS, Ecosystem, is_surely_named};

use super::words::{field, is_plausible, names};
use super::{Library, MAX_PATH_BYTES};

pub const MANIFEST: &str = "META-INF/MANIFEST.MF";
/// Libraries that have been widely attacked, each with a class that stays when it is merged into
/// another jar, even under another package's name.
const TELLING_CLASSES: [(&str, &str); 8] = [
    ("log4j/core/lookup/JndiLookup.class", "org.apache.logging.log4j:log4j-core"),
    ("springframework/beans/CachedIntrospectionResults.class", "org.springframework:spring-beans"),
    ("commons/text/StringSubstitutor.class", "org.apache.commons:commons-text"),
    ("struts2/dispatcher/Dispatcher.class", "org.apache.struts:struts2-core"),
    ("jackson/databind/ObjectMapper.class", "com.fasterxml.jackson.core:jackson-databind"),
    ("thoughtworks/xstream/XStream.class", "com.thoughtworks.xstream:xstream"),
    ("alibaba/fastjson/parser/ParserConfig.class", "com.alibaba:fastjson"),
    ("yaml/snakeyaml/Yaml.class", "org.yaml:snakeyaml"),
];
/// The parts of a jar's name that say which build of a version it is.
const CLASSIFIERS: [&str; 8] = [
    "-jar-with-dependencies",
    "-all",
    "-bin",
    "-shaded",
    "-standalone",
    "-tests",
    "-linux",
    "-windows",
];

/// Of a package's name. Few groups are longer.
const PACKAGE_WORDS: usize = 3;
const JOINTS: [char; 3] = ['.', '_', '-'];
const MAX_PACKAGES: usize = 32;
const MAX_TELLING_PATHS: usize = 256;
/// Where a manifest may name the jar's group, in the form of a package.
const DOTTED_NAMES: [&str; 3] =
    ["Bundle-SymbolicName", "Automatic-Module-Name", "Implementation-Vendor-Id"];

/// Gathers the signs in one archive.
#[derive(Default)]
pub struct Jar {
    manifest: String,
    /// By its own `pom.properties` files, each with the folder that it speaks for as its path.
    declared: Vec<Library>,
    /// Each with the path of the class that gives it away, or an empty one if that was not kept.
    merged: BTreeSet<(&'static str, String)>,
    /// How the names of its classes' packages start.
    packages: BTreeSet<String>,
    has_classes: bool,
}

/// The library that a class at this path gives away.
pub fn told_by(path: &str) -> Option<&'static str> {
    path.strip_suffix(".class")?;
    let is_its = |class: &str| {
        names(class).zip(names(path)).filter(|it| it.0 == it.1).count() == names(class).count()
    };
    let may_be = |it: &&(&str, &str)| path.ends_with(names(it.0).next().unwrap_or_default());
    TELLING_CLASSES.iter().filter(may_be).find(|it| is_its(it.0)).map(|it| it.1)
}

impl Jar {
    /// What the manifest in a folder shows. Few folders are named after what they hold.
    pub fn unpacked(folder: &str, manifest: &[u8]) -> Vec<Library> {
        let mut jar = Self::default();
        jar.read_manifest(manifest);
        jar.undeclared(if split(folder).1.is_some() { folder } else { "" })
    }

    pub fn read_manifest(&mut self, bytes: &[u8]) {
        let text = String::from_utf8_lossy(bytes).replace('\r', "");
        // Its first section is the jar's own, and a space continues a line.
        self.manifest = text.split("\n\n").next().unwrap_or_default().replace("\n ", "");
    }

    /// For what the `pom.properties` at `path` says.
    pub fn declare(&mut self, path: &str, library: Library) {
        let folder = path.split_once("META-INF/").map_or("", |it| it.0);
        let path = folder[..folder.floor_char_boundary(MAX_PATH_BYTES)].into();
        self.declared.push(Library { path, ..library });
    }

    pub fn note(&mut self, path: &str) {
        if !path.ends_with(".class") {
            return;
        }
        self.has_classes = true;
        let is_kept = self.merged.len() < MAX_TELLING_PATHS && path.len() <= MAX_PATH_BYTES;
        self.merged.extend(told_by(path).map(|it| (it, if is_kept { path } else { "" }.into())));
        let end = path.match_indices('/').take(PACKAGE_WORDS).last().map_or(0, |it| it.0);
        let package = &path[..end];
        let is_new = !self.packages.contains(package) && self.packages.len() < MAX_PACKAGES;
        if is_new && !package.is_empty() && !package.contains('-') {
            self.packages.insert(package.into());
        }
    }

    /// The libraries that it has not declared. Their groups, or their versions, are seldom known.
    pub fn undeclared(self, stem: &str) -> Vec<Library> {
        let packages = self.packages.iter().map(|it| it.replace('/', "."));
        let dotted = DOTTED_NAMES.iter().filter_map(|it| self.stated(it)).map(String::from);
        let clues = BTreeSet::from_iter(packages.chain(dotted));
        let merged =
            self.merged.iter().map(|it| (Library::new(Ecosystem::Maven, it.0, None), Some(&it.1)));
        let own = self.readings(stem, &clues).into_iter().map(|it| (it, None));
        let mut new = Vec::<Library>::new();
        for (library, class) in own.chain(merged).filter(|it| is_plausible(&it.0)) {
            let is_same = |it: &Library| {
                is_surely_named(&it.name, &library.name) || is_surely_named(&library.name, &it.name)
            };
            // An archive may hold several unpacked programs, each with a copy of its own.
            let declares =
                |it: &Library| class.is_none_or(|at| at.starts_with(&it.path)) && is_same(it);
            match new.iter_mut().find(|it| is_same(it)) {
                // Its classes have shown its group.
                Some(earlier) if library.name.contains(':') => earlier.name = library.name,
                None if !self.declared.iter().any(declares) => new.push(library),
                _ => {}
            }
        }
        for library in new.iter_mut().filter(|it| !it.name.contains(':')) {
            library.clues = Some(String::new());
            let vendor = field(&self.manifest, "Implementation-Vendor").unwrap_or_default();
            library.add_clues(clues.iter().map(String::as_str).chain(vendor.split(' ').take(1)));
        }
        new
    }

    /// The first word of this field of its manifest.
    fn stated(&self, key: &str) -> Option<&str> {
        let word = field(&self.manifest, key)?.trim_matches('"').split([' ', ';']).next();
        word.filter(|it| !it.is_empty())
    }

    fn readings(&self, stem: &str, clues: &BTreeSet<String>) -> Vec<Library> {
        if !self.has_classes && self.manifest.is_empty() {
            return Vec::new();
        }
        let (artifact, in_name) = split(stem);
        let version_in = |key: &&str| self.stated(key).filter(|it| !numbers(it).is_empty());
        let mut stated = Vec::from_iter(
            ["Implementation-Version", "Bundle-Version"].iter().filter_map(version_in),
        );
        stated.extend(
            version_in(&"Specification-Version").filter(|_| stated.is_empty() && in_name.is_none()),
        );
        let by_file = all_of(in_name, &stated);
        let by_manifest = match stated.iter().any(|it| Some(numbers(it)) == in_name.map(numbers)) {
            true => by_file.clone(),
            false => all_of(None, &stated).or(by_file.clone()),
        };
        // Then the manifest, or with no manifest the file, is that of a library which it declares.
        let has_version = |it: &Library| {
            stated
                .first()
                .is_none_or(|own| it.version.as_deref().map(numbers) == Some(numbers(own)))
        };
        let is_declared = self.declared.iter().any(has_version);
        let mut all = Vec::new();
        if in_name.is_some() || !is_declared && (self.has_classes || !stated.is_empty()) {
            all.push(Library::new(Ecosystem::Maven, artifact, by_file.as_deref()));
        }
        // The file has been renamed, unless it has a version, and a word of its name is within it too.
        let shown = Vec::from_iter(clues.iter().flat_map(|it| it.split(JOINTS)));
        let is_shown =
            |word: &str| word.len() > 3 && shown.iter().any(|it| it.eq_ignore_ascii_case(word));
        let is_renamed = in_name.is_none() || !artifact.split(JOINTS).any(is_shown);
        let is_an_artifact = |it: &&str| {
            (is_renamed || it.contains('-'))
                && it.chars().all(|it| it.is_ascii_alphanumeric() || JOINTS.contains(&it))
        };
        let titles = ["Implementation-Title", "Bundle-Name"].map(|it| field(&self.manifest, it));
        let mut names = Vec::from_iter(titles.into_iter().flatten().filter(is_an_artifact));
        // These often end in the artifact's name.
        let package = self.package().filter(|_| self.merged.is_empty());
        // A product may ship its own jars without its name, which then ends their titles.
        let product = titles[0].and_then(|it| Some(it.rsplit_once(' ')?.1.to_ascii_lowercase()));
        let lacks =
            |it: &String| in_name.is_none() && !artifact.is_empty() && !artifact.contains(it);
        let whole = product.filter(lacks).map(|it| format!("{it}-{artifact}"));
        if is_renamed && !names.iter().any(|it| it.contains('-')) {
            names.extend(
                DOTTED_NAMES[..2].iter().filter_map(|it| self.stated(it)).chain(package.as_deref()),
            );
            names.extend(whole.as_deref().filter(is_an_artifact));
        }
        let names = names.into_iter().filter(|_| !is_declared);
        all.extend(names.map(|it| Library::new(Ecosystem::Maven, it, by_manifest.as_deref())));
        all
    }

    /// The package that holds all its classes.
    fn package(&self) -> Option<String> {
        let pairs = self.packages.first()?.split('/').zip(self.packages.last()?.split('/'));
        let shared = Vec::from_iter(pairs.take_while(|it| it.0 == it.1).map(|it| it.0));
        (shared.len() > 1).then(|| shared.join("."))
    }
}

/// The numbers that a version starts with, less any zeros at their end.
fn numbers(version: &str) -> Vec<&str> {
    let end = version.find(|it: char| !it.is_ascii_digit() && it != '.').unwrap_or(version.len());
    let mut all = Vec::from_iter(version[..end].split('.').filter(|it| !it.is_empty()));
    while all.len() > 1 && all.pop_if(|it| *it == "0").is_some() {}
    all
}

/// The versions in a file's name and in its manifest, as one text. A manifest often has the same
/// numbers in another form, or only the first of them, and that is no other reading.
fn all_of(in_name: Option<&str>, stated: &[&str]) -> Option<String> {
    let is_before =
        |one: &str, other: &str| Ecosystem::Maven.order(one, other) == Some(Ordering::Less);
    let mut all = Vec::from_iter(in_name);
    // An ending that no manifest has, and that Maven does not know, may only say which build it is.
    if let Some((whole, (bare, ending))) = in_name.zip(in_name.and_then(|it| it.split_once('-')))
        && is_before(bare, whole)
        && !stated.iter().any(|it| it.ends_with(ending))
    {
        all.push(bare);
    }
    for (at, version) in stated.iter().enumerate() {
        // Only the first is in Maven's own form, in which it may name a release that comes earlier.
        let is_earlier =
            |it: &str| at == 0 && numbers(it) == numbers(version) && is_before(version, it);
        let is_covered_by = |it: &&str| {
            numbers(&it.replace('-', ".")).starts_with(&numbers(version)) && !is_earlier(it)
        };
        if !all.iter().any(is_covered_by) {
            all.push(version);
        }
    }
    (!all.is_empty()).then(|| all.join(BETWEEN_READINGS))
}

/// The artifact and the version in a name such as `log4j-1.2-api-2.14.1` or `guava-31.1-jre`.
fn split(stem: &str) -> (&str, Option<&str>) {
    // Eclipse writes `org.junit_4.13.2.v2021-0313`, where Scala's `akka_2.13-2.6.21` has two numbers.
    let has_three_numbers =
        |rest: &str| rest.split('.').take(3).filter(|it| it.parse::<u32>().is_ok()).count() == 3;
    let is_eclipses = |it: &(&str, &str)| {
        has_three_numbers(it.1) && split_at_hyphen(it.1).1.is_none_or(|it| !it.contains('.'))
    };
    match stem.rsplit_once('_').filter(is_eclipses) {
        Some((name, version)) => (name, Some(version)),
        None => split_at_hyphen(stem),
    }
}

fn split_at_hyphen(stem: &str) -> (&str, Option<&str>) {
    let starts_version = |at: &usize| stem[at + 1..].starts_with(|it: char| it.is_ascii_digit());
    let is_dotted = |at: &usize| {
        let word = stem[at + 1..].split('-').next().unwrap_or_default();
        word.trim_start_matches(|it: char| it.is_ascii_digit()).starts_with('.')
    };
    let hyphens = || stem.match_indices('-').map(|it| it.0).filter(starts_version);
    // A snapshot ends in its time, as in `1.0-20240131.101500-3`.
    let follows_a_word = |at: &usize| {
        !stem[..*at]
            .rsplit('-')
            .next()
            .is_some_and(|it| it.starts_with(|it: char| it.is_ascii_digit()))
    };
    let dotted = hyphens().filter(is_dotted).rfind(follows_a_word);
    let Some(at) = dotted.or(hyphens().find(is_dotted)).or(hyphens().next_back()) else {
        return (stem, None);
    };
    let version = &stem[at + 1..];
    let end = CLASSIFIERS.iter().filter_map(|it| version.find(it)).min().unwrap_or(version.len());
    (&stem[..at], Some(&version[..end]))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_jars_name_is_parted_into_its_artifact_and_its_version() {
        for (stem, artifact, version) in [
            ("log4j-1.2-api-2.14.1", "log4j-1.2-api", Some("2.14.1")),
            ("guava-31.1-jre", "guava", Some("31.1-jre")),
            ("app-1.0-20300131.101500-3", "app", Some("1.0-20300131.101500-3")),
            ("netty-epoll-4.1.9.Final-linux-x86_64", "netty-epoll", Some("4.1.9.Final")),
            ("json-20231013", "json", Some("20231013")),
            ("org.junit_4.13.2.v20211018-1956", "org.junit", Some("4.13.2.v20211018-1956")),
            ("akka-actor_2.13-2.6.21", "akka-actor_2.13", Some("2.6.21")),
            ("plugin_2.13.16-1.0", "plugin_2.13.16", Some("1.0")),
            ("connector-5.1.47-bin", "connector", Some("5.1.47")),
            ("catalina", "catalina", None),
        ] {
            assert_eq!(split(stem), (artifact, version));
        }
    }
}
