//! Measuring, retrying and limiting, for queriers and relays alike. It knows nothing of questions.

mod estimate;
mod limit;
mod retry;

pub use self::{estimate::Estimate, limit::Limit, retry::Retry};
