//! The keys in the files that sshd takes users' keys from.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

use base64::Engine;
use base64::engine::general_purpose::STANDARD_NO_PAD;
use serde_json::{Value, json};
use sha2::{Digest, Sha256};

use super::super::autostarts::files::{Files, name_of};
use super::super::local_users::User;
use super::MAX_ITEMS;

const USUAL_FILES: [&str; 2] = [".ssh/authorized_keys", ".ssh/authorized_keys2"];
const KEY_TYPES: [&[u8]; 4] = [b"ssh-", b"ecdsa-", b"sk-", b"rsa-"];

/// Root's come first, so that no other user can crowd them out.
pub fn all(users: &[User], files: &mut Files) -> Vec<Value> {
    let number = |it: &User| it.uid.map_or("*".into(), |it| it.to_string());
    let mut accounts =
        Vec::from_iter(users.iter().map(|it| [it.name.clone(), it.home.clone(), number(it)]));
    // Those of a directory service are not in /etc/passwd.
    for home in files.names_in("/home".as_ref()) {
        if users.iter().all(|it| home != Path::new(&it.home)) {
            accounts.push([name_of(&home), home.to_string_lossy().into(), "*".into()]);
        }
    }
    accounts.sort_by_key(|it| it[2] != "0");
    let (patterns, mut keys) = (patterns(files), Vec::new());
    for [user, home, uid] in &accounts {
        let [name, home] = [user, home].map(|it| glob::Pattern::escape(it));
        let filled = |it: &String| {
            it.replace("%%", "\0")
                .replace("%h", &home)
                .replace("%u", &name)
                .replace("%U", uid)
                .replace('\0', "%")
        };
        let patterns =
            patterns.iter().map(|it| Path::new(&home).join(filled(it).trim_start_matches("~/")));
        for path in BTreeSet::from_iter(patterns.flat_map(|it| files.matching(&it))) {
            let text = files.text(&path).unwrap_or_default();
            let key =
                |it| json!({ "user": user, "fingerprint": it, "path": path.to_string_lossy() });
            keys.extend(
                text.lines()
                    .filter_map(fingerprint)
                    .map(key)
                    .take((MAX_ITEMS + 1).saturating_sub(keys.len())),
            );
        }
    }
    keys
}

/// The usual files, and all that sshd's config names for any user.
fn patterns(files: &mut Files) -> BTreeSet<String> {
    let (mut patterns, mut read) = (BTreeSet::from(USUAL_FILES.map(String::from)), BTreeSet::new());
    let mut waiting =
        vec![PathBuf::from("/etc/ssh/sshd_config"), "/usr/etc/ssh/sshd_config".into()];
    while let Some(path) = waiting.pop() {
        let text =
            read.insert(path.clone()).then(|| files.text(&path)).flatten().unwrap_or_default();
        for (keyword, rest) in text.lines().filter_map(|it| it.trim().split_once([' ', '\t', '=']))
        {
            let values = words(rest.trim_start_matches([' ', '\t', '=']))
                .take_while(|it| !it.starts_with('#'));
            let values = values.map(|it| it.replace('"', ""));
            if keyword.eq_ignore_ascii_case("AuthorizedKeysFile") {
                patterns.extend(values.filter(|it| it != "none"));
            } else if keyword.eq_ignore_ascii_case("Include") {
                waiting
                    .extend(values.flat_map(|it| files.matching(&Path::new("/etc/ssh").join(it))));
            }
        }
    }
    patterns
}

/// A space within quotes parts no words.
fn words(line: &str) -> impl Iterator<Item = &str> {
    let (mut is_quoted, mut last) = (false, ' ');
    let parts = move |letter: char| {
        is_quoted ^= letter == '"' && last != '\\';
        last = letter;
        !is_quoted && letter.is_ascii_whitespace()
    };
    line.split(parts).filter(|it| !it.is_empty())
}

/// As `ssh-keygen -l` gives it. A line is any options, the key's type, the key, and any comment.
fn fingerprint(line: &str) -> Option<String> {
    let line = Some(line.trim_start()).filter(|it| !it.starts_with('#'))?;
    let as_key = |word: &str| {
        let letters = word.replace(|it: char| it == '=' || it.is_whitespace(), "");
        let key = STANDARD_NO_PAD.decode(letters).ok()?;
        KEY_TYPES
            .iter()
            .any(|it| key.get(4..).is_some_and(|key| key.starts_with(it)))
            .then_some(key)
    };
    let key = words(line).skip(1).take(2).find_map(as_key)?;
    Some(format!("SHA256:{}", STANDARD_NO_PAD.encode(Sha256::digest(key))))
}
