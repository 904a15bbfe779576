//! Looks a host's value up in a list, at a cost that hardly grows with the list.

use super::kind::{address_key, domain_key, hash_key, in_common};
use super::table::Key;
use super::{List, ListKind, host_in};
use crate::Ecosystem;
use crate::error::{Failure, Outcome};
use crate::kind::Kind;
use crate::marks::Mark;
use crate::meter::Meter;
use crate::operators;
use crate::spelled::Spelled;
use crate::spelling::{self, Addresses, domain_in_ascii, refang};
use crate::texts::library_names::LibraryName;
use crate::texts::{self, SCANNED_BYTES_PER_STEP};
use crate::value::Value;
use crate::version;

/// What a search of the largest list takes.
pub(super) const SEARCH_STEPS: usize = 50;
/// Working out what an unusual spelling stands for takes these, and a step for each byte.
const READING_STEPS: usize = 40;
/// For each byte of a name in another alphabet.
const ALPHABET_STEPS: usize = 8;

impl List<'_> {
    /// The key of an entry that is `value`, or holds it.
    pub(crate) fn find(&self, value: Value<'_>, meter: &Meter) -> Outcome<'static, Option<Key>> {
        let text = match value {
            Value::Map(_) if self.kind == ListKind::Packages => {
                return self.find_package(value, meter);
            }
            Value::Int(it) if self.kind == ListKind::Text => {
                return self.find(Value::Text(it.to_string().as_bytes()), meter);
            }
            Value::Version(text, _) => text.as_bytes(),
            _ => value.text().ok_or(Failure::WrongType("in", value.kind(), Some(Kind::List)))?,
        };
        meter.spend_on_list(text.len() / SCANNED_BYTES_PER_STEP)?;
        let text = str::from_utf8(text).unwrap_or_default();
        match self.kind {
            ListKind::Addresses => self.holder(address_in(text, meter)?, meter),
            ListKind::Domains => self.find_domain(text, meter),
            ListKind::Hashes => {
                pay_for_reading(text, meter)?;
                self.holder(hash_key(text), meter)
            }
            ListKind::Text => self.find_text(value, text, meter),
            ListKind::Packages => self.find_name(text, LibraryName::of(value), meter),
        }
    }

    /// The entries of a list of texts that go on from `name` with a colon, a dot, or a hyphen and a digit.
    pub(crate) fn continuing(&self, name: &str, meter: &Meter) -> Outcome<'static, Vec<String>> {
        meter.spend_on_list(SEARCH_STEPS + name.len())?;
        let (start, mut found) = (name.to_lowercase(), Vec::new());
        for key in self.searched.starting_with(start.as_bytes()) {
            meter.spend_on_list(1)?;
            if let [b':' | b'.', ..] | [b'-', b'0'..=b'9', ..] = key[start.len()..] {
                meter.spend_on_list(READING_STEPS)?;
                found.push(self.entry(&key));
            }
        }
        Ok(found)
    }

    pub(crate) fn entry(&self, key: &[u8]) -> String {
        self.kind.entry(key)
    }

    fn holder(&self, probe: Option<Key>, meter: &Meter) -> Outcome<'static, Option<Key>> {
        meter.spend_on_list(SEARCH_STEPS)?;
        let Some(mut probe) = probe else { return Ok(None) };
        let length = probe.len();
        if self.kind == ListKind::Addresses {
            // A range that starts at this address sorts after it.
            probe.resize(2 * length, u8::MAX);
        }
        Ok(self.searched.floor(&probe).filter(|key| self.kind.covers(key, &probe[..length])))
    }

    fn find_domain(&self, text: &str, meter: &Meter) -> Outcome<'static, Option<Key>> {
        // This comes first, since a subdomain that smuggles data out may have any bytes.
        let found =
            self.holder((!text.contains("://")).then(|| domain_key(text.as_bytes())), meter)?;
        if found.is_some()
            || text.bytes().all(|it| it.is_ascii_alphanumeric() || b".-_".contains(&it))
        {
            return Ok(found);
        }
        pay_for_reading(text, meter)?;
        let plain = refang(text.trim());
        // Label by label, so that one which cannot be encoded spoils no other.
        let labels = host_in(&plain).split(['.', '。', '．', '｡']).map(domain_in_ascii);
        self.holder(Some(domain_key(Vec::from_iter(labels).join(".").as_bytes())), meter)
    }

    /// Finds what `value in ["a", "b"]` would, by comparing only the entries that may be equal.
    fn find_text(
        &self,
        value: Value<'_>,
        text: &str,
        meter: &Meter,
    ) -> Outcome<'static, Option<Key>> {
        pay_for_reading(text, meter)?;
        let mut outcome = Ok(None);
        for start in starts_of_keys(value, text) {
            meter.spend_on_list(SEARCH_STEPS)?;
            for key in self.searched.starting_with(start.as_bytes()) {
                let entry = self.entry(&key);
                pay_for_reading(&entry, meter)?;
                match operators::equal(value, Value::Spelled(&Spelled::new(&entry)), meter) {
                    Ok(true) => return Ok(Some(key)),
                    Err(Failure::OverBudget) => return Err(Failure::OverBudget),
                    Err(_) => outcome = Err(version::UNREADABLE),
                    Ok(false) => {}
                }
            }
        }
        outcome
    }
}

fn starts_of_keys(value: Value<'_>, text: &str) -> Vec<String> {
    let whole = |text: &str| in_common(text) + "\0";
    let mut starts = vec![whole(text)];
    match value {
        // Versions that are equal need have no letter in common.
        Value::Version(..) | Value::Marked(_, Mark::Version(_)) => starts.push(String::new()),
        Value::Marked(_, Mark::LongName | Mark::CutName | Mark::MaybeCutName) => {
            let cut = String::from_utf8_lossy(texts::cut(text.as_bytes()));
            starts.push(cut.trim().trim_end_matches('.').to_lowercase());
        }
        Value::Marked(_, Mark::Library(Ecosystem::Maven)) => {
            // An artifact alone may be listed under any group.
            starts.push(text.split_once(':').map_or(String::new(), |it| whole(it.1)));
        }
        Value::Marked(_, Mark::Library(Ecosystem::Go)) => {
            let folders = LibraryName::of(value).into_iter().flat_map(LibraryName::folders);
            starts.extend(folders.map(|it| format!("{}/", it.to_lowercase())));
        }
        Value::Marked(_, Mark::Library(Ecosystem::PyPI)) => {
            starts.extend(text.split_once(['-', '_', '.']).map(|it| it.0.to_lowercase()));
        }
        Value::Marked(_, Mark::Domain) => {
            starts.extend(spelling::domain_in_own_alphabet(text).map(|it| whole(&it)))
        }
        Value::Marked(_, Mark::Program) => {
            starts.extend(text.rsplit_once('.').map(|it| whole(it.0)))
        }
        _ => {}
    }
    // An interface's address has a mask.
    starts.extend(
        text.split_once('/').filter(|it| Addresses::parse(it.0).is_some()).map(|it| whole(it.0)),
    );
    if !text.is_ascii() {
        starts.push(whole(&domain_in_ascii(text)));
    }
    starts
}

fn address_in(text: &str, meter: &Meter) -> Outcome<'static, Option<Key>> {
    if let Ok(address) = text.parse::<std::net::IpAddr>() {
        return Ok(Some(address_key(address.to_canonical())));
    }
    pay_for_reading(text, meter)?;
    Ok(Addresses::parse(host_in(&refang(text.trim()))).map(|it| address_key(it.first)))
}

fn pay_for_reading(text: &str, meter: &Meter) -> Outcome<'static, ()> {
    let is_name = text.len() <= spelling::MAX_BYTES;
    meter.spend_on_list(
        READING_STEPS + text.len() * if is_name && !text.is_ascii() { ALPHABET_STEPS } else { 1 },
    )
}
