//! Why a request was not carried out. It is the JSON body of every error that the API returns.

use serde::Serialize;
use tallyproof_api::refusal::RefusalCode;
use tallyproof_ledger::Unavailable;
use tallyproof_question::QuestionError;
use utoipa::ToSchema;

/// The kind of a refusal. Its number is the status that the API replies with.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Ground {
    Invalid = 400,
    Unauthorized = 401,
    Forbidden = 403,
    NotFound = 404,
    WrongMethod = 405,
    Conflict = 409,
    /// It was kept once, and is no longer.
    Gone = 410,
    /// Something has happened since the request was made.
    Outdated = 412,
    TooLarge = 413,
    /// Its key or its ID was used for another request.
    Reused = 422,
    /// The host's identity is in use elsewhere.
    Locked = 423,
    /// A service outside the fleet did not do its part.
    FailedElsewhere = 424,
    TooMany = 429,
    Unavailable = 503,
}

#[derive(Clone, Debug, Serialize, ToSchema)]
pub struct Refusal {
    #[serde(skip)]
    pub ground: Ground,
    /// Always `refused`.
    status: &'static str,
    /// Why, for programs.
    pub code: RefusalCode,
    /// What was wrong, and what to do about it.
    pub reason: String,
    /// Where a mistake in an expression is, counting from 1.
    #[serde(skip_serializing_if = "Option::is_none")]
    line: Option<usize>,
    #[serde(skip_serializing_if = "Option::is_none")]
    column: Option<usize>,
}

impl Refusal {
    pub fn new(ground: Ground, reason: impl Into<String>) -> Self {
        let code = RefusalCode::of_http_status(ground as u16);
        Self { ground, code, status: "refused", reason: reason.into(), line: None, column: None }
    }

    /// With a code that says more than the ground does.
    pub fn coded(self, code: RefusalCode) -> Self {
        Self { code, ..self }
    }

    pub fn bad_request(reason: impl Into<String>) -> Self {
        Self::new(Ground::Invalid, reason)
    }

    pub fn unauthorized(reason: impl Into<String>) -> Self {
        Self::new(Ground::Unauthorized, reason)
    }

    pub fn forbidden(reason: impl Into<String>) -> Self {
        Self::new(Ground::Forbidden, reason)
    }

    /// Only for what is certain not to exist.
    pub fn not_found(reason: impl Into<String>) -> Self {
        Self::new(Ground::NotFound, reason)
    }

    pub fn conflict(reason: impl Into<String>) -> Self {
        Self::new(Ground::Conflict, reason)
    }

    pub fn unavailable(reason: impl Into<String>) -> Self {
        Self::new(Ground::Unavailable, reason)
    }

    pub fn overloaded() -> Self {
        let reason = "overloaded: too many questions are in flight, so ask again in a second";
        Self::new(Ground::TooMany, reason).coded(RefusalCode::Overloaded)
    }

    pub fn is_overload(&self) -> bool {
        self.ground == Ground::TooMany
    }

    /// Whether the same request could succeed later, or at another querier.
    pub fn is_temporary(&self) -> bool {
        self.is_overload() || self.ground == Ground::Unavailable
    }

    pub fn not_ready(why: Option<String>) -> Self {
        let why = why.unwrap_or_else(|| "it is catching up".into());
        Self::unavailable(format!("this querier is not ready ({why}): ask another"))
            .coded(RefusalCode::NotReady)
    }
}

impl From<Unavailable> for Refusal {
    fn from(error: Unavailable) -> Self {
        Self::unavailable(error.to_string())
    }
}

impl From<QuestionError> for Refusal {
    fn from(error: QuestionError) -> Self {
        let (line, column) = (Some(error.line), Some(error.column));
        Self {
            line,
            column,
            ..Self::bad_request(error.to_string()).coded(RefusalCode::InvalidQuestion)
        }
    }
}
