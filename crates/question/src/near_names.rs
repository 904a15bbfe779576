//! Names from an open set, which the querier cannot refuse. The host that has nearly that name fails.

use crate::error::{Failure, Outcome};
use crate::meter::Meter;
use crate::packed::PackedMap;

const OTHER_NAME_OF_A_SYSTEM: Failure<'static> = Failure::Incomplete(
    b"the question may mean this system, which has another `os.id`; ask with `--by os.id` for the ones in use",
);
const MISSPELT_COLUMN: Failure<'static> = Failure::Incomplete(
    b"an osquery row lacks a column that is tested for, and has one of nearly that name",
);
const COLUMNS_PER_STEP: usize = 4;
const STEPS_TO_READ_A_NAME: usize = 32;

/// The `ID` in os-release, and the letters of what people call that system.
const SYSTEMS: [(&str, &str); 26] = [
    ("debian", "debiangnulinux"),
    ("ubuntu", "ubuntulinux ubuntuserver"),
    ("windows", "microsoftwindowsserver mswindows windowsnt"),
    ("rhel", "redhatenterpriselinuxserver redhatlinux"),
    ("almalinux", "almalinuxos"),
    ("alpine", "alpinelinux"),
    ("amzn", "amazonlinux"),
    ("arch", "archlinux"),
    ("azurelinux", "microsoftazurelinux"),
    ("centos", "centoslinux centosstream"),
    ("cos", "containeroptimizedos"),
    ("fedora", "fedoralinux fedoracoreos"),
    ("flatcar", "flatcarcontainerlinux"),
    ("kali", "kalilinux"),
    ("linuxmint", "linuxmint"),
    ("mariner", "cblmariner"),
    ("ol", "oraclelinuxserver oel"),
    ("opensuse-leap", "opensuseleap"),
    ("opensuse-tumbleweed", "opensusetumbleweed"),
    ("photon", "vmwarephotonos"),
    ("pop", "popos"),
    ("raspbian", "raspberrypios raspios"),
    ("rhcos", "redhatenterpriselinuxcoreos"),
    ("rocky", "rockylinux"),
    ("sled", "suselinuxenterprisedesktop"),
    ("sles", "suselinuxenterpriseserver"),
];

/// Fails if `asked`, which is not this system's `id`, is no other's either, and may mean this one.
pub fn check_system(id: &[u8], asked: &[u8], meter: &Meter) -> Outcome<'static, ()> {
    let names_of = |id: &[u8]| SYSTEMS.iter().find(|it| it.0.as_bytes().eq_ignore_ascii_case(id));
    if names_of(asked).is_some() {
        return Ok(());
    }
    meter.spend(STEPS_TO_READ_A_NAME + id.len() + asked.len())?;
    let letters = |text: &[u8]| {
        let letters = text.iter().filter(|it| it.is_ascii_alphabetic());
        String::from_iter(letters.map(|it| char::from(it.to_ascii_lowercase())))
    };
    let (own, names, asked) = (letters(id), names_of(id).map_or("", |it| it.1), letters(asked));
    let is_a_part = asked.len() > 2 && (names.contains(&asked) || own.contains(&asked));
    let is_a_typo = asked.len() > 3 && is_one_slip_from(own.as_bytes(), asked.as_bytes());
    let is_generic = asked == "linux" && own != "windows";
    if is_a_part || is_a_typo || is_generic { Err(OTHER_NAME_OF_A_SYSTEM) } else { Ok(()) }
}

/// Fails if `asked`, which an osquery row lacks, is nearly one of its columns.
pub fn check_column(row: PackedMap<'_>, asked: &[u8], meter: &Meter) -> Outcome<'static, ()> {
    meter.spend(row.len() * (1 + asked.len() / 16) / COLUMNS_PER_STEP)?;
    let is_near = (0..row.len()).any(|at| is_one_slip_from(row.entry(at).0, asked));
    if is_near { Err(MISSPELT_COLUMN) } else { Ok(()) }
}

/// Whether, case aside, at most one letter is added, dropped, changed or swapped with the next.
fn is_one_slip_from(one: &[u8], other: &[u8]) -> bool {
    let (short, long) = if one.len() <= other.len() { (one, other) } else { (other, one) };
    if long.len() - short.len() > 1 {
        return false;
    }
    let is_alike = |it: &(&u8, &u8)| it.0.eq_ignore_ascii_case(it.1);
    let start = short.iter().zip(long).take_while(is_alike).count();
    let end = short[start..].iter().rev().zip(long.iter().rev()).take_while(is_alike).count();
    match [short, long].map(|it| &it[start..it.len() - end]) {
        [_, [] | [_]] => true,
        [[a, b], long] => long.eq_ignore_ascii_case(&[*b, *a]),
        _ => false,
    }
}
