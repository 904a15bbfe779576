mod running;
mod simulated;

use std::{sync::Arc, time::Duration};

use anyhow::Result;
use tallyproof_registry::Registry;
use tallyproof_sketch::Answer;

pub use self::{running::Running, simulated::Simulated};
use crate::{Fault, simulator::Lots};

/// A fleet to attack, whose hosts each have a `lot`.
pub trait Rig {
    fn registry(&self) -> Arc<Registry>;

    fn lot_of(&self, host: &str) -> Option<u32>;

    fn fault(&mut self, fault: Fault) -> Result<()>;

    /// Spreads the questions over the queriers. A refusal, or no reply, is `None`.
    fn ask_all(&mut self, questions: &[Lots], analysts: usize) -> Vec<Option<Answer>>;

    fn unheard_stores(&mut self) -> Result<Vec<String>>;

    /// Returns the time since the rig started.
    fn wait(&mut self, span: Duration) -> Duration;
}

/// A trial can take minutes, so it shows how far it has got.
fn show_progress(asked: usize, of: usize) {
    if asked > 0 && asked.is_multiple_of(25) {
        eprintln!("  {asked} of {of} asked");
    }
}
