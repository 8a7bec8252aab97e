//! Sends long replies from the archive a piece at a time, so that a slow reader holds only one piece.
//!
//! The whole reply waits among the [spares](crate::spares), which give way to any other use of memory.
//! If it has gone by the time that its reader wants more, it is written again. So a crowd of slow readers
//! costs them time, but nobody is evicted, and nobody waits for another to read. See
//! journal/bugs/bounds/catching-up-followers-evict.md.

use std::sync::Arc;

use axum::Extension;
use axum::body::{Body, Bytes};
use axum::response::{IntoResponse, Response};
use tidemark_types::{Hash, RefusalCode};

use crate::corked::LONGEST_GATHERED;
use crate::spares::Spare;
use crate::{Account, BatchReader, Result};

/// A piece's length while the server has memory to spare.
const LONG_PIECE_BYTES: usize = 16 << 10;
/// Its length otherwise. Shorter pieces would pile up in the socket's buffer.
pub(crate) const SHORT_PIECE_BYTES: usize = LONGEST_GATHERED + 1;

/// A reply that can be written again.
pub struct Rewritable<T> {
    pub(crate) reply: T,
    pub(crate) recipe: Recipe,
}

impl<T: IntoResponse> IntoResponse for Rewritable<T> {
    fn into_response(self) -> Response {
        (Extension(self.recipe), self.reply).into_response()
    }
}

impl BatchReader {
    /// Writes a reply that may be long, on the pool. `write` may be called again while the reply is
    /// sent, and if it then gives other bytes, the reply breaks off.
    pub async fn write_in_turn<T: AsRef<[u8]> + Send + 'static>(
        self: &Arc<Self>,
        account: &Account,
        write: impl Fn(&Self) -> Result<T> + Send + Sync + 'static,
    ) -> Result<Rewritable<T>> {
        let (reader, owner) = (self.clone(), account.clone());
        let first = move || {
            let reply = write(&reader)?;
            let recipe = Recipe {
                hash: Hash::of(reply.as_ref()),
                write: Arc::new(move |reader| write(reader).map(Bytes::from_owner)),
                reader,
                account: owner,
            };
            Ok(Rewritable { reply, recipe })
        };
        self.pool.run(account, first).await
    }
}

type Writer = dyn Fn(&BatchReader) -> Result<Bytes> + Send + Sync;

/// How to write a reply again.
#[derive(Clone)]
pub(crate) struct Recipe {
    hash: Hash,
    write: Arc<Writer>,
    reader: Arc<BatchReader>,
    account: Account,
}

impl Recipe {
    /// The recipe for `encoded`, which `encode` has made of the reply.
    pub fn encoded(self, encoded: &[u8], encode: fn(&[u8]) -> Bytes) -> Self {
        let write = self.write;
        Self {
            hash: Hash::of(encoded),
            write: Arc::new(move |reader| Ok(encode(&write(reader)?))),
            ..self
        }
    }

    /// Takes the reply's first piece, and leaves any others for later.
    pub fn split(self, reply: Bytes) -> (Bytes, Option<Box<Pieces>>) {
        let (client, length) = (&self.account.client, reply.len());
        // One that the spares may have no room for at all could be written again for every piece.
        if length <= SHORT_PIECE_BYTES || length > client.table().least_spare_bytes() {
            return (reply, None);
        }
        let mut rest = Box::new(Pieces {
            spare: client.table().spares.claim(self.hash),
            recipe: self,
            sent: 0,
            length,
        });
        let first = rest.take(Some(reply)).expect("it was given the reply");
        (first, rest.unless_sent())
    }

    /// The same bytes again, if they can be had. A refusal can no longer be sent, so a busy pool is
    /// waited for until the connection is closed as idle.
    async fn rewrite(&self) -> Option<Bytes> {
        loop {
            let this = self.clone();
            let write = move || {
                let reply = (this.write)(&this.reader)?;
                Ok((Hash::of(&reply) == this.hash).then_some(reply))
            };
            match self.reader.pool.run(&self.account, write).await {
                Err(error) if error.0.is(RefusalCode::Busy) => {}
                outcome => return outcome.ok()?,
            }
        }
    }
}

/// What is left to send of a reply.
pub(crate) struct Pieces {
    recipe: Recipe,
    spare: Spare,
    sent: usize,
    length: usize,
}

impl Pieces {
    /// The next piece, and what is left then.
    pub async fn next(mut self: Box<Self>) -> std::io::Result<(Bytes, Option<Box<Self>>)> {
        let mut piece = self.take(None);
        if piece.is_none() {
            let reply = Box::pin(self.recipe.rewrite()).await;
            piece = self.take(reply);
        }
        let piece = piece.ok_or_else(|| std::io::Error::other("the archive has changed"))?;
        Ok((piece, self.unless_sent()))
    }

    pub fn into_body(self: Box<Self>) -> Body {
        let step = async |rest: Option<Box<Self>>| match rest {
            Some(rest) => rest.next().await.map(Some),
            None => Ok(None),
        };
        Body::from_stream(futures_util::stream::try_unfold(Some(self), step))
    }

    fn take(&mut self, fresh: Option<Bytes>) -> Option<Bytes> {
        let table = self.recipe.account.client.table();
        let most = match table.is_half_full() {
            true => SHORT_PIECE_BYTES,
            false => LONG_PIECE_BYTES,
        };
        let end = self.length.min(self.sent + most);
        let piece = self.spare.read(self.sent..end, fresh)?;
        self.sent = end;
        table.trim_spares();
        Some(piece)
    }

    fn unless_sent(self: Box<Self>) -> Option<Box<Self>> {
        (self.sent < self.length).then_some(self)
    }
}
