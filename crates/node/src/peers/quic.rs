//! Sets up the QUIC connections between validators. Each pair has one connection, with a stream for
//! each channel. This module holds the transport's settings, and the steps that turn a handshake
//! into a [`Session`].

use std::io;
use std::net::{SocketAddr, UdpSocket};
use std::sync::Arc;

use aws_lc_rs::hmac;
use quinn::crypto::rustls::{QuicClientConfig, QuicServerConfig};
use quinn::{
    AckFrequencyConfig, ClientConfig, Connection, Endpoint, EndpointConfig, MtuDiscoveryConfig,
    RecvStream, SendStream, ServerConfig, TransportConfig, VarInt,
};
use quinn_proto::RandomConnectionIdGenerator;
use socket2::SockRef;
use tidemark_client::names::{NAMES, or_last};
use tidemark_types::{Genesis, Hash, SecretKey, ValidatorId};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWriteExt};
use tokio_util::io::InspectReader;

use super::badge::{Badge, Inlet};
use super::congestion;
use super::crew::Crew;
use super::half_speed::{HalfSpeed, to_quic};
use super::leash::{Leashed, leashed};
use super::listen::{FEW_SLOTS, SLOTS};
use super::packets::{ID_BYTES, LARGEST_PACKET, SinglePackets};
use super::screen::{Particulars, Screening};
use super::tls::{self, Tls};
use crate::timers::{ACK_AFTER, CONNECTION_IDLE, FIRST_ROUND_TRIP};

/// How far a peer may send on one channel beyond what we have read. It allows 100 Mbit/s across the
/// world.
pub(super) const STREAM_WINDOW: u32 = 4 << 20;
/// How far anyone may send beyond what we have read, until the connection becomes a [`Session`].
const FIRST_WINDOW: u32 = 32 << 10;
/// The size that we request for the socket's buffers. Many kernels grant only a twentieth of it,
/// which also works.
const SOCKET_BUFFER: usize = 4 << 20;
/// How much a call may buffer until [`listen`](super::listen) looks at it.
const WAITING_BYTES: u64 = 16 << 10;
/// A QUIC acknowledgement waits for an outgoing packet to carry it, until this many packets have
/// come or `ACK_AFTER` has passed. An acknowledgement that is sent alone wakes both machines.
const ACK_AFTER_PACKETS: u32 = 16;

/// A validator's UDP port, with the settings for its calls in one era.
#[derive(Clone)]
pub struct Port {
    pub(super) endpoint: Endpoint,
    genesis: Genesis,
    tls: Tls,
    client: ClientConfig,
    pub(super) format_asker: ClientConfig,
    pub(super) place_asker: ClientConfig,
}

/// A connection on which both sides have proved their keys, and which the caller has chosen to use.
pub struct Session {
    pub connection: Leashed,
    /// The two streams, indexed by channel.
    pub streams: [Stream; 2],
    /// Our port, if it is that of a [detour](super::detour).
    pub new_port: Option<u16>,
}

type Stream = (SendStream, Box<dyn AsyncRead + Send + Sync + Unpin>);

/// Starts to serve `socket` on the current runtime. It answers no call until [`answer_for`] is
/// called.
pub(super) fn endpoint(socket: UdpSocket) -> io::Result<Endpoint> {
    endpoint_with(socket, None, EndpointConfig::default(), None)
}

/// The same for a validator, with a crew that helps with its connections.
pub(super) fn endpoint_of(key: &SecretKey, socket: UdpSocket, crew: Crew) -> io::Result<Endpoint> {
    lasting_endpoint(key, socket, crew, None)
}

/// The same for a [detour](super::detour).
pub(super) fn spare_endpoint(socket: UdpSocket, crew: Crew) -> io::Result<Endpoint> {
    endpoint_with(socket, Some(crew), EndpointConfig::default(), None)
}

/// QUIC answers a packet of an unknown connection with a *stateless reset*, which counts only if it is made
/// with the same secret as that connection was. Ours outlasts a restart, so peers need not wait for silence.
pub(super) fn lasting_endpoint(
    key: &SecretKey,
    socket: UdpSocket,
    crew: Crew,
    badge: Option<Badge>,
) -> io::Result<Endpoint> {
    let secret = Hash::tagged("tidemark/stateless-reset", &key.seed());
    let resets = hmac::Key::new(hmac::HMAC_SHA256, &secret.0);
    endpoint_with(
        socket,
        Some(crew),
        EndpointConfig::new(Arc::new(resets)),
        badge,
    )
}

fn endpoint_with(
    socket: UdpSocket,
    crew: Option<Crew>,
    mut config: EndpointConfig,
    badge: Option<Badge>,
) -> io::Result<Endpoint> {
    let _ = SockRef::from(&socket).set_recv_buffer_size(SOCKET_BUFFER);
    let _ = SockRef::from(&socket).set_send_buffer_size(SOCKET_BUFFER);
    // The library's default connection IDs have only 24 random bits. Among a flood of callers, a
    // new call could be given the ID of an open connection, and would then never be heard.
    config.cid_generator(move || match badge {
        Some(badge) => Box::new(badge),
        None => Box::new(RandomConnectionIdGenerator::new(ID_BYTES)),
    });
    config
        .max_udp_payload_size(LARGEST_PACKET)
        .expect("QUIC allows it");
    let socket = SinglePackets::wrap(socket, badge)?;
    Endpoint::new_with_abstract_socket(config, None, socket, Arc::new(HalfSpeed::new(crew)))
}

/// Has an endpoint answer the calls for these protocols, and no others.
pub(super) fn answer_for(endpoint: &Endpoint, tls: &Tls, protocols: Vec<Vec<u8>>) {
    answer_up_to(SLOTS, endpoint, tls, protocols);
}

/// The same, for a listener that has only this many slots.
pub(super) fn answer_up_to(slots: usize, endpoint: &Endpoint, tls: &Tls, protocols: Vec<Vec<u8>>) {
    let crypto = QuicServerConfig::try_from(tls.server(protocols)).expect("it is TLS 1.3");
    let mut server = ServerConfig::with_crypto(Arc::new(Screening(Arc::new(crypto))));
    server.transport_config(transport(2)).migration(false);
    server
        .max_incoming(2 * slots)
        .incoming_buffer_size(WAITING_BYTES);
    endpoint.set_server_config(Some(server));
}

/// The settings with which to call for a protocol.
pub(super) fn client(tls: &Tls, protocol: Vec<u8>) -> ClientConfig {
    let crypto = QuicClientConfig::try_from(tls.client(protocol)).expect("it is TLS 1.3");
    let mut client = ClientConfig::new(Arc::new(Screening(Arc::new(crypto))));
    client.transport_config(transport(0));
    client
}

/// Looks up a `host:port` afresh. Successive attempts take turns among those of its addresses that
/// the endpoint's socket can reach.
pub(super) async fn look_up(
    endpoint: &Endpoint,
    address: &str,
    attempt: usize,
) -> io::Result<SocketAddr> {
    if let Ok(literal) = address.parse() {
        return choose(endpoint, [literal], attempt);
    }
    let (host, port) = host_and_port(address).ok_or(io::ErrorKind::InvalidInput)?;
    let found = NAMES.look_up(host).await?.into_iter();
    choose(endpoint, found.map(|ip| (ip, port).into()), attempt)
}

/// What [`look_up`] gave when it last succeeded, which may have been in an earlier run.
pub(super) fn last_found(endpoint: &Endpoint, address: &str, attempt: usize) -> Option<SocketAddr> {
    let (host, port) = host_and_port(address)?;
    let found = NAMES.last_found(host)?.into_iter();
    choose(endpoint, found.map(|ip| (ip, port).into()), attempt).ok()
}

/// Like [`look_up`], but falls back on [`last_found`].
pub(super) async fn find(
    endpoint: &Endpoint,
    address: &str,
    attempt: usize,
) -> io::Result<SocketAddr> {
    let last = last_found(endpoint, address, attempt);
    or_last(look_up(endpoint, address, attempt), last).await
}

fn host_and_port(address: &str) -> Option<(&str, u16)> {
    let (host, port) = address.rsplit_once(':')?;
    Some((host, port.parse().ok()?))
}

fn choose(
    endpoint: &Endpoint,
    found: impl IntoIterator<Item = SocketAddr>,
    attempt: usize,
) -> io::Result<SocketAddr> {
    let has_ipv6 = endpoint.local_addr()?.is_ipv6();
    let found = Vec::from_iter(found.into_iter().filter(|it| has_ipv6 || it.is_ipv4()));
    let turn = attempt.checked_rem(found.len()).ok_or(io::Error::new(
        io::ErrorKind::InvalidData,
        "it has only IPv6 addresses, and `peer_listen` is an IPv4 one",
    ))?;
    Ok(found[turn])
}

/// Calls whoever is at this address. The error is `InvalidData` if it refuses the protocol.
pub(super) async fn call(
    endpoint: &Endpoint,
    client: &ClientConfig,
    address: SocketAddr,
) -> io::Result<Leashed> {
    let call = leashed(|| endpoint.connect_with(client.clone(), address, "tidemark"));
    let answer = call.map_err(io::Error::other)?.await;
    answer.map_err(|error| match error {
        _ if is_from_tls(&error) => io::Error::new(io::ErrorKind::InvalidData, error),
        _ => error.into(),
    })
}

/// The protocol for which a call was made.
pub(super) fn protocol_of(call: &Connection) -> Option<Vec<u8>> {
    Particulars::of(call)?.protocol
}

impl Port {
    /// Starts to serve `socket` on the current runtime, only to make calls in one era.
    pub fn new(genesis: &Genesis, key: &SecretKey, socket: UdpSocket) -> io::Result<Self> {
        Ok(Self::on(endpoint(socket)?, genesis, &Tls::new(key)))
    }

    pub(super) fn on(endpoint: Endpoint, genesis: &Genesis, tls: &Tls) -> Self {
        Self {
            endpoint,
            genesis: genesis.clone(),
            tls: tls.clone(),
            client: client(tls, tls::links_in(genesis)),
            format_asker: client(tls, tls::WHICH_FORMAT.into()),
            place_asker: client(tls, tls::whereabouts_in(genesis)),
        }
    }

    /// The same port, for calls to the peer whose inlet this is.
    pub(super) fn through(&self, inlet: &Inlet) -> Self {
        Self {
            endpoint: inlet.endpoint.clone(),
            client: inlet.badged(&self.client),
            format_asker: inlet.badged(&self.format_asker),
            place_asker: inlet.badged(&self.place_asker),
            ..self.clone()
        }
    }

    /// Calls `peer` at this address, and fails unless it is that validator who answers. The error
    /// is `InvalidData` if whatever answered has another key or version, or no seat in this era.
    pub async fn call(&self, address: SocketAddr, peer: ValidatorId) -> io::Result<Leashed> {
        self.call_from(&self.endpoint, address, peer).await
    }

    /// Has another endpoint answer the calls for this era's links.
    pub(super) fn answer_at(&self, endpoint: &Endpoint) {
        answer_up_to(FEW_SLOTS, endpoint, &self.tls, vec![self.protocol()]);
    }

    pub(super) async fn call_from(
        &self,
        endpoint: &Endpoint,
        address: SocketAddr,
        peer: ValidatorId,
    ) -> io::Result<Leashed> {
        let connection = call(endpoint, &self.client, address).await?;
        let mismatch = io::Error::new(io::ErrorKind::InvalidData, "another key answered");
        (self.other_side(&connection) == Some(peer))
            .then_some(connection)
            .ok_or(mismatch)
    }

    pub(super) fn protocol(&self) -> Vec<u8> {
        tls::links_in(&self.genesis)
    }

    /// The validator at the other end of a connection, unless it is a stranger.
    pub(super) fn other_side(&self, connection: &Connection) -> Option<ValidatorId> {
        self.genesis.validator_with(&tls::key_of(connection)?)
    }
}

impl Session {
    /// Opens the streams on a connection that we called, which tells the other side that we have
    /// chosen it. One byte is sent on each, since QUIC announces a stream only with its first byte.
    pub async fn open(connection: Leashed) -> io::Result<Self> {
        let streams = [connection.open_bi().await?, connection.open_bi().await?];
        let mut streams = counting_reads(&connection, streams);
        for (writer, _) in &mut streams {
            writer.write_u8(0).await?;
        }
        Self::new(connection, streams)
    }

    /// Waits until the caller has chosen this connection.
    pub async fn accept(connection: Leashed) -> io::Result<Self> {
        let streams = [connection.accept_bi().await?, connection.accept_bi().await?];
        let mut streams = counting_reads(&connection, streams);
        for (_, reader) in &mut streams {
            reader.read_u8().await?;
        }
        Self::new(connection, streams)
    }

    fn new(connection: Leashed, streams: [Stream; 2]) -> io::Result<Self> {
        let [(control, _), _] = &streams;
        // The control channel has priority, so votes go in the next packet however many parcels are
        // waiting.
        control.set_priority(1)?;
        // From now on each stream has only its own window, so that parcels cannot hold up votes.
        connection.set_receive_window(VarInt::MAX);
        Ok(Self {
            connection,
            streams,
            new_port: None,
        })
    }
}

/// Has the streams tell their connection's [clutter](super::clutter) how far they have been read.
fn counting_reads(connection: &Connection, streams: [(SendStream, RecvStream); 2]) -> [Stream; 2] {
    let clutter = Particulars::of(connection).map_or_else(Arc::default, |it| it.clutter);
    streams.map(|(writer, reader)| -> Stream {
        let (clutter, channel) = (clutter.clone(), reader.id().index() as usize);
        let count = move |bytes: &[u8]| clutter.lock().on_read(channel, bytes.len());
        (writer, Box::new(InspectReader::new(reader, count)))
    })
}

/// The settings of a connection on which the other side may open this many streams.
fn transport(streams: u8) -> Arc<TransportConfig> {
    let mut acks = AckFrequencyConfig::default();
    acks.ack_eliciting_threshold(ACK_AFTER_PACKETS.into())
        .max_ack_delay(Some(to_quic(ACK_AFTER)));
    let mut sizes = MtuDiscoveryConfig::default();
    sizes.upper_bound(LARGEST_PACKET);
    let mut config = TransportConfig::default();
    config
        .mtu_discovery_config(Some(sizes))
        .congestion_controller_factory(Arc::new(congestion::LossTolerantFactory))
        .ack_frequency_config(Some(acks))
        .initial_rtt(to_quic(FIRST_ROUND_TRIP))
        .max_idle_timeout(Some(
            to_quic(CONNECTION_IDLE)
                .try_into()
                .expect("it is short enough"),
        ))
        .max_concurrent_bidi_streams(streams.into())
        .max_concurrent_uni_streams(0u8.into())
        .receive_window(FIRST_WINDOW.into())
        .stream_receive_window(STREAM_WINDOW.into())
        // The two channels share this window, so it must be larger than parcels alone can fill.
        .send_window(3 * u64::from(STREAM_WINDOW))
        // The only datagrams are keep-alives, and echoes of knocks.
        .datagram_receive_buffer_size(Some(256))
        .datagram_send_buffer_size(256);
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
