//! The peer port's decoders without their sockets, for the fuzz targets.

use std::sync::Arc;

use parking_lot::Mutex;
use tidemark_protocol::Channel;
use tidemark_types::{Genesis, SecretKey, ValidatorId};
use tokio::io::{AsyncReadExt, join, sink};
use tokio::net::{TcpListener, TcpStream};

use super::link::Link;
use super::oversize::Oversize;
use super::tls::Tls;
use super::{Arrival, Bounds, Deliver};
use crate::metrics::Metrics;

/// One validator's peer port.
pub struct Port {
    tls: Tls,
    link: Link,
    oversize: Arc<Oversize>,
}

impl Port {
    /// The port of the validator with this key.
    pub fn new(genesis: &Genesis, key: &SecretKey) -> Self {
        let traffic = Metrics::default().traffic("control");
        let oversize = Arc::new(Oversize::new(genesis));
        let link =
            Link::new(ValidatorId(0), Bounds::of(Channel::Control), oversize.clone(), traffic);
        Self { tls: Tls::new(genesis, key), link, oversize }
    }

    /// Whether a caller that sends these bytes gets through the handshake.
    pub async fn admits(&self, bytes: &[u8]) -> bool {
        self.tls.accept(join(bytes, sink())).await.is_ok()
    }

    /// The packets that are delivered when a peer sends these bytes.
    pub async fn packets(&self, bytes: &[u8]) -> Vec<Vec<u8>> {
        let packets = Arc::new(Mutex::new(Vec::new()));
        let delivered = packets.clone();
        let deliver: Deliver = Arc::new(move |arrival| {
            if let Arrival::Packet { bytes, .. } = arrival {
                delivered.lock().push(bytes.to_vec());
            }
        });
        let Err(_) = self.link.read(bytes, &deliver).await;
        std::mem::take(&mut packets.lock())
    }

    /// Whether a packet beyond the usual limit may begin with these bytes, and be so long.
    pub async fn vouches_for(&self, start: &[u8], length: usize) -> bool {
        self.oversize.admit(start, length).await.is_ok()
    }

    /// The first bytes that this validator sends when it calls.
    pub async fn hello(&self) -> Vec<u8> {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let socket = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        let (mut called, _) = listener.accept().await.unwrap();
        let mut hello = Vec::with_capacity(4096);
        tokio::select! {
            _ = self.tls.connect(socket, ValidatorId(0), Channel::Control) => {}
            _ = called.read_buf(&mut hello) => {}
        }
        hello
    }
}
