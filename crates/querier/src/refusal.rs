//! The JSON body of every error that the API returns.

use axum::Json;
use axum::http::{HeaderValue, StatusCode, header};
use axum::response::{IntoResponse, Response};
use serde::Serialize;
use tallyproof_api::refusal::RefusalCode;
use tallyproof_ledger::Unavailable;
use tallyproof_question::QuestionError;
use utoipa::ToSchema;

#[derive(Clone, Debug, Serialize, ToSchema)]
pub struct Refusal {
    #[serde(skip)]
    pub http: StatusCode,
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
    pub fn new(http: StatusCode, reason: impl Into<String>) -> Self {
        let code = RefusalCode::of_http_status(http.as_u16());
        Self { http, code, status: "refused", reason: reason.into(), line: None, column: None }
    }

    /// With a code that says more than the HTTP status does.
    pub fn coded(self, code: RefusalCode) -> Self {
        Self { code, ..self }
    }

    pub fn bad_request(reason: impl Into<String>) -> Self {
        Self::new(StatusCode::BAD_REQUEST, reason)
    }

    pub fn unauthorized(reason: impl Into<String>) -> Self {
        Self::new(StatusCode::UNAUTHORIZED, reason)
    }

    pub fn forbidden(reason: impl Into<String>) -> Self {
        Self::new(StatusCode::FORBIDDEN, reason)
    }

    /// Only for what is certain not to exist.
    pub fn not_found(reason: impl Into<String>) -> Self {
        Self::new(StatusCode::NOT_FOUND, reason)
    }

    pub fn conflict(reason: impl Into<String>) -> Self {
        Self::new(StatusCode::CONFLICT, reason)
    }

    pub fn unavailable(reason: impl Into<String>) -> Self {
        Self::new(StatusCode::SERVICE_UNAVAILABLE, reason)
    }

    pub fn overloaded() -> Self {
        let reason = "overloaded: too many questions are in flight, so ask again in a second";
        Self::new(StatusCode::TOO_MANY_REQUESTS, reason).coded(RefusalCode::Overloaded)
    }

    pub fn is_overload(&self) -> bool {
        self.http == StatusCode::TOO_MANY_REQUESTS
    }

    /// Whether the same request could succeed later, or at another querier.
    pub fn is_temporary(&self) -> bool {
        self.is_overload() || self.http == StatusCode::SERVICE_UNAVAILABLE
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

impl IntoResponse for Refusal {
    fn into_response(self) -> Response {
        let mut response = (self.http, Json(&self)).into_response();
        let (name, value) = match self.http.as_u16() {
            401 => (header::WWW_AUTHENTICATE, "Bearer"),
            429 | 503 => (header::RETRY_AFTER, "1"),
            _ => return response,
        };
        response.headers_mut().insert(name, HeaderValue::from_static(value));
        response
    }
}
