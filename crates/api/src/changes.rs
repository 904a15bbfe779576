//! Which requests are changes, whose attempts carry one ID so that each is made at most once.

use percent_encoding::percent_decode_str;

/// Carries the ID, which a GET of [`CHANGE_ID_PATH`] gives.
pub const CHANGE_HEADER: &str = "tallyproof-change";
pub const CHANGE_ID_PATH: &str = "/v1/change-id";

#[derive(serde::Serialize, serde::Deserialize, utoipa::ToSchema)]
pub struct NewChangeId {
    pub id: String,
}

/// A request that changes something.
#[derive(Clone, Debug, PartialEq)]
pub struct Changing {
    /// Two changes that could undo each other have the same subject. `None` if none can undo this,
    /// or if only the body names its subjects.
    pub subject: Option<String>,
    pub repeat: Repeat,
}

/// What is done with a repeat of a change that has been saved.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Repeat {
    /// It gets the reply that was saved with the change.
    Replayed,
    /// The reply depends on what follows the change, so the handler runs again to find that out.
    Resumed,
}

/// `None` for a read, a question, a request to a host or a webhook, signing on or out, and what
/// agents and relays sign. Those can be repeated as they are.
pub fn changing(method: &str, path: &str) -> Option<Changing> {
    use Repeat::{Replayed, Resumed};
    let path = path.split('?').next()?.strip_prefix("/v1/")?;
    let steps =
        Vec::from_iter(path.split('/').map(|it| percent_decode_str(it).decode_utf8_lossy()));
    let steps = Vec::from_iter(steps.iter().map(|it| &**it));
    let person;
    let (name, repeat) = match (method, &steps[..]) {
        ("POST", ["tokens" | "outages" | "readmissions"]) => {
            return Some(Changing { subject: None, repeat: Replayed });
        }
        ("DELETE", ["hosts" | "relays", _]) => {
            return Some(Changing { subject: None, repeat: Resumed });
        }
        ("PUT" | "DELETE", ["lists", name] | ["lists", name, "family"]) => (*name, Replayed),
        ("PUT", ["monitors", name] | ["stores" | "queriers" | "relays", name, _])
        | ("DELETE", ["tokens", name])
        | ("POST", ["monitors", name, "excuse"]) => (*name, Resumed),
        ("PUT" | "DELETE", ["indicators" | "questions" | "holidays" | "sensitive-facts", name])
        | ("DELETE", ["monitors" | "clones" | "quarantine", name])
        | ("PUT" | "DELETE", ["hunts", name])
        | ("POST", ["hunts", name, "excuse"])
        | ("POST", ["tokens", name, "rotate"]) => (*name, Replayed),
        ("DELETE", ["sessions", name]) => {
            person = name.strip_prefix(crate::token::PERSON).unwrap_or(name).to_lowercase();
            (&*person, Resumed)
        }
        ("PUT", ["settings"]) | ("DELETE", ["restore"]) => ("", Resumed),
        ("PUT", ["store-list"])
        | ("DELETE", ["quarantine"])
        | ("POST", ["expiries"] | ["keys", "rotations"]) => ("", Replayed),
        _ => return None,
    };
    Some(Changing { subject: Some(subject(steps[0], name)), repeat })
}

/// `kind` is the first step of the route.
pub fn subject(kind: &str, name: &str) -> String {
    format!("{kind}/{name}")
}
