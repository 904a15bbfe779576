//! A running kernel, whose name may show neither its upstream release nor its package's revision.

use std::cmp::Ordering;

use super::numbers::numbers;
use super::without_epoch;
use crate::error::{Failure, Outcome};

const PATCHES: u16 = 1000;
const UNKNOWN_REVISION: Failure<'static> = Failure::Incomplete(
    b"only the revision of its kernel's package could decide; see `kernel_revision`",
);

/// What the name leaves out, in the bits that a mark has room for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Build(pub(super) u16);

impl Build {
    /// From the facts `kernel_upstream` and `kernel_revision`.
    pub fn of(upstream: &str, revision: &str) -> Option<Self> {
        let [_, _, patch @ 1..1000] = numbers(upstream, ".").0[..] else { return None };
        let revision = match numbers(revision, "") {
            (all, rest) if let [number @ 1..32] = all[..] => {
                2 * number as u16 + u16::from(!rest.is_empty())
            }
            _ => 0,
        };
        Some(Self(patch as u16 + PATCHES * revision))
    }

    /// How the kernel orders against an upstream release, or Debian's package of one. `None` leaves
    /// it to the kernel's name.
    pub fn order(self, name: &str, asked: &str) -> Option<Outcome<'static, Ordering>> {
        let asked =
            without_epoch(asked.as_bytes()).map_or(asked, |it| &asked[asked.len() - it.len()..]);
        let ((ours, flavour), (theirs, rest)) = (numbers(name, "."), numbers(asked, "."));
        // `6.1.0` is also how the distribution itself names the whole series.
        let (&[major, minor, shown], [_, _, (1..)]) = (&ours[..], &theirs[..]) else { return None };
        let order = [major, minor, (self.0 % PATCHES).into()][..].cmp(&theirs);
        let hides_revision = shown == 0
            || revision(flavour).is_none() && (self.0 > PATCHES || flavour.starts_with('+'));
        match revision(rest) {
            Some(theirs) if order.is_eq() && hides_revision => Some(self.by_revision(theirs)),
            _ => (shown == 0 && (rest.is_empty() || order.is_ne())).then_some(Ok(order)),
        }
    }

    fn by_revision(self, (theirs, rest): (u64, &str)) -> Outcome<'static, Ordering> {
        let (ours, has_more) = (u64::from(self.0 / PATCHES / 2), self.0 / PATCHES % 2 == 1);
        match rest.as_bytes() {
            _ if ours == 0 || ours == theirs && has_more => Err(UNKNOWN_REVISION),
            [] => Ok(ours.cmp(&theirs)),
            [b'~', ..] => Ok(ours.cmp(&theirs).then(Ordering::Greater)),
            _ => Ok(ours.cmp(&theirs).then(Ordering::Less)),
        }
    }
}

/// The number after a hyphen, and what follows it.
fn revision(text: &str) -> Option<(u64, &str)> {
    let (all, rest) = numbers(text.strip_prefix('-')?, "");
    Some((*all.first()?, rest))
}
