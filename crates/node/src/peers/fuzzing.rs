//! Entry points for the fuzz targets. They expose two parts of the peer port without its socket or
//! QUIC's packets: the TLS handshake that a stranger meets, and the decoding of the bytes that an
//! authenticated peer sends.

use std::sync::Arc;

use parking_lot::Mutex;
use rustls::quic::{ClientConnection, Connection, ServerConnection, Space, Version};
use rustls::{CertificateError, Error};
use tidemark_protocol::wire::{Encoder, ShortLanes};
use tidemark_protocol::{Channel, Message};
use tidemark_types::{Genesis, SecretKey, ValidatorId};

use super::arrival::{Arrival, Deliver};
use super::oversize::Oversize;
use super::pipe::Pipe;
use super::tls::{Tls, links_in};
use crate::metrics::Metrics;

/// One validator's peer port.
pub struct FuzzedPort {
    pipe: Pipe,
    oversize: Arc<Oversize>,
}

impl FuzzedPort {
    /// The port of a validator of this genesis.
    pub fn new(genesis: &Genesis) -> Self {
        let traffic = Metrics::default().traffic("bulk");
        let oversize = Arc::new(Oversize::new(genesis));
        Self {
            pipe: Pipe::new(ValidatorId(0), Channel::Bulk, oversize.clone(), traffic),
            oversize,
        }
    }

    /// The bytes that a validator sends for these messages, on a new connection.
    pub fn frames(messages: &[Message]) -> Vec<u8> {
        let (mut encoder, mut bytes) = (Encoder::default(), Vec::new());
        let mut lanes = ShortLanes::default();
        for message in messages {
            encoder.push(&None, message, lanes.list_for(message).as_ref(), &mut bytes);
        }
        bytes
    }

    /// The encoded messages that are delivered when a peer sends these bytes.
    pub async fn messages(&self, bytes: &[u8]) -> Vec<Vec<u8>> {
        let messages = Arc::new(Mutex::new(Vec::new()));
        let delivered = messages.clone();
        let deliver: Deliver = Arc::new(move |arrival| {
            if let Arrival::Packet { bytes, .. } = arrival {
                delivered.lock().push(bytes.to_vec());
            }
        });
        let Err(_) = self.pipe.read(bytes, &deliver).await;
        std::mem::take(&mut messages.lock())
    }

    /// Whether a packet that is over the usual limit is allowed, given its first bytes and its
    /// length.
    pub async fn vouches_for(&self, start: &[u8], length: usize) -> bool {
        self.oversize.admit(start, length).await.is_ok()
    }
}

/// One validator's side of a TLS handshake. QUIC encrypts even its first packet, so mutated packets
/// would be dropped unread. The fuzzer mutates the TLS messages inside them instead, which an
/// attacker could encrypt for itself.
pub struct Handshake {
    tls: Tls,
    protocol: Vec<u8>,
}

/// A side of a handshake.
#[derive(Clone, Copy, Debug)]
pub enum Side {
    /// The one that calls.
    Caller,
    /// The one that is called.
    Called,
}

/// How far a stranger got.
#[derive(Debug, PartialEq, Eq)]
pub enum Reached {
    /// It was turned away early, or stopped talking.
    Nothing,
    /// It showed a key, and could not sign with it.
    Proof,
    /// It was taken for the holder of a key.
    Admission,
}

impl Handshake {
    /// The handshakes of the validator with this key.
    pub fn new(genesis: &Genesis, key: &SecretKey) -> Self {
        Self {
            tls: Tls::new(key),
            protocol: links_in(genesis),
        }
    }

    /// The bytes that the caller sends in a correct handshake, and those that the other side sends.
    pub fn transcripts(&self) -> [Vec<u8>; 2] {
        let (mut caller, mut called) = (self.begin(Side::Caller), self.begin(Side::Called));
        let hello = speak(&mut caller);
        let answer = hear(&mut called, &hello).expect("the hello is sound");
        let proof = hear(&mut caller, &answer).expect("the answer is sound");
        [[hello, proof].concat(), answer]
    }

    /// Plays one side of a handshake against a stranger that sends these bytes.
    pub fn meet(&self, side: Side, bytes: &[u8]) -> Reached {
        let mut ours = self.begin(side);
        speak(&mut ours);
        match hear(&mut ours, bytes) {
            _ if !ours.is_handshaking() => Reached::Admission,
            Err(Error::InvalidCertificate(CertificateError::BadSignature)) => Reached::Proof,
            _ => Reached::Nothing,
        }
    }

    fn begin(&self, side: Side) -> Connection {
        let (version, parameters) = (Version::V1, Vec::new());
        let name = "tidemark".try_into().expect("it is a name");
        let connection = match side {
            Side::Caller => {
                let client = self.tls.client(self.protocol.clone());
                ClientConnection::new(client.into(), version, name, parameters)
                    .map(Connection::from)
            }
            Side::Called => {
                let server = self.tls.server(vec![self.protocol.clone()]);
                ServerConnection::new(server.into(), version, parameters).map(Connection::from)
            }
        };
        connection.expect("it is TLS 1.3")
    }
}

/// Feeds in one TLS message at a time, since the keys change between them, and returns the bytes
/// that are sent in reply.
fn hear(connection: &mut Connection, mut bytes: &[u8]) -> Result<Vec<u8>, Error> {
    let mut reply = Vec::new();
    while let [kind, a, b, c, ..] = *bytes {
        let length = 4 + u32::from_be_bytes([0, a, b, c]) as usize;
        let (message, rest) = bytes.split_at(length.min(bytes.len()));
        // The two hellos are kinds 1 and 2, and are all that comes before the keys.
        let space = if kind <= 2 {
            Space::Initial
        } else {
            Space::Handshake
        };
        connection.read_hs_in_space(message, space)?;
        reply.extend(speak(connection));
        bytes = rest;
    }
    Ok(reply)
}

fn speak(connection: &mut Connection) -> Vec<u8> {
    let mut bytes = Vec::new();
    while connection.write_hs(&mut bytes).is_some() {}
    bytes
}
