//! Verifies the witnesses that hosts send with no relay. A wide sweep under load gets thousands.

use std::{mem, sync::Arc};

use rand::{SeedableRng, rngs::StdRng};
use tallyproof_registry::Registry;
use tallyproof_sketch::{Checked, Witness};

use super::OpenQuery;
use crate::{
    Time,
    querier::{
        Cores,
        cores::{Pending, Urgency},
    },
};

/// A false signature has all of its batch verified again, one by one.
const BATCH: usize = 16;

/// A witness, with when it came and the position of its query.
type Came<W> = (Time, usize, W);

#[derive(Default)]
pub struct DirectWitnesses {
    unchecked: Vec<Came<Witness>>,
    verifying: Vec<Pending<Vec<Came<Checked>>>>,
}

impl DirectWitnesses {
    pub fn push(&mut self, now: Time, query: usize, witness: Witness) {
        self.unchecked.push((now, query, witness));
    }

    /// The valid ones. What other threads have yet to verify is left for the next call.
    pub fn check(
        &mut self,
        queries: &mut [OpenQuery],
        registry: &Arc<Registry>,
        cores: &Cores,
    ) -> Vec<Came<Checked>> {
        let unchecked = mem::take(&mut self.unchecked);
        // An answer may be waiting for the last few, which are not worth a tick.
        let cores = if unchecked.len() > BATCH { cores } else { &Cores::default() };
        for batch in unchecked.chunks(BATCH) {
            let claim = |&(at, query, it): &Came<Witness>| {
                Some(((at, query), (it, queries[query].digest, registry.agent_key(it.agent)?)))
            };
            let (origins, claims): (Vec<_>, Vec<_>) = batch.iter().filter_map(claim).unzip();
            let mut rng = StdRng::from_rng(&mut queries[0].rng);
            // Their hosts are those that answers wait for, so they do not queue behind the reports.
            self.verifying.push(cores.start(Urgency::First, move || {
                let checked = origins.into_iter().zip(Witness::check_each(&claims, &mut rng));
                checked.filter_map(|((at, query), it)| Some((at, query, it?))).collect()
            }));
        }
        let mut valid = Vec::new();
        self.verifying.retain(|job| job.take().map(|it| valid.extend(it)).is_none());
        valid
    }
}
