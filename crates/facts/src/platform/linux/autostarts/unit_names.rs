//! Which units are enabled, and the names under which files apply to them. See systemd.unit(5).

use std::collections::{BTreeSet, HashMap};

use glob::Pattern;

use super::syntax::filled_in;
use super::unit_files::Units;

/// The settings with which one unit starts another.
pub const STARTS: [&str; 10] = [
    "Wants",
    "Requires",
    "BindsTo",
    "Upholds",
    "OnFailure",
    "OnSuccess",
    "Unit",
    "Service",
    "Sockets",
    "Slice",
];
/// What systemd starts unasked.
const ALWAYS: [&str; 7] = [
    "default.target",
    "-.slice",
    "system.slice",
    "user.slice",
    "user-0.slice",
    "-.mount",
    "init.scope",
];
/// With more names than this that have wildcards, any unit may be started.
const MAX_PATTERNS: usize = 256;
const TRIGGERS: [&str; 3] = ["timer", "socket", "path"];

/// `getty@tty1.service` as `getty@.service`.
pub fn template(name: &str) -> String {
    match (name.split_once('@'), name.rsplit_once('.')) {
        (Some((stem, _)), Some((_, ending))) => format!("{stem}@.{ending}"),
        _ => name.into(),
    }
}

/// Its own, its template's, those of its prefixes, and its type.
pub fn names_for(unit: &str) -> Vec<String> {
    let (stem, ending) = unit.rsplit_once('.').unwrap_or(("", unit));
    let (stem, is_an_instance) = stem.split_once('@').map_or((stem, false), |it| (it.0, true));
    let mut names = vec![unit.into(), template(unit)];
    for prefix in stem.match_indices('-').map(|(at, _)| &stem[..=at]) {
        names.extend(is_an_instance.then(|| format!("{prefix}@.{ending}")));
        names.push(format!("{prefix}.{ending}"));
    }
    names.push(ending.into());
    names
}

/// The [`names_for`] every unit that is linked to be started, and for all that those start.
pub fn enabled<'a>(groups: impl IntoIterator<Item = &'a Units>) -> BTreeSet<String> {
    let (mut units, mut starts) = (ALWAYS.map(String::from).to_vec(), HashMap::<_, Vec<_>>::new());
    let (mut unmatched, mut patterns) = (BTreeSet::new(), BTreeSet::new());
    for Units { files, wanted, aliases } in groups {
        units.extend(wanted.iter().cloned());
        for (name, other) in aliases.iter().flat_map(|(alias, real)| [(alias, real), (real, alias)])
        {
            starts.entry(name.clone()).or_default().push(other.clone());
        }
        for file in files {
            let others = file.values(|it| STARTS.contains(&it)).flat_map(str::split_whitespace);
            let others = others.map(|it| template(&filled_in(it, &file.unit)));
            starts.entry(template(&file.unit)).or_default().extend(others);
            unmatched.insert(template(&file.unit));
        }
    }
    let mut names = BTreeSet::new();
    while let Some(unit) = units.pop() {
        if unit.contains('*') {
            let pattern = Pattern::new(&unit).ok();
            if patterns.insert(unit) {
                let pattern = pattern.filter(|_| patterns.len() <= MAX_PATTERNS);
                units.extend(
                    unmatched
                        .extract_if(.., |name| pattern.as_ref().is_none_or(|it| it.matches(name))),
                );
            }
            continue;
        }
        units.extend(unit.strip_suffix(".automount").map(|it| format!("{it}.mount")));
        if let Some((stem, _)) = unit.rsplit_once('.').filter(|it| TRIGGERS.contains(&it.1)) {
            units.push(format!("{stem}.service"));
            // A socket may start an instance for each connection.
            units.extend(unit.ends_with(".socket").then(|| template(&format!("{stem}@.service"))));
        }
        for name in names_for(&unit) {
            units.extend(starts.remove(&name).into_iter().flatten());
            names.insert(name);
        }
    }
    names
}
