//! The versions of the packages that another has copied in and stripped of theirs, as Next.js does.
//! The carrier's own manifest says which release of each it was built with.

use std::collections::BTreeMap;
use std::io::Read;
use std::path::{Path, PathBuf};

use serde::Deserialize;

use super::super::files::Scope;
use super::Library;
use super::manifests::{MAX_MANIFEST_BYTES, Manifest};
use super::words::is_plausible;
use crate::platform;

/// The last one that was read. A walk meets all that it carries together.
#[derive(Default)]
pub struct Carriers(Option<(PathBuf, Carrier)>);

#[derive(Default, Deserialize)]
#[serde(default, rename_all = "camelCase")]
struct Carrier {
    dev_dependencies: BTreeMap<String, String>,
}

impl Carriers {
    /// Gives a version to a library without one that the file at `manifest` declares.
    pub fn complete(&mut self, library: &mut Library, manifest: &Path, scope: &Scope) {
        if library.version.is_none()
            && let Some(whole) = self.pinned(library, manifest, scope).filter(is_plausible)
        {
            *library = whole;
        }
    }

    fn pinned(&mut self, library: &Library, manifest: &Path, scope: &Scope) -> Option<Library> {
        let is_installed = |it: &PathBuf| {
            matches!(Manifest::at(&it.to_string_lossy()), Some(Manifest::Npm(Some(_))))
        };
        let path =
            manifest.ancestors().skip(2).map(|it| it.join("package.json")).find(is_installed)?;
        self.0.take_if(|it| it.0 != path);
        let (_, carrier) = self.0.get_or_insert_with(|| {
            let carrier = scope.leaves_out(&path).is_none().then(|| read(&path)).flatten();
            (path, carrier.unwrap_or_default())
        });
        // It is in a folder of the name under which it was installed, which may be an alias.
        let folder = manifest.parent()?;
        let own = if folder.ends_with(&library.name) {
            &library.name
        } else {
            folder.file_name()?.to_str()?
        };
        let pin = carrier.dev_dependencies.get(own)?;
        let (name, version) = match pin.strip_prefix("npm:") {
            Some(alias) => alias.rsplit_once('@')?,
            None => (own, pin.as_str()),
        };
        let numbers = Vec::from_iter(version.split(['-', '+']).next()?.split('.'));
        let is_exact = numbers.len() == 3 && numbers.iter().all(|it| it.parse::<u64>().is_ok());
        (is_exact && !version.contains([' ', '|']) && [name, own].contains(&&*library.name))
            .then(|| Library::new(library.ecosystem, name, Some(version)))
    }
}

fn read(path: &Path) -> Option<Carrier> {
    let (file, mut bytes) = (platform::open_untrusted(path, false).ok()?, Vec::new());
    file.take(MAX_MANIFEST_BYTES).read_to_end(&mut bytes).ok()?;
    serde_json::from_slice(&bytes).ok()
}
