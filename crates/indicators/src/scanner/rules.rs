//! YARA rules, compiled and run by `boreal`.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use boreal::compiler::CompilerParams;
use boreal::scanner::ScanParams;
use boreal::{Compiler, MetadataValue, Scanner};
use walkdir::WalkDir;

/// As in YARA itself. Rules count matches, so a lower limit would change what they mean.
const MAX_MATCHES_PER_STRING: u32 = 1_000_000;

pub struct Rules(Scanner);

impl Rules {
    /// Compiles published rules. `include` is disabled, since it would read the querier's or the
    /// host's files.
    pub fn published(source: &str) -> Result<Self> {
        let mut compiler = Compiler::new();
        compiler.set_params(CompilerParams::default().disable_includes(true));
        compiler.add_rules_str(source).map_err(|error| {
            let diagnostic = error.to_diagnostic();
            let offset = diagnostic.labels.first().map_or(0, |label| label.range.start);
            let before = &source[..source.floor_char_boundary(offset)];
            let line = before.matches('\n').count() + 1;
            let column = before.rsplit('\n').next().unwrap_or_default().chars().count() + 1;
            anyhow!("line {line}, column {column}: {}", diagnostic.message)
        })?;
        let rules = Self(compiler.finalize());
        ensure!(rules.names().next().is_some(), "there is no rule that is not `private`");
        Ok(rules)
    }

    /// Rule files, or directories of `*.yar` and `*.yara` files.
    pub fn in_files(paths: &[PathBuf]) -> Result<Self> {
        let mut compiler = Compiler::new();
        for entry in paths.iter().flat_map(|path| WalkDir::new(path).follow_links(true)) {
            let entry = entry.context("cannot list the rules")?;
            let path = entry.path();
            let is_named_as_rules = path.extension().is_some_and(|it| it == "yar" || it == "yara");
            if path.is_file() && (is_named_as_rules || entry.depth() == 0) {
                let added = compiler.add_rules_file_in_namespace(path, path.to_string_lossy());
                added.map_err(|error| anyhow!("{error}"))?;
            }
        }
        let rules = Self(compiler.finalize());
        ensure!(rules.names().next().is_some(), "there are no rules in {paths:?}");
        Ok(rules)
    }

    pub fn within(mut self, time_per_file: Duration) -> Self {
        let params = ScanParams::default().string_max_nb_matches(MAX_MATCHES_PER_STRING);
        self.0.set_scan_params(params.match_max_length(0).timeout_duration(Some(time_per_file)));
        self
    }

    /// The names of the rules that are not `private`.
    pub fn names(&self) -> impl Iterator<Item = &str> {
        self.0.rules().filter(|rule| !rule.is_private).map(|rule| rule.name)
    }

    /// Each matching rule's name. A name cannot hold a hyphen, so its `cve` metadata is listed too.
    pub fn matching(&self, contents: &[u8]) -> Result<Vec<String>> {
        let result = self.0.scan_mem(contents).map_err(|(error, _)| error)?;
        let mut names = Vec::new();
        for rule in result.rules {
            names.push(rule.name.into());
            for metadata in rule.metadatas {
                if self.0.get_string_symbol(metadata.name).eq_ignore_ascii_case("cve")
                    && let MetadataValue::Bytes(cve) = metadata.value
                {
                    names.push(String::from_utf8_lossy(self.0.get_bytes_symbol(cve)).into());
                }
            }
        }
        Ok(names)
    }
}
