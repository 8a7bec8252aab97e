//! Reads a whole batch, with the entries that only validators and observers keep.

use tidemark_types::{Entries, Epoch, FinalBatch, Invalid};

use crate::{Client, Error, Server};

impl Client {
    /// Every submission that an epoch's batch lists, or none if it is not final yet.
    pub async fn entries(&self, epoch: Epoch) -> Result<Option<Entries>, Error> {
        // The header comes first, since it bounds what a liar can make us read.
        let ask = |server: Server| async move {
            let Some(reply) = server.header(epoch).await? else {
                return Ok(None);
            };
            if reply.batch.header.epoch != epoch {
                return Err(Invalid::Coverage.into());
            }
            self.verify_header(&reply.batch).await?;
            Ok(Some(reply.batch))
        };
        let read = || self.first_answer(self.all_servers(), ask);
        let Some(signed) = &self.despite_hearsay(read, || epoch).await? else {
            return Ok(None);
        };
        if signed.header.entries.count == 0 {
            return Ok(Some(Entries::default()));
        }
        let ask = |server: Server| async move {
            let bytes = server.bytes_of(signed).await?;
            if FinalBatch::header_of(&bytes)?.header != signed.header {
                return Err(Invalid::Contents.into());
            }
            let batch = FinalBatch::from_bytes(&bytes)?;
            match batch.is_hollow() {
                true => Err(Error::NoEntries(epoch)),
                false => Ok(Some(batch.entries)),
            }
        };
        self.ask_validators(ask).await
    }
}
