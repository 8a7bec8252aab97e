//! The secret by which two validators' packets reach each other's [inlets](super::inlets).

use std::sync::Arc;
use std::time::Duration;

use quinn::{ClientConfig, ConnectionId, ConnectionIdGenerator, Endpoint};
use tidemark_types::{PublicKey, SecretKey};

/// How the connection IDs of two validators begin.
#[derive(Clone, Copy, Debug)]
pub struct Badge(pub [u8; 8]);

impl Badge {
    pub fn between(ours: &SecretKey, theirs: &PublicKey) -> Self {
        let secret = ours.shared_with(theirs, "tidemark/badge");
        Self(*secret.0.first_chunk().expect("a hash is longer"))
    }

    fn new_id(self) -> ConnectionId {
        ConnectionId::new(&[&self.0[..], &rand::random::<[u8; 4]>()].concat())
    }
}

impl ConnectionIdGenerator for Badge {
    fn generate_cid(&mut self) -> ConnectionId {
        self.new_id()
    }

    fn cid_len(&self) -> usize {
        self.0.len() + 4
    }

    fn cid_lifetime(&self) -> Option<Duration> {
        None
    }
}

/// Where we call one peer from, and where its calls come in.
#[derive(Clone)]
pub struct Inlet {
    pub endpoint: Endpoint,
    pub(super) badge: Badge,
}

impl Inlet {
    /// The same settings, for calls that go to the peer's inlet for us.
    pub fn badged(&self, client: &ClientConfig) -> ClientConfig {
        let (mut client, badge) = (client.clone(), self.badge);
        client.initial_dst_cid_provider(Arc::new(move || badge.new_id()));
        client
    }
}
