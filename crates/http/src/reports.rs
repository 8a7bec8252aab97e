//! How a validator hears of its gateways' [strain](crate::Strain), and of nobody else's.
//!
//! A gateway makes up a secret when it starts, and sends it with a report in each request for `/livez`. The
//! secret's hash is its *name*. Whoever is believed can have results withheld, and a caller's address proves
//! nothing behind a proxy. So a name is believed only if:
//!
//! - a process on the validator's machine holds an abstract Unix socket of that name;
//! - a key among the validator's `gateways` has signed it; or
//! - a server at the validator's own public URL has given it as its own.

use std::collections::VecDeque;
use std::io;
use std::iter::zip;
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr, UnixDatagram};
use std::sync::Arc;
use std::time::Duration;

use axum::http::{HeaderMap, HeaderValue};
use tidemark_admission::Sign;
use tidemark_types::api::GatewayReport;
use tidemark_types::{Domain, Genesis, Hash, PublicKey, SecretKey, Signature};
use tokio::sync::Notify;
use tokio::time::Instant;

use crate::{Account, Strain};

/// In a request for `/livez`: a gateway's report, in JSON. In the reply: whether it was believed.
pub const STRAIN_HEADER: &str = "tidemark-strain";
/// In a gateway's reply from `/livez`: its name.
pub const NAME_HEADER: &str = "tidemark-gateway-name";
/// How many of the names that were found at the public URL are remembered.
const MOST_FOUND: usize = 1024;

fn name_of(secret: &Hash) -> Hash {
    Hash::tagged("tidemark/gateway-secret", secret)
}

fn local_address(name: &Hash) -> io::Result<SocketAddr> {
    SocketAddr::from_abstract_name(format!("tidemark-gateway-{name}"))
}

/// The gateway's side.
pub struct Reporter {
    secret: Hash,
    signed: Option<(PublicKey, Signature)>,
    strain: Arc<Strain>,
    /// Nothing is read from it. It only has to be there.
    _socket: UnixDatagram,
}

impl Reporter {
    /// Reports `strain` under a secret, which must be random.
    pub fn new(
        secret: Hash,
        key: Option<(&SecretKey, &Genesis)>,
        strain: Arc<Strain>,
    ) -> io::Result<Self> {
        let name = name_of(&secret);
        Ok(Self {
            secret,
            signed: key
                .map(|(it, genesis)| (it.public(), it.sign(genesis, Domain::Gateway, &name))),
            strain,
            _socket: UnixDatagram::bind_addr(&local_address(&name)?)?,
        })
    }

    /// The value of its [`NAME_HEADER`].
    pub fn name(&self) -> Hash {
        name_of(&self.secret)
    }

    /// The value of its next [`STRAIN_HEADER`].
    pub fn report(&self) -> HeaderValue {
        let ms_ago = |last: Option<(Instant, _)>| last?.0.elapsed().as_millis().try_into().ok();
        let report = GatewayReport {
            secret: self.secret,
            ms_ago: self.strain.last().map(ms_ago),
            signed: self.signed,
        };
        let json = serde_json::to_string(&report).expect("it has a JSON form");
        json.try_into().expect("it is plain text")
    }
}

/// The validator's side.
pub struct Hearing {
    genesis: Arc<Genesis>,
    keys: Vec<PublicKey>,
    strain: Arc<Strain>,
    found: parking_lot::Mutex<VecDeque<Hash>>,
    has_stranger: Notify,
}

impl Hearing {
    /// Adds to `strain` what gateways report. `keys` are those that the operator has listed.
    pub fn new(genesis: Arc<Genesis>, keys: &[PublicKey], strain: Arc<Strain>) -> Arc<Self> {
        Arc::new(Self {
            genesis,
            keys: keys.iter().copied().filter(PublicKey::is_sound).collect(),
            strain,
            found: Default::default(),
            has_stranger: Notify::new(),
        })
    }

    /// Resolves once a report has not been believed. The public URL should then be asked for a name.
    pub async fn until_doubted(&self) {
        self.has_stranger.notified().await;
    }

    /// Counts the validator as deserted from now, since something else should answer at its public URL.
    pub fn expect_a_gateway(&self) {
        self.strain.gateways.lock().deserted_since = Some(Instant::now());
    }

    /// Whether the public URL should be tried.
    pub fn wants_a_call(&self) -> bool {
        self.strain.gateways.lock().is_in_doubt()
    }

    /// Notes whether the public URL takes calls, although we may be unable to speak to it, or to trust it.
    pub fn note_door(&self, is_open: bool) {
        self.strain.gateways.lock().is_open = Some(is_open);
    }

    /// Notes that the validator's public URL answers, and believes the name in its reply, if it has one.
    pub fn found(&self, reply: &HeaderMap) {
        let name = (reply.get(NAME_HEADER)).and_then(|it| it.to_str().ok()?.parse().ok());
        self.note_door(true);
        let watched = &mut *self.strain.gateways.lock();
        (watched.deserted_since, watched.way_in_at) = (None, Some(Instant::now()));
        let mut found = self.found.lock();
        if let Some(name) = name.filter(|it| !found.contains(it)) {
            found.truncate(MOST_FOUND - 1);
            found.push_front(name);
        }
    }

    /// Takes in a report, and returns whether it is believed.
    pub(crate) fn hear(&self, report: &HeaderValue, account: &Account) -> bool {
        let Ok(report) = serde_json::from_slice::<GatewayReport>(report.as_bytes()) else {
            return false;
        };
        let (name, now) = (name_of(&report.secret), Instant::now());
        let is_known = self.strain.gateways.lock().heard.contains_key(&name);
        if !is_known && !self.believes(&name, report.signed) {
            self.has_stranger.notify_one();
            return false;
        }
        let heard = (now, Arc::downgrade(&account.client) as _);
        let mut watched = self.strain.gateways.lock();
        watched.heard.insert(name, heard);
        watched.has_had_one = true;
        watched.deserted_since.take_if(|_| !is_known);
        watched.note_side_door();
        drop(watched);
        for (ms, sign) in zip(report.ms_ago, [Sign::GatewayWait, Sign::GatewayRefusal]) {
            if let Some(at) = ms.and_then(|it| now.checked_sub(Duration::from_millis(it.into()))) {
                self.strain.note_at(sign, at);
            }
        }
        true
    }

    fn believes(&self, name: &Hash, signed: Option<(PublicKey, Signature)>) -> bool {
        let is_local = || UnixDatagram::unbound()?.connect_addr(&local_address(name)?);
        let is_ours = |(key, signature): (PublicKey, Signature)| {
            self.keys.contains(&key) && key.verify(&self.genesis, Domain::Gateway, name, &signature)
        };
        self.found.lock().contains(name) || is_local().is_ok() || signed.is_some_and(is_ours)
    }
}
