//! `EPOCH:UPSTREAM-REVISION`, and which of it an advisory's version speaks of.

use std::borrow::Cow;

use super::{Origin, Rules, Scheme, without_epoch};

/// The words with which a version comes before its release, as in `2.0-beta9`.
const PRE_RELEASES: [&str; 11] =
    ["alpha", "beta", "rc", "pre", "preview", "dev", "snapshot", "nightly", "canary", "next", "ea"];
/// What Debian and Ubuntu add to an upstream version that they repack, rebuild or backport.
const PACKAGERS_WORDS: [&str; 11] =
    ["dfsg", "ds", "repack", "nmu", "deb", "bpo", "ubuntu", "linuxmint", "build", "b", "really"];
/// The words that only say that a version is a release, as in `8u392-ga` and `115.6.0esr`.
const RELEASES: [&str; 6] = ["ga", "final", "release", "stable", "esr", "lts"];
/// After a `+`, these start a snapshot that is newer than the release.
const SNAPSHOTS: [&str; 6] = ["git", "svn", "hg", "cvs", "bzr", "r"];
/// A number after a `+` is a snapshot's date if it is this long, and otherwise that of a build.
const DATE_DIGITS: usize = 6;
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
        let is_managed =
            matches!(origin, Origin::Installed(Rules { scheme: Scheme::Dpkg | Scheme::Rpm, .. }));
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
            revision = revision.map(|it| it.strip_suffix(".rpm").unwrap_or(it));
            revision = revision.and_then(bare).or(revision);
        }
        Self { epoch, upstream, revision, whole }
    }

    /// Drops whatever `asked` leaves out.
    pub fn keep_only_what_is_in(&mut self, asked: &mut Self, scheme: Scheme) {
        if asked.epoch.is_none() {
            self.epoch = None;
        }
        // An upstream version may have hyphens of its own, as `2.1.12-stable` and `4.4.3-P2` have.
        // A word there is no revision of a package whose revisions are numbered.
        let is_a_word = matches!(scheme, Scheme::Dpkg | Scheme::Rpm)
            && self.revision.is_some_and(starts_with_digit)
            && asked.revision.is_some_and(|it| !starts_with_digit(it));
        if is_a_word || asked.whole == self.upstream {
            (asked.upstream, asked.revision) = (asked.whole.into(), None);
        }
        match asked.revision {
            Some(revision) if scheme == Scheme::Kernel && !revision.contains('-') => {
                // Ubuntu's package `5.15.0-101.111` runs as `5.15.0-101-generic`, and SUSE's
                // `5.14.21-150500.55.39.1` as `5.14.21-150500.55.39-default`.
                if let Some((number, _flavour)) = self.revision.and_then(|it| it.split_once('-')) {
                    self.revision = Some(number);
                    asked.revision = asked.revision.map(|it| match it.split_once('.') {
                        Some((start, _upload)) if !number.contains('.') => start,
                        _ if it.rsplit_once('.').is_some_and(|it| it.0 == number) => number,
                        _ => it,
                    });
                }
            }
            // Debian rebuilds a package as `+b1`, and advisories name its source.
            Some(revision) if scheme == Scheme::Dpkg => {
                let rebuild =
                    self.revision.and_then(|it| it.strip_prefix(revision)?.strip_prefix("+b"));
                if rebuild.is_some_and(is_number) {
                    self.revision = Some(revision);
                }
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
                if let Some(series) = series(asked.whole).filter(|_| asked.whole != self.upstream) {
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
        if let Some(length) = without_release_word(&self.upstream).map(str::len) {
            self.upstream.to_mut().truncate(length);
        }
        let text = &*self.upstream;
        let length = text.bytes().take_while(|it| it.is_ascii_digit() || *it == b'.').count();
        let (mut numbers, rest) = text.split_at(length);
        if rest.is_empty() && !(is_free && numbers.ends_with('0')) {
            return;
        }
        let word = rest.trim_start_matches(['-', '_', '~']);
        let is_whole_release = has_three_numbers(numbers.trim_end_matches('.'));
        let is_numbered = |letter| word.strip_prefix(letter).is_some_and(starts_with_digit);
        let is_early = match scheme {
            // Python writes `3.12.0b2`, and Maven `5.0.0-M1`.
            Scheme::Plain => is_pre_release(word) || ['a', 'b', 'M'].into_iter().any(is_numbered),
            Scheme::Apk => is_pre_release(word),
            Scheme::Dpkg | Scheme::Rpm if is_whole_release => {
                let is_pythons = !numbers.ends_with('.') && ['a', 'b'].into_iter().any(is_numbered);
                is_pre_release(word) || is_pythons
            }
            _ => is_pre_release(word) && rest.starts_with('-'),
        };
        // ISC's `9.11.5-P4` is packaged as that, or as `9.11.5.P4`.
        let is_patch = is_whole_release && ['p', 'P'].into_iter().any(is_numbered);
        let (joint, rest) = match scheme {
            Scheme::Apk if is_early || is_numbered('p') => ("_", word.replace('.', "").into()),
            _ if is_early => ("~", without_dot_before_number(word).to_ascii_lowercase().into()),
            _ if is_patch => ("p", word[1..].into()),
            _ => ("", Cow::from(rest)),
        };
        if is_early || is_patch {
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

    /// Whether this is a release such as `3.0.0`, of which `other` has the short form `3.0`.
    pub fn is_long_form_of(&self, other: &Self) -> bool {
        self.upstream.strip_suffix(".0") == Some(&other.upstream)
            && has_three_numbers(&self.upstream)
    }
}

/// `5.6.x` as `5.6`, and `5.*.*` as `5`.
pub fn series(text: &str) -> Option<&str> {
    let shorter = |text: &&str| {
        matches!(text.as_bytes(), [.., b'.', b'x' | b'X' | b'*']).then(|| text.len() - 2)
    };
    std::iter::successors(Some(text), |it| Some(&it[..shorter(it)?])).skip(1).last()
}

/// `5.6.1+really5.4.5` is how Debian goes back to 5.4.5.
pub fn really(text: &str) -> Option<&str> {
    let rest = text.rsplit_once("really")?.1.trim_start_matches(['.', '+', '-']);
    starts_with_digit(rest).then_some(rest)
}

/// An upstream version without what its packager or its build added.
fn own_part(upstream: &str, scheme: Scheme) -> &str {
    if matches!(scheme, Scheme::Rpm | Scheme::Apk) {
        return upstream;
    }
    let text = really(upstream).unwrap_or(upstream);
    let is_added = |&at: &usize| match text.as_bytes()[at] {
        b'+' if scheme != Scheme::Dpkg => true,
        b'+' => {
            let (release, added) = (&text[..at], &text[at + 1..]);
            PACKAGERS_WORDS.contains(&first_word(added))
                || !is_snapshot(added) && (has_three_numbers(release) || is_ubuntus_release(added))
        }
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

/// Such a version follows SemVer or PEP 440 more often than a packager's habits, so what comes after
/// the numbers is read as they would.
fn has_three_numbers(text: &str) -> bool {
    text.split('.').count() == 3 && text.split('.').all(is_number)
}

fn is_number(text: &str) -> bool {
    !text.is_empty() && text.bytes().all(|it| it.is_ascii_digit())
}

/// Such as `22.04.1`.
fn is_ubuntus_release(text: &str) -> bool {
    text.get(..2).is_some_and(is_number) && matches!(text.get(2..5), Some(".04" | ".10"))
}

fn without_release_word(text: &str) -> Option<&str> {
    let start = text.trim_end_matches(|it: char| it.is_ascii_alphabetic());
    let is_release = RELEASES.iter().any(|it| it.eq_ignore_ascii_case(&text[start.len()..]));
    is_release.then(|| start.trim_end_matches(['.', '-', '_']))
}

fn is_snapshot(text: &str) -> bool {
    SNAPSHOTS.contains(&first_word(text))
        || text.bytes().take_while(u8::is_ascii_digit).count() >= DATE_DIGITS
}

/// `rc.1` as `rc1`.
fn without_dot_before_number(text: &str) -> String {
    let word = first_word(text);
    let rest = &text[word.len()..];
    [word, rest.strip_prefix('.').filter(|it| starts_with_digit(it)).unwrap_or(rest)].concat()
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
