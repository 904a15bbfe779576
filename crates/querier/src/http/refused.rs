//! A refusal as an HTTP response.

use axum::Json;
use axum::http::{HeaderValue, StatusCode, header};
use axum::response::{IntoResponse, Response};
use tallyproof_serving::refusal::{Ground, Refusal};

/// What a handler or an extractor fails with. `?` makes one from whatever makes a [`Refusal`].
#[derive(Debug)]
pub struct Refused(pub Refusal);

impl<T: Into<Refusal>> From<T> for Refused {
    fn from(error: T) -> Self {
        Self(error.into())
    }
}

impl IntoResponse for Refused {
    fn into_response(self) -> Response {
        let mut response = (status_of(&self.0), Json(&self.0)).into_response();
        let (name, value) = match self.0.ground {
            Ground::Unauthorized => (header::WWW_AUTHENTICATE, "Bearer"),
            Ground::TooMany | Ground::Unavailable => (header::RETRY_AFTER, "1"),
            _ => return response,
        };
        response.headers_mut().insert(name, HeaderValue::from_static(value));
        response
    }
}

pub fn status_of(refusal: &Refusal) -> StatusCode {
    StatusCode::from_u16(refusal.ground as u16).expect("every ground is numbered as a status")
}
