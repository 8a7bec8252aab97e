//! Reads one server's stream of batches, line by line.

use bytes::Bytes;
use tidemark_types::Epoch;
use tidemark_types::api::BatchReply;

use super::{MAX_REPLY_BYTES, Server, parse};
use crate::Error;
use crate::connection::Body;
use crate::room::Room;

impl Server {
    /// Opens a stream of this server's batches from an epoch on, each as soon as it is final there.
    /// It has a connection of its own, so it may be left unread.
    pub async fn stream(&self, from: Epoch) -> Result<BatchStream, Error> {
        self.stream_with(from, "").await
    }

    /// The same without the batches' results.
    pub async fn stream_headers(&self, from: Epoch) -> Result<BatchStream, Error> {
        self.stream_with(from, "&results=false").await
    }

    async fn stream_with(&self, from: Epoch, options: &str) -> Result<BatchStream, Error> {
        let route = format!("stream?from={from}{options}");
        let open = async { self.body_of(self.get_apart(&route).await?).await };
        let body = self.in_time(open).await.flatten();
        let body = body
            .inspect_err(|_| crate::try_elsewhere(&self.0.submissions))?
            .unattended();
        Ok(BatchStream {
            server: self.clone(),
            body,
            unread: Bytes::new(),
            line: Vec::new(),
            epoch: from,
            room: None,
        })
    }
}

/// One server's stream of batches, **unverified**.
pub struct BatchStream {
    server: Server,
    body: Body,
    unread: Bytes,
    line: Vec<u8>,
    /// The epoch of the next batch.
    epoch: Epoch,
    /// The room for `line`, if it is longer than usual.
    room: Option<Room>,
}

impl BatchStream {
    /// Waits for the next batch. Nothing is lost if the wait is cancelled.
    pub async fn next(&mut self) -> Result<BatchReply, Error> {
        loop {
            let is_whole = self.line.ends_with(b"\n");
            if self.line.len() > MAX_REPLY_BYTES {
                let room = self
                    .room
                    .get_or_insert_with(|| Room::usual(MAX_REPLY_BYTES));
                let known = self.server.0.known.as_deref();
                room.fit(&self.line, Some(self.epoch), known).await?;
                if !is_whole && room.is_in_the_way() {
                    return Err(self.server.unreachable("it timed out"));
                }
            }
            if is_whole {
                let (line, _room) = (std::mem::take(&mut self.line), self.room.take());
                // A blank line is a heartbeat.
                if !line.trim_ascii().is_empty() {
                    self.epoch = self.epoch.next();
                    return parse(&line);
                }
            }
            if self.unread.is_empty() {
                self.unread = self.next_chunk().await?;
            }
            let end = self.unread.iter().position(|&byte| byte == b'\n');
            let piece = self
                .unread
                .split_to(end.map_or(self.unread.len(), |end| end + 1));
            self.line.extend_from_slice(&piece);
        }
    }

    async fn next_chunk(&mut self) -> Result<Bytes, Error> {
        let piece = self.server.in_time(self.server.piece_of(&mut self.body));
        (piece.await??).ok_or_else(|| self.server.unreachable("its stream ended"))
    }
}
