//! Numbers as people read them.

use num_format::{Locale, ToFormattedString};

pub fn number(value: u64) -> String {
    value.to_formatted_string(&Locale::en)
}

pub fn plural(count: u64, noun: &str) -> String {
    format!("{} {noun}{}", number(count), if count == 1 { "" } else { "s" })
}

/// A count in a table, where there is no room for "at least".
pub fn floor_or_count(count: Option<u64>, is_whole: bool) -> String {
    count.map_or("?".into(), |count| number(count) + if is_whole { "" } else { "+" })
}

/// `words` must begin with an ASCII character.
pub fn upper_first(words: &str) -> String {
    words[..1].to_uppercase() + &words[1..]
}

/// For figures scaled up from a few hundred hosts, whose last digits mean nothing.
pub fn roughly(value: u64) -> String {
    let unit = 10_u64.pow(value.max(1).ilog10().saturating_sub(2));
    number((value + unit / 2) / unit * unit)
}

/// Never rounds some down to none, or most up to all.
pub fn percent(share: f64) -> String {
    match share * 100.0 {
        0.0 => "0%".into(),
        100.0 => "100%".into(),
        ..0.1 => "<0.1%".into(),
        99.9.. => ">99.9%".into(),
        percent => format!("{percent:.1}%"),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn rounding_never_hides_a_few_hosts() {
        let shares = [0.0, 1e-6, 0.125, 0.99999, 1.0].map(percent);
        assert_eq!(shares, ["0%", "<0.1%", "12.5%", ">99.9%", "100%"]);
        assert_eq!(number(4_001_020), "4,001,020");
    }
}
