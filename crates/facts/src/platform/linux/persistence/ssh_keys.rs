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
/// Any other source of users in `nsswitch.conf` is taken for a directory service.
const LOCAL_SERVICES: [&str; 6] =
    ["files", "systemd", "altfiles", "mymachines", "usrfiles", "cache"];
pub const DIRECTORY_SERVICE: &str =
    "it takes users from a directory service, whose homes may be anywhere";
const KEY_TYPES: [&[u8]; 4] = [b"ssh-", b"ecdsa-", b"sk-", b"rsa-"];

/// Root's come first, so that no other user can crowd them out.
pub fn all(users: &[User], files: &mut Files) -> Vec<Value> {
    let number = |it: &User| it.uid.map_or("*".into(), |it| it.to_string());
    let mut accounts =
        Vec::from_iter(users.iter().map(|it| [it.name.clone(), it.home.clone(), number(it)]));
    // Those of a directory service are not in /etc/passwd.
    let mut homes = files.names_in("/home".as_ref());
    homes.retain(|home| users.iter().all(|it| home != Path::new(&it.home)));
    let account = |home: &PathBuf| [name_of(home), home.to_string_lossy().into(), "*".into()];
    accounts.extend(homes.iter().map(account));
    accounts.sort_by_key(|it| it[2] != "0");
    let (patterns, mut keys) = (patterns(files), Vec::new());
    // Such a user may have keys and no home.
    let known = BTreeSet::from_iter(accounts.iter().map(|it| it[0].clone()));
    let named = BTreeSet::from_iter(patterns.iter().flat_map(|it| users_named_by(it, files)));
    accounts.extend(named.difference(&known).map(|it| [it.clone(), String::new(), "*".into()]));
    if has_directory_service(files) {
        files.gap = files.gap.or(Some(DIRECTORY_SERVICE));
        // Homes may be in a domain's folder. These come last, since it may be any folder of files.
        let inner = homes.iter().flat_map(|it| files.names_in(it));
        accounts.extend(inner.filter(|it| !name_of(it).starts_with('.')).map(|it| account(&it)));
    }
    for [user, home, uid] in &accounts {
        let [name, home] = [user, home].map(|it| glob::Pattern::escape(it));
        let filled = |it: &String| {
            it.replace("%%", "\0")
                .replace("%h", &home)
                .replace("%u", &name)
                .replace("%U", uid)
                .replace('\0', "%")
        };
        let has_its_place = |it: &&String| {
            !home.is_empty() || it.starts_with('/') && it.to_lowercase().contains("%u")
        };
        let patterns = patterns
            .iter()
            .filter(has_its_place)
            .map(|it| Path::new(&home).join(filled(it).trim_start_matches("~/")));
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

/// Those that have a file at a `pattern` such as `/etc/ssh/keys/%u`.
fn users_named_by(pattern: &str, files: &mut Files) -> Vec<String> {
    let mut names = pattern.split('/').enumerate().filter(|_| pattern.starts_with('/'));
    let Some((at, name)) = names.find(|it| it.1.contains("%u") || it.1.contains("%U")) else {
        return Vec::new();
    };
    let paths = files.matching(pattern.replace("%u", "*").replace("%U", "*").as_ref());
    let (before, after) = name.split_once("%u").unwrap_or_default();
    let user = |path: &PathBuf| {
        Some(path.iter().nth(at)?.to_str()?.strip_prefix(before)?.strip_suffix(after)?.into())
    };
    paths.iter().filter_map(user).collect()
}

/// Some systems name `sss` whether or not it has been set up.
fn has_directory_service(files: &mut Files) -> bool {
    let configs = ["/etc/nsswitch.conf", "/usr/etc/nsswitch.conf"];
    let text = configs.iter().find_map(|it| files.text(it.as_ref())).unwrap_or_default();
    let lines = text.lines().filter_map(|it| it.split('#').next()?.split_once(':'));
    // Brackets say what to do with a service's answer.
    let parts =
        lines.filter(|it| it.0.trim() == "passwd").flat_map(|it| it.1.split(['[', ']']).step_by(2));
    parts.flat_map(str::split_whitespace).any(|service| match service {
        // A line that starts so takes in users from NIS, or from what stands in for it.
        "compat" => {
            let users = files.text("/etc/passwd".as_ref()).unwrap_or_default();
            users.lines().any(|it| it.trim_start().starts_with('+'))
        }
        "sss" => ["sssd.conf", "conf.d/*.conf"].iter().any(|it| {
            let paths = files.matching(&Path::new("/etc/sssd").join(it));
            paths.iter().any(|it| files.find(it).is_some())
        }),
        _ => !LOCAL_SERVICES.contains(&service),
    })
}

/// The values on a line of sshd's config, which has both kinds of quotes.
fn arguments(line: &str) -> Vec<String> {
    let (mut all, mut word, mut quote) = (Vec::new(), None::<String>, None);
    let mut letters = line.chars().peekable();
    while let Some(letter) = letters.next() {
        let is_escaped = |it: &char| "'\"\\".contains(*it) || *it == ' ' && quote.is_none();
        match letter {
            '\\' if let Some(it) = letters.next_if(is_escaped) => {
                word.get_or_insert_default().push(it)
            }
            '#' if word.is_none() && quote.is_none() => break,
            ' ' | '\t' if quote.is_none() => all.extend(word.take()),
            '"' | '\'' if quote.is_none_or(|it| it == letter) => quote = quote.xor(Some(letter)),
            _ => word.get_or_insert_default().push(letter),
        }
    }
    all.into_iter().chain(word).collect()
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
            let values = arguments(rest.trim_start_matches([' ', '\t', '='])).into_iter();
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
