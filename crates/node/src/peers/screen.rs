//! Shows each packet to its connection's [`Clutter`] before the QUIC library acts on it. The keys are
//! the only place where the library lets us see a packet, so this wraps all that hands them out.

use std::any::Any;
use std::sync::Arc;

use bytes::BytesMut;
use parking_lot::Mutex;
use quinn::crypto::rustls::HandshakeData;
use quinn::crypto::{
    ClientConfig, CryptoError, ExportKeyingMaterialError, HeaderKey, KeyPair, Keys, PacketKey,
    ServerConfig, Session, UnsupportedVersion,
};
use quinn::{ConnectError, Connection, ConnectionId, Side};
use quinn_proto::TransportError;
use quinn_proto::transport_parameters::TransportParameters;

use super::clutter::Clutter;

type PacketKeys = KeyPair<Box<dyn PacketKey>>;

/// The settings of a caller or a callee whose connections are screened.
pub struct Screening<T>(pub Arc<T>);

/// A connection's TLS session, or one of its keys.
struct Screened<T> {
    inner: T,
    clutter: Arc<Mutex<Clutter>>,
}

/// What a screened connection tells of itself.
pub struct Particulars {
    pub protocol: Option<Vec<u8>>,
    pub clutter: Arc<Mutex<Clutter>>,
}

impl Particulars {
    pub fn of(connection: &Connection) -> Option<Self> {
        connection.handshake_data()?.downcast().ok().map(|it| *it)
    }
}

fn screened<T>(inner: T, clutter: &Arc<Mutex<Clutter>>) -> Box<Screened<T>> {
    let clutter = clutter.clone();
    Box::new(Screened { inner, clutter })
}

fn screened_keys(mut keys: Keys, clutter: &Arc<Mutex<Clutter>>) -> Keys {
    keys.packet.remote = screened(keys.packet.remote, clutter);
    keys
}

impl PacketKey for Screened<Box<dyn PacketKey>> {
    fn decrypt(&self, number: u64, header: &[u8], body: &mut BytesMut) -> Result<(), CryptoError> {
        self.inner.decrypt(number, header, body)?;
        if !self.clutter.lock().admits(body) {
            // An empty packet ends its connection. One that was only dropped would be sent for ever.
            body.clear();
        }
        Ok(())
    }

    fn encrypt(&self, number: u64, packet: &mut [u8], header_length: usize) {
        self.inner.encrypt(number, packet, header_length);
    }

    fn tag_len(&self) -> usize {
        self.inner.tag_len()
    }

    fn confidentiality_limit(&self) -> u64 {
        self.inner.confidentiality_limit()
    }

    fn integrity_limit(&self) -> u64 {
        self.inner.integrity_limit()
    }
}

impl<T: ClientConfig> ClientConfig for Screening<T> {
    fn start_session(
        self: Arc<Self>,
        version: u32,
        name: &str,
        parameters: &TransportParameters,
    ) -> Result<Box<dyn Session>, ConnectError> {
        let session = self.0.clone().start_session(version, name, parameters)?;
        Ok(screened(session, &Arc::default()))
    }
}

impl<T: ServerConfig> ServerConfig for Screening<T> {
    fn start_session(
        self: Arc<Self>,
        version: u32,
        parameters: &TransportParameters,
    ) -> Box<dyn Session> {
        let session = self.0.clone().start_session(version, parameters);
        screened(session, &Arc::default())
    }

    fn initial_keys(&self, version: u32, id: &ConnectionId) -> Result<Keys, UnsupportedVersion> {
        let keys = self.0.initial_keys(version, id)?;
        Ok(screened_keys(keys, &Arc::default()))
    }

    fn retry_tag(&self, version: u32, id: &ConnectionId, packet: &[u8]) -> [u8; 16] {
        self.0.retry_tag(version, id, packet)
    }
}

impl Session for Screened<Box<dyn Session>> {
    fn initial_keys(&self, id: &ConnectionId, side: Side) -> Keys {
        screened_keys(self.inner.initial_keys(id, side), &self.clutter)
    }

    fn write_handshake(&mut self, bytes: &mut Vec<u8>) -> Option<Keys> {
        let keys = self.inner.write_handshake(bytes)?;
        Some(screened_keys(keys, &self.clutter))
    }

    fn next_1rtt_keys(&mut self) -> Option<PacketKeys> {
        let mut keys = self.inner.next_1rtt_keys()?;
        keys.remote = screened(keys.remote, &self.clutter);
        Some(keys)
    }

    /// No session is ever resumed.
    fn early_crypto(&self) -> Option<(Box<dyn HeaderKey>, Box<dyn PacketKey>)> {
        None
    }

    fn handshake_data(&self) -> Option<Box<dyn Any>> {
        let data: Box<HandshakeData> = self.inner.handshake_data()?.downcast().ok()?;
        let (protocol, clutter) = (data.protocol, self.clutter.clone());
        Some(Box::new(Particulars { protocol, clutter }))
    }

    fn peer_identity(&self) -> Option<Box<dyn Any>> {
        self.inner.peer_identity()
    }

    fn early_data_accepted(&self) -> Option<bool> {
        self.inner.early_data_accepted()
    }

    fn is_handshaking(&self) -> bool {
        self.inner.is_handshaking()
    }

    fn read_handshake(&mut self, bytes: &[u8]) -> Result<bool, TransportError> {
        self.inner.read_handshake(bytes)
    }

    fn transport_parameters(&self) -> Result<Option<TransportParameters>, TransportError> {
        self.inner.transport_parameters()
    }

    fn is_valid_retry(&self, id: &ConnectionId, header: &[u8], payload: &[u8]) -> bool {
        self.inner.is_valid_retry(id, header, payload)
    }

    fn export_keying_material(
        &self,
        output: &mut [u8],
        label: &[u8],
        context: &[u8],
    ) -> Result<(), ExportKeyingMaterialError> {
        self.inner.export_keying_material(output, label, context)
    }
}
