//! Sets up the QUIC connections between validators. Each pair has one connection, with a stream for
//! each channel. This module holds the transport's settings, and the steps that turn a handshake
//! into a [`Session`].

use std::io;
use std::net::{SocketAddr, UdpSocket};
use std::sync::Arc;
use std::time::Duration;

use quinn::crypto::rustls::{HandshakeData, QuicClientConfig, QuicServerConfig};
use quinn::{
    AckFrequencyConfig, ClientConfig, Connection, Endpoint, EndpointConfig, RecvStream, SendStream,
    ServerConfig, TransportConfig,
};
use quinn_proto::RandomConnectionIdGenerator;
use rustls::pki_types::CertificateDer;
use socket2::SockRef;
use tidemark_types::{Genesis, SecretKey, ValidatorId};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use super::congestion;
use super::half_speed::{HalfSpeed, to_quic};
use super::tls::Tls;

/// How far a peer may send on one channel beyond what we have read. It allows 100 Mbit/s across the
/// world.
const STREAM_WINDOW: u32 = 4 << 20;
/// The size that we request for the socket's buffers. Many kernels grant only a twentieth of it,
/// which also works.
const SOCKET_BUFFER: usize = 4 << 20;
/// A connection ends when nothing at all has come on it for this long.
const IDLE: Duration = Duration::from_secs(30);
/// The round trip that is assumed until it has been measured, as the QUIC standard advises.
const FIRST_ROUND_TRIP: Duration = Duration::from_millis(333);
/// How many incoming calls may wait for [`listen`](super::listen) to look at them. `WAITING_BYTES`
/// is how much each may buffer.
const WAITING_CALLS: usize = 1024;
const WAITING_BYTES: u64 = 16 << 10;
/// A QUIC acknowledgement waits for an outgoing packet to carry it, until this many packets have
/// come or `ACK_AFTER` has passed. An acknowledgement that is sent alone wakes both machines.
const ACK_AFTER_PACKETS: u32 = 16;
const ACK_AFTER: Duration = Duration::from_millis(50);

/// A validator's UDP port, with the TLS settings for one era. The validator both calls and is
/// called on this port.
pub struct Port {
    pub(super) endpoint: Endpoint,
    tls: Tls,
    client: ClientConfig,
}

/// A connection on which both sides have proved their keys, and which the caller has chosen to use.
pub struct Session {
    pub connection: Connection,
    /// The two streams, indexed by channel.
    pub streams: [(SendStream, RecvStream); 2],
}

/// Starts to serve `socket` on the current runtime. It answers no call until [`answer_for`] is
/// called.
pub(super) fn endpoint(socket: UdpSocket) -> io::Result<Endpoint> {
    let _ = SockRef::from(&socket).set_recv_buffer_size(SOCKET_BUFFER);
    let _ = SockRef::from(&socket).set_send_buffer_size(SOCKET_BUFFER);
    // The library's default connection IDs have only 24 random bits. Among a flood of callers, a
    // new call could be given the ID of an open connection, and would then never be heard.
    let mut config = EndpointConfig::default();
    config.cid_generator(|| Box::new(RandomConnectionIdGenerator::new(8)));
    Endpoint::new(config, None, socket, Arc::new(HalfSpeed::new()))
}

/// Has an endpoint answer the calls for these ports' eras, and no others.
pub(super) fn answer_for(endpoint: &Endpoint, ports: &[&Port]) {
    let eras: Vec<_> = ports.iter().map(|port| &port.tls).collect();
    let server = Tls::server(&eras).map(|tls| {
        let crypto = QuicServerConfig::try_from(tls).expect("it is TLS 1.3");
        let mut server = ServerConfig::with_crypto(Arc::new(crypto));
        server.transport_config(transport(2)).migration(false);
        server
            .max_incoming(WAITING_CALLS)
            .incoming_buffer_size(WAITING_BYTES);
        server
    });
    endpoint.set_server_config(server);
}

impl Port {
    /// Starts to serve `socket` on the current runtime, for one era only.
    pub fn new(genesis: &Genesis, key: &SecretKey, socket: UdpSocket) -> io::Result<Self> {
        let mut port = Self::on(endpoint(socket)?, genesis, key);
        port.endpoint.set_default_client_config(port.client.clone());
        answer_for(&port.endpoint, &[&port]);
        Ok(port)
    }

    pub(super) fn on(endpoint: Endpoint, genesis: &Genesis, key: &SecretKey) -> Self {
        let tls = Tls::new(genesis, key);
        let crypto = QuicClientConfig::try_from(tls.client()).expect("it is TLS 1.3");
        let mut client = ClientConfig::new(Arc::new(crypto));
        client.transport_config(transport(0));
        Self {
            endpoint,
            tls,
            client,
        }
    }

    /// Calls `peer` at this address, and fails unless it is that validator who answers. The error
    /// is `InvalidData` if whatever answered has another key, genesis or version.
    pub async fn call(&self, address: SocketAddr, peer: ValidatorId) -> io::Result<Connection> {
        let call = self
            .endpoint
            .connect_with(self.client.clone(), address, "tidemark");
        let call = call.map_err(io::Error::other)?;
        let mismatch = |error| io::Error::new(io::ErrorKind::InvalidData, error);
        let connection = call.await.map_err(|error| match error {
            _ if is_from_tls(&error) => mismatch(error.to_string()),
            _ => error.into(),
        })?;
        if self.other_side(&connection)? != peer {
            return Err(mismatch("another validator answered".into()));
        }
        Ok(connection)
    }

    /// Whether a call that has been answered is for this port's era.
    pub(super) fn is_meant_by(&self, call: &Connection) -> bool {
        let handshake = call
            .handshake_data()
            .and_then(|data| data.downcast::<HandshakeData>().ok());
        handshake.is_some_and(|it| it.protocol.as_ref() == Some(&self.tls.protocol))
    }

    /// The validator at the other end of a connection.
    pub(super) fn other_side(&self, connection: &Connection) -> io::Result<ValidatorId> {
        let keys = connection.peer_identity();
        let keys = keys.and_then(|keys| keys.downcast::<Vec<CertificateDer>>().ok());
        let peer = keys.and_then(|keys| self.tls.validator_with(keys.first()?));
        peer.ok_or(io::Error::other("it showed no validator's key"))
    }
}

impl Session {
    /// Opens the streams on a connection that we called, which tells the other side that we have
    /// chosen it. One byte is sent on each, since QUIC announces a stream only with its first byte.
    pub async fn open(connection: Connection) -> io::Result<Self> {
        let mut streams = [connection.open_bi().await?, connection.open_bi().await?];
        for (writer, _) in &mut streams {
            writer.write_u8(0).await?;
        }
        Self::new(connection, streams)
    }

    /// Waits until the caller has chosen this connection.
    pub async fn accept(connection: Connection) -> io::Result<Self> {
        let mut streams = [connection.accept_bi().await?, connection.accept_bi().await?];
        for (_, reader) in &mut streams {
            reader.read_u8().await?;
        }
        Self::new(connection, streams)
    }

    fn new(connection: Connection, streams: [(SendStream, RecvStream); 2]) -> io::Result<Self> {
        let [(control, _), _] = &streams;
        // The control channel has priority, so votes go in the next packet however many parcels are
        // waiting.
        control.set_priority(1)?;
        Ok(Self {
            connection,
            streams,
        })
    }
}

/// The settings of a connection on which the other side may open this many streams.
fn transport(streams: u8) -> Arc<TransportConfig> {
    let mut acks = AckFrequencyConfig::default();
    acks.ack_eliciting_threshold(ACK_AFTER_PACKETS.into())
        .max_ack_delay(Some(to_quic(ACK_AFTER)));
    let mut config = TransportConfig::default();
    config
        .congestion_controller_factory(Arc::new(congestion::LossTolerantFactory))
        .ack_frequency_config(Some(acks))
        .initial_rtt(to_quic(FIRST_ROUND_TRIP))
        .max_idle_timeout(Some(to_quic(IDLE).try_into().expect("it is short enough")))
        .max_concurrent_bidi_streams(streams.into())
        .max_concurrent_uni_streams(0u8.into())
        .stream_receive_window(STREAM_WINDOW.into())
        // The two channels share this window, so it must be larger than parcels alone can fill.
        .send_window(3 * u64::from(STREAM_WINDOW))
        // The only datagrams are keep-alives. It matters only that they arrive, so they are never
        // read.
        .datagram_receive_buffer_size(Some(64))
        .datagram_send_buffer_size(64);
    Arc::new(config)
}

/// QUIC reports TLS's alerts as the error codes from 0x100 to 0x1ff.
fn is_from_tls(error: &quinn::ConnectionError) -> bool {
    let code = match error {
        quinn::ConnectionError::TransportError(ours) => ours.code,
        quinn::ConnectionError::ConnectionClosed(theirs) => theirs.error_code,
        _ => return false,
    };
    u64::from(code) >> 8 == 1
}
