//! Environment variables, which bring code into a command as `LD_PRELOAD` and `BASH_ENV` do.
//!
//! Any program may take code from a variable of its own, so every one is listed. Many hold passwords, so
//! a value is kept only if it names a file, or if a loader, a shell or an interpreter acts on it.

use std::collections::BTreeSet;
use std::path::Path;

use super::files::{Files, name_of};
use super::syntax::{settings, words};
use crate::sources::autostarts::{Autostart, Found};

/// The starts and the ends of such variables' names.
const STARTS: [&str; 5] = ["LD_", "BASH_", "PERL5", "CORECLR_", "DOTNET_STARTUP_"];
const ENDS: [&str; 9] =
    ["PATH", "OPT", "OPTS", "OPTIONS", "MODULES", "SHELL", "_COMMAND", "STARTUP", "RUBYLIB"];
const WHOLE: [&str; 4] = ["ENV", "PS4", "PYTHONWARNINGS", "PYTHONHOME"];
const QUOTES: [char; 2] = ['"', '\''];
/// Keys and certificates are wrapped at 64 letters or more, and base64 seldom at under this many.
const KEY_LINE_BYTES: usize = 60;

/// Where systemd looks for its settings and its generators.
pub const CONFIGURATION: [&str; 5] = ["/etc", "/run", "/usr/local/lib", "/usr/lib", "/lib"];
const MANAGERS_KEYS: [&str; 2] = ["DefaultEnvironment", "ManagerEnvironment"];

/// As an item's `command` has it.
pub fn shown(name: &str, value: &str) -> String {
    let value = value.trim_matches(QUOTES);
    format!("{name}={}", if is_acted_on(name) || names_a_file(value) { value } else { "" })
}

fn names_a_file(value: &str) -> bool {
    // An address, which may have a password, has two slashes.
    let is_path = |it: &str| {
        ["/", "~/", "./", "%h/", "$HOME/"].iter().any(|start| it.starts_with(start))
            && !it.starts_with("//")
    };
    value.split([' ', '\t', ':', '=', ',', ';', '(', '`', '"', '\'']).any(is_path)
}

fn is_acted_on(name: &str) -> bool {
    STARTS.iter().any(|it| name.starts_with(it))
        || ENDS.iter().any(|it| name.ends_with(it))
        || WHOLE.contains(&name)
}

/// Each name with its value. A quoted one may go on over later lines, which also count by themselves,
/// since PAM reads them so.
fn variables_in(text: &str, files: &mut Files) -> Vec<(String, String)> {
    let (mut all, mut lines) = (settings(text), text.lines());
    while let Some(line) = lines.next() {
        let is_comment = line.trim_start().starts_with(['#', ';']);
        let Some((name, first)) = line.split_once('=').filter(|_| !is_comment) else { continue };
        let (mut value, mut quote) = (vec![first.trim()], quote_left_open(first, None));
        while let Some(next) = quote.and_then(|_| lines.next()) {
            value.push(next.trim());
            quote = quote_left_open(next, quote);
        }
        if value.len() == 1 {
            continue;
        }
        if name.split_whitespace().last().is_some_and(is_acted_on) {
            all.push((name.trim().into(), value.join(" ")));
            continue;
        }
        // The other lines may be secrets, and a line of a private key can start with a slash.
        let is_a_key = value.iter().any(|it| is_base64(it) && it.len() >= KEY_LINE_BYTES);
        for line in value[1..].iter().map(|it| it.trim_matches(QUOTES)) {
            if names_a_file(line)
                && (!is_a_key || !is_base64(line) || files.find(line.as_ref()).is_some())
            {
                all.push((name.trim().into(), line.into()));
            }
        }
    }
    all
}

/// As systemd reads a value: a quote opens only at its start, or after another has closed.
fn quote_left_open(line: &str, mut open: Option<char>) -> Option<char> {
    let mut letters = line.chars();
    while let Some(letter) = letters.next() {
        match open {
            Some('"') if letter == '\\' => _ = letters.next(),
            Some(quote) => open = open.filter(|_| letter != quote),
            None if QUOTES.contains(&letter) => open = Some(letter),
            None if letter.is_whitespace() => {}
            None => break,
        }
    }
    open
}

fn is_base64(line: &str) -> bool {
    line.trim_matches(QUOTES).bytes().all(|it| it.is_ascii_alphanumeric() || b"+/=".contains(&it))
}

/// Those of a line such as `Environment=A=1 "B=2 3"`.
pub fn add_line(line: &str, entry: Autostart, found: &mut Found) {
    for word in words(line) {
        if let Some((name, value)) = word.split_once('=') {
            found.add(Autostart { command: &shown(name, value), ..entry });
        }
    }
}

/// Those of each file that `pattern` fits, with one on a line.
pub fn add_files(pattern: &Path, entry: Autostart, files: &mut Files, found: &mut Found) {
    for path in files.matching(pattern) {
        let source = &path.to_string_lossy();
        let own_name = name_of(&path);
        let name = if entry.name.is_empty() { &own_name } else { entry.name };
        for (variable, value) in variables_in(&files.text(&path).unwrap_or_default(), files) {
            // As a shell writes it, or PAM.
            let variable = variable.trim_start_matches("export ").split_whitespace().next();
            // A line of a key or a certificate may end with `=`.
            let is_name = |it: &&str| it.bytes().all(|it| it.is_ascii_alphanumeric() || it == b'_');
            if let Some(variable) = variable.filter(is_name).filter(|_| has_a_value(&value)) {
                found.add(Autostart { name, source, command: &shown(variable, &value), ..entry });
            }
        }
    }
}

fn has_a_value(text: &str) -> bool {
    !text.trim_matches(['=', '"', '\'']).is_empty()
}

/// What systemd and PAM set for every service, job and session.
pub fn of_the_system(files: &mut Files, found: &mut Found) {
    // `/lib` is mostly a link to `/usr/lib`.
    let is_a_link = files.link_at("/lib".as_ref()).is_some();
    for top in CONFIGURATION.into_iter().filter(|it| !(is_a_link && *it == "/lib")) {
        of_a_manager(&Path::new(top).join("systemd/system.conf"), "root", files, found);
        of_a_manager(&Path::new(top).join("systemd/user.conf"), "", files, found);
        add_files(&Path::new(top).join("environment.d/*.conf"), entry(""), files, found);
    }
    let mut paths =
        BTreeSet::from(["/etc/environment", "/etc/security/pam_env.conf"].map(String::from));
    for service in ["/etc/pam.d", "/usr/lib/pam.d"].map(|it| files.list(it)).concat() {
        let text = files.text(&service).unwrap_or_default().replace("\\\n", " ");
        let rules = text.lines().filter_map(|it| it.split('#').next()?.split_once("pam_env.so"));
        let options =
            rules.flat_map(|it| it.1.split_whitespace()).filter_map(|it| it.split_once('='));
        paths.extend(
            options.filter(|it| ["envfile", "conffile"].contains(&it.0)).map(|it| it.1.into()),
        );
    }
    for path in paths {
        add_files(path.as_ref(), entry(""), files, found);
    }
}

pub fn of_a_user(user: &str, home: &Path, files: &mut Files, found: &mut Found) {
    of_a_manager(&home.join(".config/systemd/user.conf"), user, files, found);
    for pattern in [".config/environment.d/*.conf", ".pam_environment"] {
        add_files(&home.join(pattern), entry(user), files, found);
    }
}

fn of_a_manager(main: &Path, user: &str, files: &mut Files, found: &mut Found) {
    let drop_ins = files.matching(&main.with_extension("conf.d").join("*.conf"));
    for path in [main.to_owned()].into_iter().chain(drop_ins) {
        let (name, source) = (&name_of(&path), &path.to_string_lossy());
        for (key, line) in settings(&files.text(&path).unwrap_or_default()) {
            if MANAGERS_KEYS.contains(&&*key) {
                add_line(&line, Autostart { name, source, ..entry(user) }, found);
            }
        }
    }
}

fn entry(user: &str) -> Autostart<'_> {
    Autostart { kind: "environment", user, enabled: true, ..Autostart::default() }
}
