//! Turns a path, as a report prints it, into the paths that a host looks for.

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::sync::LazyLock;

use anyhow::{Result, bail, ensure};
use glob::{MatchOptions, Pattern};
use regex::{Captures, Regex};

use crate::{platform, regex, start_of};

/// Stands for any number of directories, or none.
const ANY_DEPTH: &str = "**";
/// How a pattern is held against a name or a path.
pub const MATCHING: MatchOptions = MatchOptions {
    case_sensitive: platform::NAMES_HAVE_CASE,
    require_literal_separator: true,
    require_literal_leading_dot: false,
};

/// Where each of Windows' variables may lead. `~` is any user's profile, and `\` the system drive.
const WINDOWS_VARIABLES: [(&[&str], &[&str]); 11] = [
    (&["userprofile", "homepath"], &["~"]),
    (&["appdata"], &[r"~\AppData\Roaming"]),
    (&["localappdata"], &[r"~\AppData\Local"]),
    (&["temp", "tmp"], &[r"~\AppData\Local\Temp", r"\Windows\Temp", r"\Windows\SystemTemp"]),
    (&["public"], &[r"\Users\Public"]),
    (&["programdata", "allusersprofile"], &[r"\ProgramData"]),
    (&["windir", "systemroot"], &[r"\Windows"]),
    (&["systemdrive", "homedrive"], &[r"\"]),
    (&["programfiles", "programw6432"], &[r"\Program Files", r"\Program Files (x86)"]),
    (&["programfiles(x86)"], &[r"\Program Files (x86)"]),
    (
        &["commonprogramfiles"],
        &[r"\Program Files\Common Files", r"\Program Files (x86)\Common Files"],
    ),
];
const WINDOWS_PROFILES: [&str; 3] =
    [r"\Users\*", r"\Windows\System32\config\systemprofile", r"\Windows\ServiceProfiles\*"];

static HOME: LazyLock<Regex> = LazyLock::new(|| regex(r"^(?:~([\w.-]*)|\$HOME|\$\{HOME\})/"));
static WINDOWS_VARIABLE: LazyLock<Regex> =
    LazyLock::new(|| regex(r"^(?:%([\w()]+)%|\$(?i:env):([\w()]+)|~)([\\/].*)"));
/// Whatever stands for a user's name or number.
static USER: LazyLock<Regex> = LazyLock::new(|| {
    let word = r"(?i:(?:(?:current|local|victim)[ _-]?)?user(?:[ _-]?(?:name|id|profile))?|logname|uid|sid)";
    regex(&format!(
        r"<{word}>|\$?\{{{word}\}}|%{word}%|\[{word}\]|\$(?i:env:)?{word}\b|\$\(whoami\)"
    ))
});
/// Whatever stands for anything else, as reports, shells and regular expressions write it.
static PLACEHOLDER: LazyLock<Regex> = LazyLock::new(|| {
    let word = r"(?i:random|redacted|\b(?:rand|digits?|letters?|chars?|characters?|numbers?|hex|(?:file|host)?name|[gu]uid|pid)\b)";
    let forms = [
        r"<[^<>/\\]+>|«[^»]+»",
        r"\$?\{[^{}/\\]*\}|\$\([^()]+\)|\$(?i:env):\w+",
        r"%[A-Za-z_]{3}\w*%|%(?:0[1-8])?l?[sdux]\b",
        &format!(r"\[[^\]/]*{word}[^\]/]*\]|\([^)/]*{word}[^)/]*\)"),
        r"\[[^\]/]+\]\+|\\[dw]\+|\([\w.-]*(?:\|[\w.-]*)+\)|X{6,}|…",
        r"\[(?:\w-\w)+\]\{[\d-]*[*?]\}",
    ];
    regex(&forms.join("|"))
});
/// Braces are real around a GUID, or around a part of one, or a pattern for one.
static GUID: LazyLock<Regex> = LazyLock::new(|| {
    let wild = r"[*?]|\[(?:\w-\w|[[:xdigit:]-])+\]";
    let any = format!("(?:[[:xdigit:]-]|{wild})*");
    let telling = format!(r"[*?]|(?:[[:xdigit:]]|{wild}){{8}}|[[:xdigit:]]{{4}}-[[:xdigit:]]{{4}}");
    regex(&format!(r"^\{{{any}(?:{telling}){any}\}}$"))
});
static NUMBER_OR_RANGE: LazyLock<Regex> = LazyLock::new(|| regex(r"^\{\d{1,10}(?:-\d+)?\}$"));
/// Within a word or after `~`, a dollar is real, as in the files of Java and Office.
static SHELL_VARIABLE: LazyLock<Regex> =
    LazyLock::new(|| regex(r"[/._-](\$[a-z_]\w*|\$[A-Z][A-Z_]+\b)|(\$\$)(?:$|[/.-])"));
/// Most are real names there, such as `$RECYCLE.BIN`.
static POWERSHELL_VARIABLE: LazyLock<Regex> = LazyLock::new(|| regex(r"\B\$[a-z_]+\b"));
const REAL_ON_WINDOWS: [&str; 2] = ["$recycle", "$windows"];

/// How reports and regular expressions write sets of characters, and how `glob` does.
const SETS: [(&str, &str); 8] = [
    ("[^", "[!"),
    ("[dot]", "."),
    ("[:digit:]", "0-9"),
    ("[:xdigit:]", "0-9a-fA-F"),
    ("[:lower:]", "a-z"),
    ("[:upper:]", "A-Z"),
    ("[:alpha:]", "a-zA-Z"),
    ("[:alnum:]", "0-9a-zA-Z"),
];

static STARS: LazyLock<Regex> = LazyLock::new(|| regex(r"\*+"));

/// A path to look for.
#[derive(Clone)]
pub struct Sought {
    /// `/` or a Windows drive.
    pub top: PathBuf,
    pub names: Vec<Name>,
}

/// One name in a path. Brackets are read both as a set of characters and as themselves.
#[derive(Clone, PartialEq)]
pub struct Name {
    pub text: String,
    patterns: Vec<Pattern>,
    pub is_any_depth: bool,
}

/// An account on the host.
#[derive(Clone)]
pub struct Account {
    pub name: String,
    pub home: String,
    /// Its home may then be a place such as `/bin` or `/dev`.
    pub is_a_services: bool,
}

/// Without what was copied along with it.
fn tidied(written: &str) -> Result<String> {
    let shown = start_of(written);
    let tidy = written.replace(['\u{200b}', '\u{200e}', '\u{202a}', '\u{202c}', '\u{feff}'], "");
    let tidy = tidy.trim_start().trim_end_matches(['\r', '\n']);
    // Malware hides under names like ` ` and `.. `.
    let is_name = tidy.trim_end().trim_end_matches('.').ends_with('/');
    let tidy = if is_name { tidy } else { tidy.trim_end() };
    let tidy = tidy.trim_matches(['"', '\'', '`', '“', '”']);
    ensure!(!tidy.contains('\0'), "{shown:?} holds a NUL, which no path can");
    ensure!(
        !tidy.contains(['\r', '\n']),
        "{shown:?} has a line end in it: give each path by itself"
    );
    ensure!(
        tidy.split(['/', '\\']).all(|name| name == ANY_DEPTH || !name.contains(ANY_DEPTH)),
        "{shown:?} has `**` within a name: write `/**/` for any depth, and `*` for any letters"
    );
    Ok(if tidy.starts_with(ANY_DEPTH) { format!("/{tidy}") } else { tidy.into() })
}

/// Fails unless its [`meanings`] are all that `written` may stand for.
pub fn check(written: &str) -> Result<()> {
    let shown = start_of(written);
    let is_guid = |it: &str| GUID.is_match(it) && !NUMBER_OR_RANGE.is_match(it);
    for path in with_start_filled_in(&tidied(written)?, &[]) {
        // Not a star, or `{{user}}` would pass for a GUID.
        let path = &*USER.replace_all(&path, "@");
        let variable = match has_drive(path) {
            true => POWERSHELL_VARIABLE.find_iter(path).find(|it| {
                !REAL_ON_WINDOWS.contains(&it.as_str()) && !path[..it.start()].ends_with('~')
            }),
            false => SHELL_VARIABLE.captures(path).and_then(|it| it.get(1).or(it.get(2))),
        };
        if let Some(found) = PLACEHOLDER
            .find_iter(path)
            .find(|it| !is_guid(it.as_str()) && !it.as_str().ends_with("[:digit:]"))
            .or(variable)
        {
            let found = start_of(found.as_str());
            bail!(
                "{shown:?} has the placeholder {found}, and a host cannot know what it stands for: \
                 write `*` for any name, or `?` for its first character if it is really so named"
            );
        }
    }
    meanings(written, &[]).map(drop)
}

/// Every path that `written` may mean on a host with these accounts. A placeholder that no host can
/// fill in is taken for a real name.
pub fn meanings(written: &str, accounts: &[Account]) -> Result<Vec<Sought>> {
    let (shown, tidy) = (start_of(written), tidied(written)?);
    let mut paths = with_start_filled_in(&tidy, accounts);
    paths.iter_mut().for_each(|path| *path = USER.replace_all(path, "*").into());
    // A name may really have a space at its end, a backslash before one, or `$USER` in it.
    if written.starts_with('/') {
        paths.extend([written.to_owned(), tidy]);
    }
    let unescaped = paths.iter().filter(|it| !has_drive(it)).map(|it| it.replace(r"\ ", " "));
    paths.extend(Vec::from_iter(unescaped));
    let mut distinct = std::collections::HashSet::new();
    paths.retain(|path| distinct.insert(path.clone()));
    paths.iter().map(|path| Sought::new(path, shown)).collect()
}

/// Puts each home or folder of Windows that `path` may start with in place of its short name.
pub fn with_start_filled_in(path: &str, accounts: &[Account]) -> Vec<String> {
    let mut paths = Vec::new();
    if let Some(found) = HOME.captures(path) {
        let (user, rest) = (found.get(1).map_or("", |it| it.as_str()), &path[found[0].len()..]);
        let usual = match user {
            "" => vec!["/home/*".into(), "/root".into()],
            _ => vec![format!("/home/{user}")],
        };
        let is_meant = |it: &&Account| {
            let has_own_home = it.home.starts_with('/') && !it.home.split('/').all(str::is_empty);
            has_own_home && !it.home.contains("/.") && (user.is_empty() || it.name == user)
        };
        let homes = accounts.iter().filter(is_meant).map(|it| Pattern::escape(&it.home));
        paths.extend(usual.into_iter().chain(homes).map(|home| format!("{home}/{rest}")));
    }
    paths.extend(WINDOWS_VARIABLE.captures(path).iter().flat_map(on_windows));
    if paths.is_empty() { vec![path.into()] } else { paths }
}

fn on_windows(found: &Captures) -> Vec<String> {
    let variable = found.get(1).or(found.get(2)).map_or("userprofile", |it| it.as_str());
    let is_meant = |names: &[&str]| names.iter().any(|it| it.eq_ignore_ascii_case(variable));
    let places = WINDOWS_VARIABLES.iter().filter(|it| is_meant(it.0)).flat_map(|it| it.1);
    let in_profiles = |place: &&str| match place.strip_prefix('~') {
        Some(rest) => WINDOWS_PROFILES.map(|profile| format!("{profile}{rest}")).to_vec(),
        None => vec![place.to_string()],
    };
    let drive = platform::system_drive();
    places.flat_map(in_profiles).map(|place| format!("{drive}{place}{}", &found[3])).collect()
}

fn has_drive(path: &str) -> bool {
    matches!(path.as_bytes(), [b'A'..=b'Z' | b'a'..=b'z', b':', b'\\' | b'/', ..])
}

impl Sought {
    /// With no placeholder filled in.
    pub fn as_written(path: &str) -> Option<Self> {
        Self::new(path, "").ok()
    }

    fn new(path: &str, shown: &str) -> Result<Self> {
        let has_drive = has_drive(path);
        let (top, rest) = match has_drive {
            true => (format!(r"{}\", path[..2].to_uppercase()), &path[2..]),
            false => ("/".into(), path),
        };
        let names = rest.split(|it| it == '/' || (has_drive && it == '\\'));
        let names = Vec::from_iter(names.filter(|it| !it.is_empty()));
        ensure!(
            (has_drive || path.starts_with('/'))
                && !names.is_empty()
                && !names.iter().any(|name| matches!(*name, "." | "..")),
            "{shown:?} is not a file's full path: start it with `/`, `~` or a drive, as in `C:\\`, \
             and leave out `.` and `..`"
        );
        let mut names = Vec::from_iter(names.into_iter().map(Name::new));
        names.dedup_by(|one, other| one.is_any_depth && other.is_any_depth);
        // At the end it is anything at all in that directory.
        names.last_mut().into_iter().for_each(|it| it.is_any_depth = false);
        Ok(Self { top: top.into(), names })
    }

    /// The names before its first `**`, and those after. `None` if it has none.
    pub fn at_any_depth(&self) -> Option<(&[Name], &[Name])> {
        let at = self.names.iter().position(|it| it.is_any_depth)?;
        Some((&self.names[..at], &self.names[at + 1..]))
    }
}

impl Name {
    fn new(text: &str) -> Self {
        let is_any_depth = text == ANY_DEPTH;
        // Two placeholders in a row leave two stars, which `glob` reserves.
        let text = STARS.replace_all(text, "*").into_owned();
        let plain = String::from_iter(text.chars().map(|it| match it {
            '[' | ']' => format!("[{it}]"),
            _ => it.into(),
        }));
        let as_glob = SETS.iter().fold(text.clone(), |text, (from, to)| text.replace(from, to));
        let forms = BTreeSet::from([&text, &plain, &as_glob]);
        let patterns = forms.into_iter().filter_map(|it| Pattern::new(it).ok()).collect();
        Self { text, patterns, is_any_depth }
    }

    pub fn is_wild(&self) -> bool {
        self.text.contains(['*', '?', '['])
    }

    pub fn matches(&self, name: &std::ffi::OsStr) -> bool {
        self.patterns.iter().any(|it| it.matches_with(&name.to_string_lossy(), MATCHING))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn fits(written: &str, path: &str) -> bool {
        let accounts =
            [("postgres", "/var/lib/postgresql"), ("nobody", "/")].map(|(name, home)| Account {
                name: name.into(),
                home: home.into(),
                is_a_services: true,
            });
        let (top, rest) = path.split_at(if has_drive(path) { 3 } else { 1 });
        let names = Vec::from_iter(rest.split(if has_drive(path) { '\\' } else { '/' }));
        check(written).unwrap();
        meanings(written, &accounts).unwrap().iter().any(|it| {
            it.top.as_os_str() == top
                && it.names.len() == names.len()
                && it.names.iter().zip(&names).all(|(it, name)| it.matches(name.as_ref()))
        })
    }

    #[test]
    fn a_path_means_what_its_report_means() {
        for (written, path) in [
            ("/var/tmp/.k\r\n", "/var/tmp/.k"),
            ("/var/tmp/.k\r", "/var/tmp/.k\r"),
            ("\u{feff} \"/var/tmp/.k\" ", "/var/tmp/.k"),
            (r"/opt/till\ two/x", "/opt/till two/x"),
            (r"~/System\ Update", "/root/System Update"),
            ("/tmp/update[dot]sh", "/tmp/update.sh"),
            ("/tmp/[^0-9][[:digit:]]", "/tmp/a1"),
            (r"/tmp/a\b", r"/tmp/a\b"),
            ("/home/<user name>/.k", "/home/ann/.k"),
            ("/home/${USER}/.k", "/home/ann/.k"),
            ("/home/{username}/.k", "/home/ann/.k"),
            ("/run/user/$UID/.k-$USER", "/run/user/1000/.k-ann"),
            ("~/.config/k", "/root/.config/k"),
            ("~/.config/k", r"C:\Users\ann\.config\k"),
            ("$HOME/.k", "/var/lib/postgresql/.k"),
            ("~postgres/.k", "/var/lib/postgresql/.k"),
            (r"c:\\Users\\[username]/x.exe", r"C:\Users\ann\x.exe"),
            (r"C:\Users\%USERNAME%\x.exe", r"C:\Users\ann\x.exe"),
            (r"%AppData%\x[.]exe", r"C:\Users\ann\AppData\Roaming\x.exe"),
            (r"%USERPROFILE%\x.exe", r"C:\Users\ann\x.exe"),
            (r"$env:TEMP\x.exe", r"C:\Windows\Temp\x.exe"),
            (r"%ProgramFiles(x86)%\x.exe", r"C:\Program Files (x86)\x.exe"),
            (r"C:\$RECYCLE.BIN\{6AC1-786C}\x", r"C:\$RECYCLE.BIN\{6AC1-786C}\x"),
            ("/dev/shm/[kswapd0]", "/dev/shm/[kswapd0]"),
            ("/dev/shm/[kworker/0:1]", "/dev/shm/[kworker/0:1]"),
            ("/dev/shm/[ksmd]*", "/dev/shm/[ksmd]-2"),
            ("/dev/shm/[a-c]x", "/dev/shm/bx"),
            ("/tmp/.. \r\n", "/tmp/.. "),
            ("/tmp/*$USER*", "/tmp/.ann-1"),
            ("/home/a/~$report.docx", "/home/a/~$report.docx"),
            ("/mnt/$Recycle.Bin/a%20d.sh", "/mnt/$Recycle.Bin/a%20d.sh"),
            ("/opt/Shell$$Lambda/B$b.class", "/opt/Shell$$Lambda/B$b.class"),
            (r"C:\B$b.class", r"C:\B$b.class"),
            (r"%ProgramData%\{*}\x", r"C:\ProgramData\{6AC1-786C}\x"),
            ("/opt/{3f2504e0-*}", "/opt/{3f2504e0-4f89}"),
            ("/opt/{12345678-*}", "/opt/{12345678-4f89}"),
            ("/opt/{????-[0-9A-F]*}.xpi", "/opt/{6AC1-786C}.xpi"),
            ("/{3f2504e04f8911d39a0c0305e82c3301}", "/{3f2504e04f8911d39a0c0305e82c3301}"),
            ("/usr/bin/[", "/usr/bin/["),
            ("/tmp/?name>", "/tmp/<name>"),
        ] {
            assert!(fits(written, path), "{written:?} does not fit {path:?}");
        }
        for (written, path) in [
            ("/tmp/ ", "/tmp"),
            ("~ann/.k", "/home/bob/.k"),
            ("~/bin/sh", "/bin/sh"),
            ("/{*}", "/a"),
        ] {
            assert!(!fits(written, path), "{written:?} fits {path:?}");
        }
    }

    #[test]
    fn a_path_that_no_host_could_make_sense_of_is_refused_with_the_reason() {
        for (written, reason) in [
            ("/tmp/<8 random letters>.so", "placeholder <8 random letters>"),
            ("/opt/$APP_NAME/x", "placeholder $APP_NAME"),
            ("/tmp/x.{sh,py}", "placeholder {sh,py}"),
            (r"%ONEDRIVE%\x", "placeholder %ONEDRIVE%"),
            ("/usr/bin/[a-z]{10}", "placeholder {10}"),
            ("/usr/bin/[a-z]{*}", "placeholder [a-z]{*}"),
            ("/tmp/{1000-9999}", "placeholder {1000-9999}"),
            ("/tmp/{0-9a-fA-F}", "placeholder {0-9a-fA-F}"),
            ("/tmp/{*.sh,*.py}", "placeholder {*.sh,*.py}"),
            ("/tmp/{[GUID]}", "placeholder {[GUID]}"),
            ("/home/{{user}}/x", "placeholder"),
            ("/usr/bin/[a-z]+", "placeholder [a-z]+"),
            ("/etc/init.d/{random-name}", "placeholder {random-name}"),
            ("/tmp/[8 random letters].so", "placeholder [8 random letters]"),
            ("/tmp/.$name/run", "placeholder $name"),
            ("/tmp/sh$$", "placeholder $$"),
            ("/tmp/%s.lock", "placeholder %s"),
            ("/tmp/a.(sh|py)", "placeholder (sh|py)"),
            ("/tmp/k.XXXXXX", "placeholder XXXXXX"),
            (r"C:\Users\Public\$name.exe", "placeholder $name"),
            ("/tmp/a\n/tmp/b", "line end"),
            (r"C:\", "full path"),
            ("C:x", "full path"),
            (r"C:\a\..\b", "full path"),
            (r"\\server\share", "full path"),
        ] {
            let complaint = check(written).unwrap_err().to_string();
            assert!(complaint.contains(reason), "{complaint}");
        }
    }
}
