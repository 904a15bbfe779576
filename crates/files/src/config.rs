//! Config files: TOML, with any top-level setting open to override from the environment.
//!
//! `listen_https` in a querier's file is overridden by `TALLYPROOF_QUERIER_LISTEN_HTTPS`, and so
//! on. Relative paths start from the file's directory, so a directory can be copied as a whole.

use std::env;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use serde::Serialize;
use serde::de::DeserializeOwned;

/// Parses a file, and applies the environment variables that start with `prefix`.
pub fn load<T: Serialize + DeserializeOwned>(path: &Path, prefix: &str) -> Result<T> {
    let variables = env::vars_os()
        .filter_map(|(name, value)| Some((name.into_string().ok()?, value.into_string().ok()?)));
    overridden(parse(path)?, prefix, variables)
}

/// Makes relative `paths` absolute, starting from the directory of `file`.
pub fn resolve<'a>(file: &Path, paths: impl IntoIterator<Item = &'a mut PathBuf>) {
    let file = std::path::absolute(file).unwrap_or_else(|_| file.into());
    for path in paths {
        *path = file.parent().unwrap_or(Path::new("")).join(&path);
    }
}

pub fn parse<T: DeserializeOwned>(path: &Path) -> Result<T> {
    toml::from_str(&crate::read_text(path)?).with_context(|| format!("fix {}", path.display()))
}

fn overridden<T: Serialize + DeserializeOwned>(
    mut config: T,
    prefix: &str,
    variables: impl IntoIterator<Item = (String, String)>,
) -> Result<T> {
    for (name, text) in variables {
        let Some(setting) = name.strip_prefix(prefix).map(str::to_lowercase) else { continue };
        let mut table = toml::Table::try_from(&config)?;
        let value = match (table.get(&setting), text.parse()) {
            (Some(toml::Value::String(_)), _) | (_, Err(_)) => toml::Value::String(text),
            (_, Ok(value)) => value,
        };
        table.insert(setting, value);
        config = table.try_into().with_context(|| format!("fix or unset {name}"))?;
    }
    Ok(config)
}

#[cfg(test)]
mod tests {
    use std::net::SocketAddr;

    use serde::Deserialize;

    use super::*;

    const RELAY: &str = r#"
        key_file = "relay.key"
        chart_file = "chart.bin"
        data_dir = "/var/lib/tallyproof"
        listen_udp = "0.0.0.0:7443"
        queriers = []
        ca_cert = "ca.pem"
    "#;

    #[derive(Debug, Deserialize, Serialize)]
    #[serde(deny_unknown_fields)]
    struct Relay {
        key_file: PathBuf,
        chart_file: PathBuf,
        data_dir: PathBuf,
        listen_udp: SocketAddr,
        queriers: Vec<String>,
        ca_cert: PathBuf,
    }

    fn with(name: &str, value: &str) -> Result<Relay> {
        overridden(toml::from_str(RELAY)?, "T_", [(name.to_owned(), value.to_owned())])
    }

    #[test]
    fn the_environment_overrides_strings_and_lists() {
        assert_eq!(with("T_LISTEN_UDP", "127.0.0.1:9").unwrap().listen_udp.port(), 9);
        assert_eq!(with("T_DATA_DIR", "123").unwrap().data_dir, Path::new("123"));
        assert_eq!(with("T_QUERIERS", r#"["https://a"]"#).unwrap().queriers, ["https://a"]);
    }

    #[test]
    fn a_file_that_is_given_by_a_relative_path_still_yields_absolute_ones() {
        for (file, expected) in [("relay.toml", "data"), ("./etc/relay.toml", "etc/data")] {
            let mut path = PathBuf::from("data");
            resolve(Path::new(file), [&mut path]);
            assert_eq!(path, env::current_dir().unwrap().join(expected));
        }
    }

    #[test]
    fn a_file_is_read_as_windows_saves_it() {
        let dir = tempfile::tempdir().unwrap();
        let (path, marked) = (dir.path().join("relay.toml"), format!("\u{feff}{RELAY}"));
        let utf16 = marked.encode_utf16().flat_map(u16::to_le_bytes).collect();
        for bytes in [utf16, marked.into_bytes()] {
            crate::write(&path, &bytes).unwrap();
            assert_eq!(parse::<Relay>(&path).unwrap().listen_udp.port(), 7443);
        }
        crate::write(&path, b"\n# caf\xe9").unwrap();
        let error = format!("{:#}", parse::<Relay>(&path).unwrap_err());
        assert!(error.contains("line 2 is not UTF-8"), "{error}");
    }

    #[test]
    fn a_bad_override_is_named() {
        for (name, value) in [("T_LISTEN_UDP", "nowhere"), ("T_LISTEN", "0.0.0.0:1")] {
            assert!(with(name, value).unwrap_err().to_string().contains(name));
        }
    }

    #[test]
    fn relative_paths_start_at_the_file_and_mistakes_give_their_line() {
        let dir = tempfile::tempdir().unwrap();
        let path = dir.path().join("relay.toml");
        crate::write(&path, RELAY.as_bytes()).unwrap();
        let mut config: Relay = load(&path, "T_").unwrap();
        resolve(&path, [&mut config.key_file, &mut config.data_dir]);
        assert_eq!(config.key_file, dir.path().join("relay.key"));
        assert_eq!(config.data_dir, Path::new("/var/lib/tallyproof"));

        crate::write(&path, RELAY.replace(":7443", "").as_bytes()).unwrap();
        let error = format!("{:#}", load::<Relay>(&path, "T_").unwrap_err());
        assert!(error.contains("relay.toml") && error.contains("line 5"), "{error}");
    }
}
