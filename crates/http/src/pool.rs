use std::sync::Arc;
use std::time::Duration;

use tidemark_types::RefusalCode;
use tokio::sync::Semaphore;
use tokio::task::spawn_blocking;
use tokio::time::timeout;

use crate::Result;

/// How long work may wait for its turn.
const PATIENCE: Duration = Duration::from_secs(5);

/// A few threads for work that reads the disk or takes a while, so that it never holds up receipts.
pub struct Pool(Arc<Semaphore>);

impl Pool {
    /// A pool that does this many things at once.
    pub fn new(threads: usize) -> Self {
        Self(Arc::new(Semaphore::new(threads)))
    }

    /// Does the work in its turn, or refuses as busy if that is long in coming.
    pub async fn run<T: Send + 'static>(
        &self,
        work: impl FnOnce() -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let busy = RefusalCode::Busy.retry_after(1000);
        let turn = timeout(PATIENCE, self.0.clone().acquire_owned()).await.map_err(|_| busy)?;
        // The turn goes with the work, which carries on even if its client hangs up.
        let done = spawn_blocking(move || (work(), turn).0).await;
        done.map_err(|_| busy)?
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;

    use super::*;

    #[tokio::test]
    async fn hanging_up_does_not_free_a_turn_until_the_work_is_done() {
        let pool = Pool::new(1);
        let (finish, finished) = mpsc::channel::<()>();
        let moment = Duration::from_millis(50);
        assert!(timeout(moment, pool.run(move || Ok(finished.recv()))).await.is_err());
        assert!(timeout(moment, pool.run(|| Ok(()))).await.is_err());
        drop(finish);
        assert!(pool.run(|| Ok(())).await.is_ok());
    }
}
