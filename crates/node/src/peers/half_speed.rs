//! QUIC runs on a clock that goes at half speed.
//!
//! A packet goes to each peer every 40 ms anyway, and QUIC's acknowledgements could ride on it. But
//! on a short path the library holds an acknowledgement for 25 ms at most, whatever it is asked. So a
//! third of all packets were acknowledgements alone, each of which woke both machines. By a clock at
//! half speed, those 25 ms last for 50.
//!
//! Almost all of QUIC's other waits are multiples of the round trip, which it measures by the same
//! clock, so they last as long as before. Any other time must be converted on its way in or out.

use std::io;
use std::net::UdpSocket;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::{Duration, Instant};

use quinn::{AsyncTimer, AsyncUdpSocket, Runtime, TokioRuntime};

/// What QUIC takes a real time for.
pub fn to_quic(real: Duration) -> Duration {
    real / 2
}

/// How long a time that QUIC reports really is.
pub fn to_real(quic: Duration) -> Duration {
    quic * 2
}

/// Tokio, with a clock that has gone at half speed since it was made.
#[derive(Clone, Copy, Debug)]
pub struct HalfSpeed {
    start: Instant,
}

impl HalfSpeed {
    pub fn new() -> Self {
        Self {
            start: TokioRuntime.now(),
        }
    }

    /// When this clock will really show a time.
    fn when(self, shown: Instant) -> Instant {
        self.start + to_real(shown - self.start)
    }
}

impl Runtime for HalfSpeed {
    fn now(&self) -> Instant {
        self.start + to_quic(TokioRuntime.now() - self.start)
    }

    fn new_timer(&self, at: Instant) -> Pin<Box<dyn AsyncTimer>> {
        Box::pin(Timer {
            clock: *self,
            real: TokioRuntime.new_timer(self.when(at)),
        })
    }

    fn spawn(&self, task: Pin<Box<dyn Future<Output = ()> + Send>>) {
        TokioRuntime.spawn(task);
    }

    fn wrap_udp_socket(&self, socket: UdpSocket) -> io::Result<Arc<dyn AsyncUdpSocket>> {
        TokioRuntime.wrap_udp_socket(socket)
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
