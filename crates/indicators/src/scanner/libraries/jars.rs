//! What a jar is, if Maven has not said so in it. Gradle, Ant and most tools that merge jars do not.

use tallyproof_question::Ecosystem;

use super::Library;
use super::manifests::{field, is_plausible};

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
const CLASSIFIERS: [&str; 7] =
    ["-jar-with-dependencies", "-all", "-shaded", "-standalone", "-tests", "-linux", "-windows"];

/// Gathers the signs in one archive.
#[derive(Default)]
pub struct Jar {
    pub manifest: String,
    /// By its own `pom.properties` files.
    pub declared: Vec<Library>,
    merged: Vec<&'static str>,
    has_classes: bool,
}

impl Jar {
    pub fn note(&mut self, path: &str) {
        if path.ends_with(".class") {
            self.has_classes = true;
            self.merged
                .extend(TELLING_CLASSES.iter().find(|it| path.ends_with(it.0)).map(|it| it.1));
        }
    }

    /// The libraries that it has not declared. Their groups, or their versions, are seldom known.
    pub fn undeclared(self, file_name: &str) -> Vec<Library> {
        let stem = file_name.rsplit_once('.').map_or(file_name, |it| it.0);
        let (artifact, version) = split(stem);
        let stated = |keys: &[&str]| keys.iter().find_map(|it| field(&self.manifest, it));
        let stated_version =
            stated(&["Implementation-Version", "Bundle-Version", "Specification-Version"])
                .and_then(|it| it.trim_matches('"').split(' ').next());
        let maven =
            |name: &str, version: Option<&str>| Library::new(Ecosystem::Maven, name, version);
        let mut guessed = Vec::new();
        if self.has_classes || !self.manifest.is_empty() {
            let is_its_own =
                self.declared.is_empty() && (self.has_classes || stated_version.is_some());
            if version.is_some() || is_its_own {
                guessed.push(maven(artifact, version.or(stated_version)));
            }
            // The file may have been renamed.
            let is_an_artifact = |it: &&str| {
                it.contains('-')
                    && it.bytes().all(|it| matches!(it, b'a'..=b'z' | b'0'..=b'9' | b'-' | b'.'))
            };
            let title = stated(&["Implementation-Title"]).filter(is_an_artifact);
            guessed.extend(title.map(|it| maven(it, stated_version)));
        }
        guessed.extend(self.merged.iter().map(|it| maven(it, None)));
        let mut new = Vec::<Library>::new();
        for library in guessed.into_iter().filter(is_plausible) {
            let is_same = |it: &Library| Ecosystem::Maven.is_same(&it.name, &library.name);
            if let Some(earlier) = new.iter_mut().find(|it| is_same(it)) {
                // Its classes have shown its group.
                earlier.name = library.name;
            } else if !self.declared.iter().any(is_same) {
                new.push(library);
            }
        }
        new
    }
}

/// The artifact and the version in a name such as `log4j-1.2-api-2.14.1` or `guava-31.1-jre`.
fn split(stem: &str) -> (&str, Option<&str>) {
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
            ("catalina", "catalina", None),
        ] {
            assert_eq!(split(stem), (artifact, version));
        }
    }
}
