use super::link::{LOSS, Link, Links};

/// Just over the longest round trip, which is kinder than any real timer could be.
const RETRY_MS: f64 = 65.0;
const MAX_TRIES: u32 = 12;
const ACK_BYTES: usize = 24;

/// An erasure-coded wave is split into this many pieces, and any this many coded pieces rebuild it.
const PIECES: usize = 2;

#[derive(Clone, Copy, PartialEq)]
pub enum Scheme {
    /// What the first release did, with six to an agent over its three paths and no gap between copies.
    Copies { to_agent: usize, gap_ms: f64 },
    /// Each hop sends one datagram, and again until it is acknowledged.
    Acks { paths_to_agent: usize },
    /// Pieces of a wave from all paths are pooled, and reports that leave together are coded
    /// together. The code is optimal, so counting the pieces that arrive tells if it decodes.
    ReedSolomon,
}

impl Scheme {
    pub(super) fn copies_to_agent(self, path: usize) -> usize {
        match self {
            Self::Copies { to_agent, .. } => (to_agent + path) / 3,
            Self::Acks { paths_to_agent } => usize::from(path < paths_to_agent),
            Self::ReedSolomon => 2,
        }
    }

    /// When each piece or copy that gets through arrives.
    pub(super) fn send_wave(
        self,
        links: &mut Links,
        link: Link,
        at: f64,
        copies: usize,
        bytes: usize,
    ) -> Vec<f64> {
        let arrivals = match self {
            _ if copies == 0 => Vec::new(),
            Self::Copies { gap_ms: 0.0, .. } => links.send(link, at, copies, bytes),
            Self::Copies { gap_ms, .. } => (0..copies)
                .flat_map(|n| links.send(link, at + gap_ms * n as f64, 1, bytes))
                .collect(),
            Self::Acks { .. } => vec![until_acknowledged(links, link, at, bytes)],
            Self::ReedSolomon => links.send(link, at, copies + PIECES - 1, bytes.div_ceil(PIECES)),
        };
        arrivals.into_iter().flatten().collect()
    }

    pub(super) fn has_wave_at(self, arrivals: Vec<f64>) -> Option<f64> {
        nth_arrival(arrivals, if self == Self::ReedSolomon { PIECES } else { 1 })
    }

    /// When each of some datagrams that are ready together has arrived.
    pub(super) fn send_up(
        self,
        links: &mut Links,
        link: Link,
        at: f64,
        copies: usize,
        sizes: &[usize],
    ) -> Vec<Option<f64>> {
        if self == Self::ReedSolomon {
            let (needed, bytes) = (sizes.len(), sizes.iter().sum::<usize>() / sizes.len());
            let arrivals = links.send(link, at, pieces_as_safe_as(copies, needed), bytes);
            return vec![nth_arrival(arrivals.into_iter().flatten().collect(), needed); needed];
        }
        let one = |&bytes| nth_arrival(self.send_wave(links, link, at, copies, bytes), 1);
        sizes.iter().map(one).collect()
    }
}

fn until_acknowledged(links: &mut Links, (from, to): Link, at: f64, bytes: usize) -> Option<f64> {
    let mut first = None;
    for sent_at in (0..MAX_TRIES).map(|n| at + RETRY_MS * f64::from(n)) {
        let Some(arrived) = links.send((from, to), sent_at, 1, bytes)[0] else { continue };
        first.get_or_insert(arrived);
        if links.send((to, from), arrived, 1, ACK_BYTES)[0].is_some() {
            break;
        }
    }
    first
}

fn nth_arrival(mut arrivals: Vec<f64>, n: usize) -> Option<f64> {
    arrivals.sort_by(f64::total_cmp);
    arrivals.get(n - 1).copied()
}

/// The fewest pieces to send so that `needed` of them arrive with the same probability as at least
/// one of `copies` copies.
fn pieces_as_safe_as(copies: usize, needed: usize) -> usize {
    // `arrived[n]` is the chance that just `n` of the pieces so far arrive.
    let mut arrived = vec![0.0; needed];
    arrived[0] = 1.0;
    let mut pieces = 0;
    while arrived.iter().sum::<f64>() > 1.001 * LOSS.powi(copies as i32) {
        for n in (0..needed).rev() {
            let one_fewer = n.checked_sub(1).map_or(0.0, |n| arrived[n]);
            arrived[n] = arrived[n] * LOSS + one_fewer * (1.0 - LOSS);
        }
        pieces += 1;
    }
    pieces
}
