//! Finds CVEs in text, however rules and advisories spell them.

use std::ops::RangeInclusive;

const YEARS: RangeInclusive<u32> = 1999..=2099;

/// Each CVE that `text` names, as `CVE-2030-1111`: after `CVE` in any case and with any
/// punctuation, and those that carry on such a list, as in `CVE-2030-1111/2222, 2031-3333`.
pub fn cves_in(text: &str) -> Vec<String> {
    find(text, false)
}

/// Like [`cves_in`], for a rule's metadata. If its name has `cve` in it, `2030-1111` is a CVE too.
pub fn cves_in_field(name: &str, value: &str) -> Vec<String> {
    find(value, name.as_bytes().windows(3).any(|it| it.eq_ignore_ascii_case(b"cve")))
}

/// The CVE that is all of `text`.
pub(crate) fn cve(text: &str) -> Option<String> {
    let is_alone = match super::strip_prefix_in_any_case(text, "cve") {
        Some(rest) => rest.chars().all(|it| it.is_ascii_digit() || is_joiner(it)),
        None => text.bytes().all(|it| it.is_ascii_digit() || it == b'-') && !text.starts_with('-'),
    };
    let ends_well = text.ends_with(|it: char| it.is_ascii_digit());
    (is_alone && ends_well && numbers(text).count() <= 2).then(|| find(text, true).pop())?
}

fn find(text: &str, is_field: bool) -> Vec<String> {
    let (mut found, mut last_year) = (Vec::new(), None);
    let mut numbers = numbers(text).peekable();
    while let Some((before, digits)) = numbers.next() {
        let is_labelled = ends_with_label(before);
        let listed_year = last_year.take().filter(|_| is_list_separator(before));
        let is_expected = is_labelled || is_field || listed_year.is_some();
        // Older rules drop the zeros at the start of a number.
        let least_digits = if is_labelled { 3 } else { 4 };
        let follows_year = |(between, number): &(&str, &str)| {
            between.chars().count() <= 3
                && between.chars().all(is_joiner)
                && number.len() >= least_digits
        };
        let (year, number) = if is_expected
            && is_year(digits)
            && let Some((_, number)) = numbers.next_if(follows_year)
        {
            (digits, number)
        } else if is_labelled && digits.len() >= 8 && is_year(&digits[..4]) {
            digits.split_at(4)
        } else if let Some(year) = listed_year.filter(|_| before == "/" && digits.len() >= 4) {
            (year, digits)
        } else {
            continue;
        };
        found.push(format!("CVE-{year}-{:0>4}", number.trim_start_matches('0')));
        last_year = Some(year);
    }
    found
}

/// Each run of digits, after the text that precedes it.
fn numbers(mut text: &str) -> impl Iterator<Item = (&str, &str)> {
    std::iter::from_fn(move || {
        let (before, rest) = text.split_at(text.find(|it: char| it.is_ascii_digit())?);
        let digits;
        (digits, text) = rest.split_at(rest.bytes().take_while(u8::is_ascii_digit).count());
        Some((before, digits))
    })
}

fn is_year(digits: &str) -> bool {
    digits.len() == 4 && digits.parse().is_ok_and(|it| YEARS.contains(&it))
}

/// Word processors turn a hyphen into one of several dashes.
fn is_joiner(letter: char) -> bool {
    matches!(letter, '-' | '_' | '.' | ' ' | ':' | '\u{2010}'..='\u{2015}' | '\u{2212}')
}

/// Until 2005, a CVE under review began with `CAN-`.
fn ends_with_label(text: &str) -> bool {
    let label = text.trim_end_matches(|it| is_joiner(it) || ",=/#".contains(it)).as_bytes();
    label.last_chunk::<3>().is_some_and(|it| it.eq_ignore_ascii_case(b"cve"))
        || text.strip_suffix("CAN-").is_some_and(|it| !it.ends_with(char::is_alphabetic))
}

fn is_list_separator(text: &str) -> bool {
    matches!(text.trim_matches([' ', ',', ';', '/', '&', '+', '|', '_']), "" | "and")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_usual_spelling_gives_the_same_name() {
        for text in [
            "cve-2031-0144",
            "EXPL_Win_CVE_2031_0144_Mar31",
            "ExploitCVE2031_0144",
            "CVE20310144",
            "SMB overflow [CVE\u{2011}2031\u{2013}0144], 2 stages",
            "CVE 2031-144.",
            "reference:cve,2031-0144; sid:2031001; rev:2;",
            "https://nvd.nist.gov/vuln/detail/CVE-2031-0144",
            "(CAN-2031-0144)",
        ] {
            assert_eq!(cves_in(text), ["CVE-2031-0144"], "{text}");
        }
    }

    #[test]
    fn each_of_a_list_is_found() {
        for text in [
            "CVE_2031_4000_CVE_2031_123456",
            "CVE-2031-4000/123456",
            "cve-2031-4000, 2031-123456",
            "CVE-2031-4000 and CVE-2031-123456",
        ] {
            assert_eq!(cves_in(text), ["CVE-2031-4000", "CVE-2031-123456"], "{text}");
        }
    }

    #[test]
    fn other_numbers_are_no_cves() {
        for text in ["SCAN-2031-4000", "ports 2000-3000", "CVE-2031", "CVE-1031-4000", "cve é 7"] {
            assert_eq!(cves_in(text), [""; 0], "{text}");
        }
        assert_eq!(cves_in_field("CVE2", "2031_4000, fixed 2031-01-05"), ["CVE-2031-4000"]);
    }
}
