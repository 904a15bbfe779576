//! The syntax of systemd's files. See systemd.syntax(7).

use std::path::{Path, PathBuf};
use std::str::Chars;

/// Each key and value. A final backslash continues a line, even past comments.
pub fn settings(text: &str) -> Vec<(String, String)> {
    let (mut settings, mut whole) = (Vec::new(), String::new());
    let lines = text.trim_start_matches('\u{feff}').lines().flat_map(|it| it.split(['\r', '\0']));
    for line in lines.filter(|it| !it.trim_start().starts_with(['#', ';'])).chain([""]) {
        if line.bytes().rev().take_while(|it| *it == b'\\').count() % 2 == 1 {
            whole.extend([line[..line.len() - 1].trim(), " "]);
        } else if let Some((key, value)) =
            (std::mem::take(&mut whole) + line.trim()).split_once('=')
        {
            settings.push((key.trim().into(), value.trim().into()));
        }
    }
    settings
}

/// The words of a setting, without their quotes, and with the escapes for bytes undone.
pub fn words(line: &str) -> Vec<String> {
    let (mut words, mut quote, mut rest) = (vec![String::new()], None, line.chars());
    while let Some(next) = rest.next() {
        let letter = match next {
            '\\' => escaped(&mut rest),
            '"' | '\'' if quote.is_none_or(|it| it == next) => {
                quote = quote.xor(Some(next));
                None
            }
            ' ' | '\t' if quote.is_none() => {
                words.push(String::new());
                None
            }
            _ => Some(next),
        };
        words.last_mut().into_iter().for_each(|word| word.extend(letter));
    }
    words
}

fn escaped(rest: &mut Chars) -> Option<char> {
    let (skipped, digits, base) = match rest.clone().next()? {
        'x' => (1, 2, 16),
        'u' => (1, 4, 16),
        'U' => (1, 8, 16),
        '0'..='3' => (0, 3, 8),
        's' | 't' | 'n' => return rest.next().map(|_| ' '),
        _ => return rest.next(),
    };
    let digits = String::from_iter(rest.skip(skipped).take(digits));
    char::from_u32(u32::from_str_radix(&digits, base).ok()?)
}

/// Patterns for all that the path may stand for. See "Specifiers" in systemd.unit(5).
pub fn patterns_for(path: &str, unit: &str, homes: &[&Path]) -> Vec<PathBuf> {
    let (start, rest) =
        path.split_at_checked(2).filter(|it| it.0.starts_with('%')).unwrap_or(("", path));
    let (in_a_home, of_the_system) = match start {
        "%h" => ("", "/root"),
        "%E" => ("/.config", "/etc"),
        "%S" => ("/.local/state", "/var/lib"),
        "%C" => ("/.cache", "/var/cache"),
        "%L" => ("/.local/state/log", "/var/log"),
        "%D" => ("/.local/share", "/usr/share"),
        "%t" => {
            return ["/run", "/run/user/*"]
                .map(|it| format!("{it}{}", filled_in(rest, unit)).into())
                .into();
        }
        "%T" => return vec![format!("/tmp{}", filled_in(rest, unit)).into()],
        "%V" => return vec![format!("/var/tmp{}", filled_in(rest, unit)).into()],
        _ => return vec![filled_in(path, unit).into()],
    };
    let starts = homes.iter().map(|it| format!("{}{in_a_home}", it.display()));
    let starts = starts.chain(homes.is_empty().then(|| of_the_system.into()));
    starts.map(|it| (it + &filled_in(rest, unit)).into()).collect()
}

/// With `*` for each specifier that the name of the `unit` does not settle.
pub fn filled_in(path: &str, unit: &str) -> String {
    let stem = unit.rsplit_once('.').map_or("*", |it| it.0);
    let prefix = stem.split('@').next().filter(|it| !it.ends_with('-')).unwrap_or("*");
    let mut parts = path.split('%');
    let start = parts.next().unwrap_or_default().to_owned();
    parts.filter_map(|it| it.split_at_checked(1)).fold(start, |path, (letter, rest)| {
        let is_own = letter == "p" || (letter == "N" && prefix == stem);
        format!("{path}{}{rest}", if is_own { prefix } else { "*" }).replace("**", "*")
    })
}
