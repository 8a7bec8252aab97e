//! Hands the QUIC library one packet at a time, so that it keeps no more memory than it counts.
//!
//! The library copies each read of the socket into one buffer. A read may hold 64 KiB: many datagrams,
//! each with several packets. A byte that cannot be delivered yet keeps that whole buffer alive, but
//! counts only as its own packet's payload. So here each packet is made a read of its own.
//!
//! This is also where two features of a path are turned off. [`Runs`] are, for one connection at a time.
//! ECN always is, since some routers mark every packet that offers it, and some drop them all.

use std::collections::VecDeque;
use std::io::{self, Cursor, IoSliceMut};
use std::net::{SocketAddr, UdpSocket};
use std::ops::Range;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::task::{Context, Poll, ready};

use parking_lot::Mutex;
use quinn::udp::{BATCH_SIZE, RecvMeta, Transmit};
use quinn::{AsyncUdpSocket, Runtime, TokioRuntime, UdpPoller};
use quinn_proto::{DEFAULT_SUPPORTED_VERSIONS, FixedLengthConnectionIdParser, ProtectedHeader};

use super::badge::Badge;

/// The largest packet that is tried on a path. Most paths take only 1,452 bytes, but those within a
/// cloud or between data centres often take jumbo frames. The library hands the kernel ten packets at
/// once, and loses them all if together they pass 64 KiB. See journal/packets.md.
pub(super) const LARGEST_PACKET: u16 = 6500;
const _: () = assert!(10 * LARGEST_PACKET as u32 <= 65_507);
/// The length of our connection IDs, unless they have a badge.
pub(super) const ID_BYTES: usize = 8;
/// The most that the kernel gives in one read.
const READ_BYTES: usize = 64 << 10;
/// A datagram needs at most one packet for each of QUIC's four kinds of key.
const PACKETS_A_DATAGRAM: usize = 4;
/// The library does not count a header's token either. Those that it issues are under 100 bytes.
const LONGEST_TOKEN: usize = 128;
/// A packet whose first byte lacks this bit has no length, and takes the rest of its datagram.
pub(super) const LONG_HEADER: u8 = 0x80;

/// One connection's use of *runs* of packets, which the kernel or the network card cuts apart. The
/// library's own switch is fixed when a call is answered, before we know who has made it.
#[derive(Default)]
pub struct Runs {
    pub are_off: AtomicBool,
    /// How many packets have been sent in runs.
    pub packets: AtomicU64,
}

tokio::task_local! {
    /// Those of the connection whose task this is.
    pub static RUNS: Arc<Runs>;
}

/// A socket from which each read is one packet.
#[derive(Debug)]
pub struct SinglePackets {
    socket: Arc<dyn AsyncUdpSocket>,
    received: Mutex<Received>,
    /// That of its peer, if it is an inlet.
    badge: Option<Badge>,
}

#[derive(Debug)]
struct Received {
    bytes: Vec<u8>,
    /// The packets in `bytes` that have not been handed over, each with the read that it came in.
    packets: VecDeque<(Range<usize>, RecvMeta)>,
}

impl SinglePackets {
    pub fn wrap(socket: UdpSocket, badge: Option<Badge>) -> io::Result<Arc<dyn AsyncUdpSocket>> {
        let socket = TokioRuntime.wrap_udp_socket(socket)?;
        let received = Mutex::new(Received {
            bytes: vec![0; BATCH_SIZE * READ_BYTES],
            packets: VecDeque::new(),
        });
        Ok(Arc::new(Self {
            socket,
            received,
            badge,
        }))
    }
}

impl Received {
    fn poll_fill(
        &mut self,
        context: &mut Context,
        socket: &dyn AsyncUdpSocket,
    ) -> Poll<io::Result<()>> {
        let mut reads = [RecvMeta::default(); BATCH_SIZE];
        let mut buffers = Vec::from_iter(self.bytes.chunks_mut(READ_BYTES).map(IoSliceMut::new));
        let count = ready!(socket.poll_recv(context, &mut buffers, &mut reads))?;
        for (index, &read) in reads[..count].iter().enumerate() {
            let (first, end) = (index * READ_BYTES, index * READ_BYTES + read.len);
            for start in (first..end).step_by(read.stride.max(1)) {
                self.split(start..end.min(start + read.stride), read);
            }
        }
        Poll::Ready(Ok(()))
    }

    /// Queues a datagram's packets, up to the first that no validator would send.
    fn split(&mut self, mut datagram: Range<usize>, read: RecvMeta) {
        for _ in 0..PACKETS_A_DATAGRAM {
            let Some(length) = first_packet(&self.bytes[datagram.clone()]) else {
                return;
            };
            let packet = datagram.start..datagram.start + length;
            datagram.start = packet.end;
            self.packets.push_back((packet, read));
        }
    }
}

/// The length of the packet with which the rest of a datagram begins.
fn first_packet(rest: &[u8]) -> Option<usize> {
    if rest.len() > LARGEST_PACKET.into() {
        return None;
    }
    if rest.first()? & LONG_HEADER == 0 {
        return Some(rest.len());
    }
    let mut cursor = Cursor::new(rest.into());
    let ids = FixedLengthConnectionIdParser::new(ID_BYTES);
    let header = ProtectedHeader::decode(&mut cursor, &ids, DEFAULT_SUPPORTED_VERSIONS, true);
    let payload = match header.ok()? {
        ProtectedHeader::Initial(it) if it.token_pos.len() > LONGEST_TOKEN => return None,
        ProtectedHeader::Initial(it) => it.len,
        ProtectedHeader::Long { len, .. } => len,
        _ => return Some(rest.len()),
    };
    let length = usize::try_from(cursor.position() + payload).ok()?;
    (length <= rest.len()).then_some(length)
}

impl AsyncUdpSocket for SinglePackets {
    fn poll_recv(
        &self,
        context: &mut Context,
        buffers: &mut [IoSliceMut<'_>],
        reads: &mut [RecvMeta],
    ) -> Poll<io::Result<usize>> {
        let received = &mut *self.received.lock();
        // One read may yield no packet. The library then asks again, unless it has used up its turn.
        if received.packets.is_empty() {
            ready!(received.poll_fill(context, &*self.socket))?;
        }
        let count = received.packets.len().min(buffers.len());
        for (index, (packet, mut read)) in received.packets.drain(..count).enumerate() {
            (read.len, read.stride, read.ecn) = (packet.len(), packet.len(), None);
            buffers[index][..read.len].copy_from_slice(&received.bytes[packet]);
            reads[index] = read;
        }
        if count == 0 {
            // It measures its turn in reads, so junk must count as one, or a flood would keep the thread.
            reads[0] = RecvMeta::default();
        }
        Poll::Ready(Ok(count.max(1)))
    }

    fn create_io_poller(self: Arc<Self>) -> Pin<Box<dyn UdpPoller>> {
        self.socket.clone().create_io_poller()
    }

    fn try_send(&self, transmit: &Transmit) -> io::Result<()> {
        if let Some(size) = transmit.segment_size {
            let count = transmit.contents.len().div_ceil(size) as u64;
            _ = RUNS.try_with(|runs| runs.packets.fetch_add(count, Relaxed));
        }
        // The only short packet that no connection sends is a stateless reset. It has random bytes in
        // place of a connection ID, and needs the badge to reach the peer's inlet.
        let is_reset = transmit.contents[0] & LONG_HEADER == 0 && RUNS.try_with(|_| ()).is_err();
        let reset = self.badge.filter(|_| is_reset).and_then(|Badge(badge)| {
            let (first, rest) = transmit.contents.split_at(1);
            Some([first, &badge, rest.get(badge.len()..)?].concat())
        });
        self.socket.try_send(&Transmit {
            ecn: None,
            contents: reset.as_deref().unwrap_or(transmit.contents),
            ..*transmit
        })
    }

    fn local_addr(&self) -> io::Result<SocketAddr> {
        self.socket.local_addr()
    }

    fn max_transmit_segments(&self) -> usize {
        match RUNS.try_with(|runs| runs.are_off.load(Relaxed)) {
            Ok(true) => 1,
            _ => self.socket.max_transmit_segments(),
        }
    }

    fn may_fragment(&self) -> bool {
        self.socket.may_fragment()
    }
}
