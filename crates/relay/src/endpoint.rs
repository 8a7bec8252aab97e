//! A JSON-RPC endpoint. Providers put the secret of an account in any part of its URL, and may quote
//! it in their replies. So no error leaves here with any word of the URL in it.

use std::time::Duration;

use alloy::primitives::{B256, U64};
use alloy::rpc::json_rpc::{Id, Request, Response, ResponsePayload, RpcRecv, RpcSend};
use anyhow::{Context, Result, anyhow, bail};
use bytes::Bytes;
use http_body_util::{BodyExt, Full, Limited};
use hyper::Uri;
use hyper::header::{AUTHORIZATION, CONTENT_TYPE, USER_AGENT};
use hyper_rustls::HttpsConnector;
use hyper_util::client::legacy::Client;
use hyper_util::rt::TokioExecutor;
use percent_encoding::percent_decode_str;
use serde::Deserialize;
use tidemark_client::{Route, connector, in_plain_words, printable};
use tidemark_types::api::Url;
use tokio::time::timeout;

const PATIENCE: Duration = Duration::from_secs(20);
/// The largest reply is a block, with the hashes of its transactions.
const MOST_BYTES: usize = 16 << 20;
/// A word of the URL that is this long is hidden even inside a longer word.
const LONG_WORD: usize = 8;

#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct Block {
    pub number: U64,
    pub hash: B256,
    pub parent_hash: B256,
    pub base_fee_per_gas: U64,
}

pub struct Endpoint {
    http: Client<HttpsConnector<Route>, Full<Bytes>>,
    uri: Uri,
    authorization: Option<String>,
    /// In lower case.
    secret_words: Vec<String>,
}

impl Endpoint {
    pub fn new(url: &Url) -> Result<Self> {
        let (whole, authorization) = (url.with_password(), url.authorization());
        let (scheme, rest) = whole.split_once("://").unwrap_or_default();
        let place = rest.rsplit_once('@').map_or(rest, |(_, place)| place);
        let uri = (format!("{scheme}://{place}").parse().ok())
            .filter(|uri: &Uri| matches!(uri.scheme_str(), Some("http" | "https")))
            .filter(|_| !url.is_ambiguous())
            .context("the endpoint needs an http or https URL, with any @ after its host as %40")?;
        let decoded = percent_decode_str(whole).decode_utf8_lossy();
        let forms = [whole, &decoded, authorization.as_deref().unwrap_or("")];
        let words = forms.iter().flat_map(|it| it.split(ends_a_word));
        let secret_words = words.filter(|it| !it.is_empty()).map(str::to_lowercase);
        Ok(Self {
            http: Client::builder(TokioExecutor::new()).build(connector("http/1.1")),
            secret_words: secret_words.collect(),
            uri,
            authorization,
        })
    }

    pub async fn latest_block(&self) -> Result<Block> {
        self.call("eth_getBlockByNumber", ("latest", false)).await
    }

    pub async fn block(&self, number: U64) -> Result<Option<Block>> {
        self.call("eth_getBlockByNumber", (number, false)).await
    }

    pub async fn call<T: RpcRecv>(&self, method: &'static str, params: impl RpcSend) -> Result<T> {
        let request = Request::new(method, Id::Number(1), params);
        let reply = timeout(PATIENCE, self.exchange(serde_json::to_vec(&request)?)).await;
        reply.context("it timed out").flatten().map_err(|error| {
            let why = printable(&self.without_secrets(&format!("{error:#}")));
            anyhow!("the endpoint failed {method}: {why}")
        })
    }

    async fn exchange<T: RpcRecv>(&self, body: Vec<u8>) -> Result<T> {
        let mut request = hyper::Request::post(&self.uri)
            .header(CONTENT_TYPE, "application/json")
            .header(USER_AGENT, "tidemark");
        if let Some(authorization) = &self.authorization {
            request = request.header(AUTHORIZATION, authorization);
        }
        let reply = self.http.request(request.body(body.into())?).await;
        let reply = reply.map_err(|it| anyhow!(in_plain_words(&it)))?;
        let (status, body) = (reply.status(), Limited::new(reply.into_body(), MOST_BYTES));
        let body = body.collect().await.map_err(|it| anyhow!(it))?.to_bytes();
        match serde_json::from_slice(&body).map(|it: Response<T>| it.payload) {
            Ok(ResponsePayload::Success(value)) => Ok(value),
            Ok(ResponsePayload::Failure(error)) => bail!("{}", error.message),
            Err(error) if status.is_success() => bail!("its reply is malformed: {error}"),
            Err(_) => bail!("it answered {status}"),
        }
    }

    fn without_secrets(&self, text: &str) -> String {
        let is_secret = |word: String| {
            let mut secrets = self.secret_words.iter();
            secrets.any(|it| *it == word || it.len() >= LONG_WORD && word.contains(it))
        };
        let pieces = text.split_inclusive(ends_a_word).flat_map(|piece| {
            let (word, end) = piece.split_at(piece.trim_end_matches(ends_a_word).len());
            let is_hidden = is_secret(word.to_lowercase());
            [if is_hidden { "***" } else { word }, end]
        });
        pieces.collect()
    }
}

fn ends_a_word(letter: char) -> bool {
    !letter.is_alphanumeric()
}
