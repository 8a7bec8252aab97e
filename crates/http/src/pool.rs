//! Runs blocking work, such as disk reads, on a bounded number of threads that clients share
//! fairly.

use tidemark_types::BusyReason;
use tokio::task::spawn_blocking;

use crate::{Account, Line, RETRY_MS, Result};

/// The extra memory that a request holds while it waits for the pool: the state of its handler and
/// middleware, and its places in the queues.
const WAITING_BYTES: usize = 2048;

/// A few threads for work that reads the disk or takes a while, so that it never holds up receipts.
pub struct Pool(Line);

impl Pool {
    /// A pool that does this many things at once.
    pub fn new(threads: u32) -> Self {
        Self(Line::new(threads))
    }

    /// Runs a client's work when its turn comes. Refuses as `busy` if the wait is too long.
    pub async fn run<T: Send + 'static>(
        &self,
        account: &Account,
        work: impl FnOnce() -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let _charge = account.client.charge(WAITING_BYTES);
        let turn = self.0.wait(account, 1).await?;
        // The permit moves into the task, because the work carries on even if the client
        // disconnects.
        let done = spawn_blocking(move || (work(), turn).0).await;
        // Work is cancelled only when the process is stopping.
        done.map_err(|_| BusyReason::QueueFull.retry_after(RETRY_MS))?
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;
    use std::time::Duration;

    use tokio::time::timeout;

    use super::*;

    #[tokio::test]
    async fn hanging_up_does_not_free_a_turn_until_the_work_is_done() {
        let (pool, account) = (Pool::new(1), Account::stranger([10, 0, 0, 1].into()));
        let (finish, finished) = mpsc::channel::<()>();
        let moment = Duration::from_millis(50);
        assert!(
            timeout(moment, pool.run(&account, move || Ok(finished.recv())))
                .await
                .is_err()
        );
        assert!(
            timeout(moment, pool.run(&account, || Ok(())))
                .await
                .is_err()
        );
        drop(finish);
        assert!(pool.run(&account, || Ok(())).await.is_ok());
    }
}
