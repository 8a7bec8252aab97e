//! Sleeping until a wall-clock time. Both the genesis and the record use Unix time.

use std::time::Duration;

use tidemark_client::unix_ms;

/// Sleeps until a time given in milliseconds since the Unix epoch.
pub async fn sleep_until_ms(due_ms: u64) {
    tokio::time::sleep(Duration::from_millis(due_ms.saturating_sub(unix_ms()))).await;
}
