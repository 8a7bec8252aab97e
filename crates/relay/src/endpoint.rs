//! A JSON-RPC endpoint. Providers put the secret of an account in any part of its URL, and may quote
//! it in their replies. So no error leaves here with any word of the URL in it.

use std::time::Duration;

use alloy::primitives::{B256, U64};
use alloy::rpc::json_rpc::{Id, Request, Response, ResponsePayload, RpcRecv, RpcSend};
use anyhow::{Context, Error, Result, anyhow};
use bytes::Bytes;
use http_body_util::{BodyExt, Full, Limited};
use hyper::header::{AUTHORIZATION, CONTENT_TYPE, RETRY_AFTER, USER_AGENT};
use hyper::{StatusCode, Uri};
use hyper_rustls::HttpsConnector;
use hyper_util::client::legacy::Client;
use hyper_util::rt::TokioExecutor;
use percent_encoding::percent_decode_str;
use serde::Deserialize;
use serde_json::{Value, json};
use tidemark_client::{AGENT, Route, connector, in_plain_words, printable};
use tidemark_types::api::Url;
use tokio::time::{sleep, timeout};

const PATIENCE: Duration = Duration::from_secs(20);
/// How long to leave a call that was over the provider's limit, unless it asks for longer.
const PAUSE: Duration = Duration::from_secs(1);
/// One call is given up after pauses of this much in all, which outlasts a limit for each minute.
const MOST_PAUSED: Duration = Duration::from_secs(90);
/// The largest reply is a block, with its transactions.
const MOST_BYTES: usize = 16 << 20;
/// A word of the URL that is this long is hidden even inside a longer word.
const LONG_WORD: usize = 8;

#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct Block {
    pub number: U64,
    pub hash: B256,
    pub base_fee_per_gas: U64,
}

impl Block {
    /// Names it as EIP-1898 does. Behind one URL there may be nodes that give its number to another.
    pub fn by_hash(&self) -> Value {
        json!({ "blockHash": self.hash })
    }
}

enum Reply<T> {
    Answer(T),
    /// The chain's node itself has refused the call.
    Refusal(Error),
    OverTheLimit(Error, Duration),
}

pub struct Endpoint {
    /// It holds the open connections, and is made anew after a failure.
    http: tokio::sync::Mutex<Option<Client<HttpsConnector<Route>, Full<Bytes>>>>,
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
            http: Default::default(),
            secret_words: secret_words.collect(),
            uri,
            authorization,
        })
    }

    pub async fn latest_block(&self) -> Result<Block> {
        self.call("eth_getBlockByNumber", ("latest", false)).await
    }

    /// The least tip at a percentile of gas, in the blocks up to `last`. It is zero if the endpoint will
    /// not say soon, since transactions are waiting to be sent again.
    pub async fn least_tip(&self, blocks: u64, last: U64, percentile: u8) -> U64 {
        #[derive(Debug, Default, Deserialize)]
        struct History {
            reward: Vec<Vec<U64>>,
        }
        let asked = (U64::from(blocks), last, [percentile]);
        let history = self.call_pausing(PAUSE, "eth_feeHistory", asked).await;
        let History { reward } = history.unwrap_or_default();
        reward.into_iter().flatten().min().unwrap_or_default()
    }

    pub async fn call<T: RpcRecv>(&self, method: &'static str, params: impl RpcSend) -> Result<T> {
        self.call_pausing(MOST_PAUSED, method, params).await
    }

    async fn call_pausing<T: RpcRecv>(
        &self,
        most: Duration,
        method: &'static str,
        params: impl RpcSend,
    ) -> Result<T> {
        let request = Request::new(method, Id::Number(1), params);
        let reply = self
            .insist(serde_json::to_vec(&request)?.into(), most)
            .await;
        reply.map_err(|error| {
            let why = printable(&self.without_secrets(&format!("{error:#}")));
            anyhow!("the endpoint failed {method}: {why}")
        })
    }

    /// Waits out a rate limit. Failing would begin the round again, with the same burst of calls.
    async fn insist<T: RpcRecv>(&self, body: Bytes, mut left: Duration) -> Result<T> {
        loop {
            let reply = timeout(PATIENCE, self.exchange(body.clone())).await;
            if !matches!(reply, Ok(Ok(_))) {
                // The endpoint may have moved, and left a proxy behind.
                tidemark_client::try_elsewhere(&self.uri);
                *self.http.lock().await = None;
            }
            match reply.context("it timed out")?? {
                Reply::Answer(value) => return Ok(value),
                Reply::Refusal(error) => return Err(error),
                Reply::OverTheLimit(error, _) if left.is_zero() => return Err(error),
                Reply::OverTheLimit(_, pause) => {
                    sleep(pause.min(left)).await;
                    left = left.saturating_sub(pause);
                }
            }
        }
    }

    async fn exchange<T: RpcRecv>(&self, body: Bytes) -> Result<Reply<T>> {
        let mut request = hyper::Request::post(&self.uri)
            .header(CONTENT_TYPE, "application/json")
            .header(USER_AGENT, AGENT);
        if let Some(authorization) = &self.authorization {
            request = request.header(AUTHORIZATION, authorization);
        }
        let fresh = || Client::builder(TokioExecutor::new()).build(connector("http/1.1"));
        let http = self.http.lock().await.get_or_insert_with(fresh).clone();
        let reply = http.request(request.body(body.into())?).await;
        let reply = reply.map_err(|it| anyhow!(in_plain_words(&it)))?;
        let asked = reply.headers().get(RETRY_AFTER);
        let asked = asked.and_then(|it| it.to_str().ok()?.parse().ok());
        let pause = PAUSE.max(Duration::from_secs(asked.unwrap_or(0)));
        let (status, body) = (reply.status(), Limited::new(reply.into_body(), MOST_BYTES));
        let body = body.collect().await.map_err(|it| anyhow!(it))?.to_bytes();
        let mut is_limited = status == StatusCode::TOO_MANY_REQUESTS;
        let error = match serde_json::from_slice(&body).map(|it: Response<T>| it.payload) {
            Ok(ResponsePayload::Success(value)) => return Ok(Reply::Answer(value)),
            Ok(ResponsePayload::Failure(error)) => {
                is_limited |= error.is_retry_err();
                let error = anyhow!("{}", error.message);
                if !is_limited {
                    return Ok(Reply::Refusal(error));
                }
                error
            }
            Err(error) if status.is_success() => anyhow!("its reply is malformed: {error}"),
            Err(_) => anyhow!("it answered {status}"),
        };
        if is_limited {
            Ok(Reply::OverTheLimit(error, pause))
        } else {
            Err(error)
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

#[cfg(test)]
mod tests {
    use std::io::{BufRead, BufReader, Write};
    use std::net::TcpListener;
    use std::sync::mpsc;

    use super::*;

    #[tokio::test]
    async fn a_history_of_fees_that_is_always_over_the_limit_is_asked_for_only_twice() {
        let server = TcpListener::bind("127.0.0.1:0").unwrap();
        let url = format!("http://{}", server.local_addr().unwrap());
        let (asked, calls) = mpsc::channel();
        std::thread::spawn(move || {
            for mut call in server.incoming().flatten() {
                BufReader::new(&call).skip_until(b'}').unwrap();
                asked.send(()).unwrap();
                let reply = b"HTTP/1.1 429 No\r\nconnection: close\r\ncontent-length: 0\r\n\r\n";
                call.write_all(reply).unwrap();
            }
        });
        let endpoint = Endpoint::new(&url.into()).unwrap();
        assert_eq!(endpoint.least_tip(3, U64::from(9), 25).await, U64::ZERO);
        assert_eq!(calls.try_iter().count(), 2);
    }
}
