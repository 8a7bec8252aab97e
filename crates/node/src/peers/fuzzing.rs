//! What a peer's bytes go through once QUIC has authenticated them, for the fuzz targets.

use std::sync::Arc;

use parking_lot::Mutex;
use tidemark_protocol::{Channel, Message};
use tidemark_types::{Genesis, ValidatorId};

use super::oversize::Oversize;
use super::pipe::Pipe;
use super::wire::Encoder;
use super::{Arrival, Deliver};
use crate::metrics::Metrics;

/// One validator's peer port.
pub struct Port {
    pipe: Pipe,
    oversize: Arc<Oversize>,
}

impl Port {
    /// The port of a validator of this genesis.
    pub fn new(genesis: &Genesis) -> Self {
        let traffic = Metrics::default().traffic("bulk");
        let oversize = Arc::new(Oversize::new(genesis));
        Self { pipe: Pipe::new(ValidatorId(0), Channel::Bulk, oversize.clone(), traffic), oversize }
    }

    /// The bytes that a validator sends for these messages, on a new connection.
    pub fn frames(messages: &[Message]) -> Vec<u8> {
        let (mut encoder, mut bytes) = (Encoder::default(), Vec::new());
        messages.iter().for_each(|message| encoder.push(&None, message, &mut bytes));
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

    /// Whether a packet beyond the usual limit may begin with these bytes, and be so long.
    pub async fn vouches_for(&self, start: &[u8], length: usize) -> bool {
        self.oversize.admit(start, length).await.is_ok()
    }
}
