//! Runs the QUIC library on a clock that goes at half speed, so that it sends fewer packets.
//!
//! We send each peer a packet every 40 or 80 ms anyway, and QUIC's acknowledgements could travel in
//! those. But on a short path the library delays an acknowledgement by 25 ms at most, whatever its
//! settings. So a third of all packets would hold only acknowledgements, and each of those wakes
//! both machines. On a clock at half speed, the library's 25 ms really last 50 ms.
//!
//! Almost all of QUIC's other timers are multiples of the round trip, which it measures by the same
//! clock, so their real length does not change. Any other duration must be converted when it is
//! passed to the library or read from it.

use std::io;
use std::net::UdpSocket;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::{Duration, Instant};

use quinn::{AsyncTimer, AsyncUdpSocket, Runtime, TokioRuntime};

use super::crew::{Crew, Task};
use super::packets::SinglePackets;

/// Converts a real duration to QUIC's clock.
pub fn to_quic(real: Duration) -> Duration {
    real / 2
}

/// Converts a duration on QUIC's clock to real time.
pub fn to_real(quic: Duration) -> Duration {
    quic * 2
}

/// Tokio, with a clock that has gone at half speed since it was made.
#[derive(Clone, Debug)]
pub struct HalfSpeed {
    start: Instant,
    /// The threads that help with the connections' tasks, if any do.
    crew: Option<Crew>,
}

impl HalfSpeed {
    pub fn new(crew: Option<Crew>) -> Self {
        Self {
            start: TokioRuntime.now(),
            crew,
        }
    }

    /// The real time at which this clock will show `shown`.
    fn when(&self, shown: Instant) -> Instant {
        self.start + to_real(shown - self.start)
    }
}

impl Runtime for HalfSpeed {
    fn now(&self) -> Instant {
        self.start + to_quic(TokioRuntime.now() - self.start)
    }

    fn new_timer(&self, at: Instant) -> Pin<Box<dyn AsyncTimer>> {
        Box::pin(Timer {
            clock: self.clone(),
            real: TokioRuntime.new_timer(self.when(at)),
        })
    }

    fn spawn(&self, task: Task) {
        TokioRuntime.spawn(super::leash::attach(task, self.crew.as_ref()));
    }

    fn wrap_udp_socket(&self, socket: UdpSocket) -> io::Result<Arc<dyn AsyncUdpSocket>> {
        SinglePackets::wrap(socket, None)
    }
}

#[derive(Debug)]
struct Timer {
    clock: HalfSpeed,
    real: Pin<Box<dyn AsyncTimer>>,
}

impl AsyncTimer for Timer {
    fn reset(mut self: Pin<&mut Self>, at: Instant) {
        let at = self.clock.when(at);
        self.real.as_mut().reset(at);
    }

    fn poll(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<()> {
        self.real.as_mut().poll(context)
    }
}
