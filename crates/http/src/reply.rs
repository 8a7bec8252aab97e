//! Replies and extractors, such that every failure reaches the client as a [`Problem`].

use std::convert::Infallible;
use std::fmt::Display;

use axum::body::Bytes;
use axum::extract::{self, FromRequestParts};
use axum::http::header::{CONTENT_TYPE, RETRY_AFTER};
use axum::http::request::Parts;
use axum::http::{HeaderValue, StatusCode};
use axum::response::{IntoResponse, Response};
use borsh::{BorshDeserialize, BorshSerialize};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tidemark_types::api::{BINARY, Problem};
use tidemark_types::{RefusalCode, decode};

/// A handler's result.
pub type Result<T> = std::result::Result<T, Error>;

/// A problem as the reply to a whole request.
#[derive(Debug)]
pub struct Error(pub Problem);

impl<P: Into<Problem>> From<P> for Error {
    fn from(problem: P) -> Self {
        Self(problem.into())
    }
}

impl IntoResponse for Error {
    fn into_response(self) -> Response {
        let status = StatusCode::from_u16(self.0.status).expect("every code has a real status");
        let mut response = (status, Json::of(&self.0)).into_response();
        if let Some(ms) = self.0.retry_after_ms {
            response
                .headers_mut()
                .insert(RETRY_AFTER, ms.div_ceil(1000).into());
        }
        if let Some(reason) = self.0.busy {
            response.extensions_mut().insert(reason);
        }
        response
    }
}

/// The problem with input that does not parse.
pub fn malformed(why: impl Display) -> Problem {
    // A parser's error may quote its input, so the message is truncated.
    let why = why.to_string();
    let advice = format!("This is malformed ({why:.200}); compare it with /openapi.json.");
    Problem::new(RefusalCode::Malformed, advice)
}

/// A reply that is already serialised, so that a large one can be prepared outside the async
/// runtime's threads.
#[derive(Clone)]
pub struct Json(pub(crate) Bytes);

impl Json {
    /// A value as one line of JSON.
    pub fn of(value: &impl Serialize) -> Self {
        let mut line = serde_json::to_vec(value).expect("our types have a JSON form");
        line.push(b'\n');
        // A reply is charged by its length, so its buffer must have no spare capacity.
        line.shrink_to_fit();
        Self(line.into())
    }
}

impl AsRef<[u8]> for Json {
    fn as_ref(&self) -> &[u8] {
        &self.0
    }
}

impl IntoResponse for Json {
    fn into_response(self) -> Response {
        (
            [(CONTENT_TYPE, HeaderValue::from_static("application/json"))],
            self.0,
        )
            .into_response()
    }
}

/// The encoding of a request's body, which is also used for the reply. An error reply is always
/// JSON.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Format {
    /// JSON, unless the request says otherwise.
    Json,
    /// The binary encoding, if the request's content type is [`BINARY`].
    Binary,
}

impl Format {
    /// Reads a request's body.
    pub fn parse<T: DeserializeOwned + BorshDeserialize>(self, body: &[u8]) -> Result<T> {
        Ok(match self {
            Self::Json => serde_json::from_slice(body).map_err(malformed)?,
            Self::Binary => decode(body).map_err(malformed)?,
        })
    }

    /// Writes a reply.
    pub fn reply(self, value: &(impl Serialize + BorshSerialize)) -> Response {
        match self {
            Self::Json => Json::of(value).into_response(),
            Self::Binary => Self::binary(value),
        }
    }

    /// Writes a reply in the binary encoding.
    pub fn binary(value: &impl BorshSerialize) -> Response {
        // A reply is charged by its length, so its buffer must have no spare capacity.
        let mut bytes = Vec::with_capacity(borsh::object_length(value).expect("it is in memory"));
        value.serialize(&mut bytes).expect("it is in memory");
        ([(CONTENT_TYPE, HeaderValue::from_static(BINARY))], bytes).into_response()
    }
}

impl<S: Send + Sync> FromRequestParts<S> for Format {
    type Rejection = Infallible;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> std::result::Result<Self, Infallible> {
        let binary = parts
            .headers
            .get(CONTENT_TYPE)
            .is_some_and(|kind| kind == BINARY);
        Ok(if binary { Self::Binary } else { Self::Json })
    }
}

macro_rules! extractor {
    ($(#[$doc:meta] $name:ident)*) => {$(
        #[$doc]
        pub struct $name<T>(pub T);

        impl<T: DeserializeOwned + Send, S: Send + Sync> FromRequestParts<S> for $name<T> {
            type Rejection = Error;

            async fn from_request_parts(parts: &mut Parts, state: &S) -> Result<Self> {
                let parsed = extract::$name::from_request_parts(parts, state).await;
                Ok(Self(parsed.map_err(|rejection| malformed(rejection.body_text()))?.0))
            }
        }
    )*};
}

extractor! {
    /// The parameters in a request's path.
    Path
    /// The parameters in a request's query string.
    Query
}
