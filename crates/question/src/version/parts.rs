//! `EPOCH:UPSTREAM-REVISION`, and which of it an advisory's version speaks of.

use std::borrow::Cow;

use super::{Origin, Scheme, without_epoch};

/// The words with which a version comes before its release, as in `2.0-beta9`.
const PRE_RELEASES: [&str; 11] =
    ["alpha", "beta", "rc", "pre", "preview", "dev", "snapshot", "nightly", "canary", "next", "ea"];
/// What Debian and Ubuntu add to an upstream version that they repack, rebuild or backport.
const PACKAGERS_WORDS: [&str; 10] =
    ["dfsg", "ds", "repack", "nmu", "deb", "bpo", "ubuntu", "build", "b", "really"];
/// What follows the revision in the name of an rpm, or of its kernel.
const ARCHITECTURES: [&str; 7] =
    [".noarch", ".src", ".x86_64", ".aarch64", ".i686", ".ppc64le", ".s390x"];

pub struct Parts<'a> {
    pub epoch: Option<&'a str>,
    pub upstream: Cow<'a, str>,
    pub revision: Option<&'a str>,
    /// Everything after the epoch.
    whole: &'a str,
}

impl<'a> Parts<'a> {
    pub fn of(text: &'a str, origin: Origin, scheme: Scheme) -> Self {
        let start = without_epoch(text.as_bytes()).map_or(0, |rest| text.len() - rest.len());
        let (epoch, whole) = (text[..start].strip_suffix(':'), &text[start..]);
        let is_managed = matches!(origin, Origin::Installed(Scheme::Dpkg | Scheme::Rpm));
        let mut hyphens = memchr::memchr_iter(b'-', whole.as_bytes());
        let is_revision = |at: &usize| is_managed || !is_pre_release(&whole[at + 1..]);
        let hyphen = match scheme {
            Scheme::Kernel => hyphens.find(is_revision),
            _ => hyphens.next_back().filter(is_revision),
        };
        let upstream = whole[..hyphen.unwrap_or(whole.len())].into();
        let mut revision = hyphen.map(|at| &whole[at + 1..]);
        if matches!(scheme, Scheme::Rpm | Scheme::Kernel) && !is_managed {
            let bare = |it: &'a str| ARCHITECTURES.iter().find_map(|end| it.strip_suffix(end));
            revision = revision.and_then(bare).or(revision);
        }
        Self { epoch, upstream, revision, whole }
    }

    /// Drops whatever `asked` leaves out.
    pub fn keep_only_what_is_in(&mut self, asked: &mut Self, scheme: Scheme) {
        if asked.epoch.is_none() {
            self.epoch = None;
        }
        // An upstream version may have hyphens of its own, as `2.1.12-stable` has.
        if asked.whole == self.upstream {
            (asked.upstream, asked.revision) = (asked.whole.into(), None);
        }
        match asked.revision {
            Some(asked) if scheme == Scheme::Kernel && !asked.contains('-') => {
                self.revision = self.revision.and_then(|it| it.split('-').next());
            }
            Some(_) => {}
            None => {
                self.revision = None;
                if own_part(&asked.upstream, scheme) == asked.upstream {
                    self.upstream = match &self.upstream {
                        Cow::Borrowed(text) => own_part(text, scheme).into(),
                        Cow::Owned(text) => own_part(text, scheme).to_owned().into(),
                    };
                }
                let series = [".x", ".X", ".*"].iter().find_map(|it| asked.whole.strip_suffix(it));
                if let Some(series) = series.filter(|_| asked.whole != self.upstream) {
                    let mut ends = self.upstream.match_indices(|it: char| !it.is_ascii_digit());
                    let end = ends.nth(series.matches('.').count()).map(|it| it.0);
                    self.upstream.to_mut().truncate(end.unwrap_or(usize::MAX));
                    asked.upstream = series.into();
                }
            }
        }
    }

    /// Rewrites the upstream version from its authors' spelling into one that `scheme` orders as
    /// they mean it.
    pub fn spell_as_upstream(&mut self, scheme: Scheme) {
        let is_free = matches!(scheme, Scheme::Plain | Scheme::Kernel);
        let text = &*self.upstream;
        let length = text.bytes().take_while(|it| it.is_ascii_digit() || *it == b'.').count();
        let (mut numbers, rest) = text.split_at(length);
        if rest.is_empty() && !(is_free && numbers.ends_with('0')) {
            return;
        }
        let word = rest.trim_start_matches(['-', '_', '~']);
        let is_numbered = |letter| word.strip_prefix(letter).is_some_and(starts_with_digit);
        let is_early = match scheme {
            // Python writes `3.12.0b2`, and Maven `5.0.0-M1`.
            Scheme::Plain => is_pre_release(word) || ['a', 'b', 'M'].into_iter().any(is_numbered),
            Scheme::Apk => is_pre_release(word),
            _ => is_pre_release(word) && rest.starts_with('-'),
        };
        let (joint, rest) = match scheme {
            Scheme::Apk if is_early || is_numbered('p') => ("_", word.replace('.', "").into()),
            _ if is_early => ("~", word.to_ascii_lowercase().into()),
            _ => ("", Cow::from(rest)),
        };
        if is_early {
            numbers = numbers.trim_end_matches('.');
        }
        while let Some((shorter, last)) = numbers.rsplit_once('.')
            && is_free
            && !last.is_empty()
            && last.bytes().all(|it| it == b'0')
        {
            numbers = shorter;
        }
        self.upstream = [numbers, joint, &rest].concat().into();
    }
}

/// An upstream version without what its packager or its build added.
fn own_part(upstream: &str, scheme: Scheme) -> &str {
    if matches!(scheme, Scheme::Rpm | Scheme::Apk) {
        return upstream;
    }
    // `5.6.1+really5.4.5` is how Debian goes back to 5.4.5.
    let really = upstream.rsplit_once("really").map(|it| it.1.trim_start_matches(['.', '+', '-']));
    let text = really.filter(|it| starts_with_digit(it)).unwrap_or(upstream);
    let is_added = |&at: &usize| match text.as_bytes()[at] {
        b'+' if scheme != Scheme::Dpkg => true,
        b'+' => PACKAGERS_WORDS.contains(&first_word(&text[at + 1..])),
        // After these, `b2` is a beta or a part of the version.
        b'~' | b'.' | b'-' => {
            let word = first_word(&text[at + 1..]);
            word != "b" && PACKAGERS_WORDS.contains(&word)
        }
        b'u' | b'b' | b'd' => {
            ["ubuntu", "build", "dfsg"].iter().any(|it| text[at..].starts_with(it))
        }
        _ => false,
    };
    &text[..(1..text.len()).find(is_added).unwrap_or(text.len())]
}

fn is_pre_release(text: &str) -> bool {
    let word = first_word(text);
    let is_milestone = word == "M" && starts_with_digit(&text[1..]);
    is_milestone || PRE_RELEASES.iter().any(|it| it.eq_ignore_ascii_case(word))
}

fn first_word(text: &str) -> &str {
    &text[..text.bytes().take_while(u8::is_ascii_alphabetic).count()]
}

fn starts_with_digit(text: &str) -> bool {
    text.starts_with(|it: char| it.is_ascii_digit())
}
