//! Reads a reply's body, piece by piece.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use bytes::{Bytes, BytesMut};
use futures_util::FutureExt;
use h2::{FlowControl, Reason, RecvStream};
use tokio::io::{AsyncReadExt, AsyncWriteExt, DuplexStream, duplex};
use tokio::task::JoinSet;

use super::handshake::REPLY_WINDOW;
use super::pulse::{Expectation, Pulse};
use super::route::SendError;

/// The most that is read at once from a copy.
const PIECE_BYTES: usize = 64 << 10;

/// The body of a reply. Dropping it before its end cancels the request.
pub(crate) struct Body {
    source: Source,
    window: FlowControl,
    pulse: Arc<Pulse>,
    /// Present once we have had to wait for a piece.
    rest: Option<Expectation>,
}

enum Source {
    Direct(RecvStream),
    /// A copy of what has come, and the task that makes it.
    Copied(DuplexStream, JoinSet<Result<(), SendError>>),
}

impl Body {
    pub(super) fn new(mut stream: RecvStream, pulse: Arc<Pulse>) -> Self {
        Self {
            window: stream.flow_control().clone(),
            source: Source::Direct(stream),
            pulse,
            rest: None,
        }
    }

    /// Makes a body safe to leave unread. In `h2`, each unread piece keeps alive the whole buffer that it
    /// came in, which a liar can fill with junk. So the pieces are copied out as they come.
    pub fn unattended(mut self) -> Self {
        if let Source::Direct(mut stream) = self.source {
            let ((copy, mut writer), mut task) = (duplex(REPLY_WINDOW as usize), JoinSet::new());
            task.spawn(async move {
                while let Some(piece) = next_piece(&mut stream).await? {
                    writer.write_all(&piece).await?;
                }
                Ok(())
            });
            (self.source, self.rest) = (Source::Copied(copy, task), Some(self.pulse.expect()));
        }
        self
    }

    /// The next piece, if there is one. Nothing is lost if the wait is cancelled.
    pub async fn piece(&mut self) -> Result<Option<Bytes>, SendError> {
        let piece = match &mut self.source {
            Source::Direct(stream) => match next_piece(stream).now_or_never() {
                Some(piece) => piece?,
                None => {
                    self.rest.get_or_insert_with(|| self.pulse.expect());
                    next_piece(stream).await?
                }
            },
            Source::Copied(copy, task) => {
                let mut piece = BytesMut::with_capacity(PIECE_BYTES);
                let has_ended = copy.read_buf(&mut piece).await? == 0;
                if has_ended && let Some(outcome) = task.join_next().await {
                    outcome??;
                }
                (!has_ended).then(|| piece.freeze())
            }
        };
        if let Some(piece) = &piece {
            self.pulse.heard.fetch_add(1, Relaxed);
            self.window.release_capacity(piece.len())?;
        }
        Ok(piece)
    }
}

async fn next_piece(stream: &mut RecvStream) -> Result<Option<Bytes>, h2::Error> {
    match stream.data().await {
        // This is how a server that has answered declines the rest of a request.
        Some(Err(error)) if error.is_reset() && error.reason() == Some(Reason::NO_ERROR) => {
            Ok(None)
        }
        piece => piece.transpose(),
    }
}
