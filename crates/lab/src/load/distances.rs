//! Gives the clients that share connections what real ones would have learned before the run.

use std::time::Duration;

use futures_util::future::join_all;
use tidemark_client::{Client, Suspects};
use tidemark_types::ValidatorId;
use tokio::time::{Instant, timeout};

/// A validator that takes longer counts as this far away.
const FARTHEST: Duration = Duration::from_secs(2);

/// The round trips from one region to the validators of an era. By default none is known.
#[derive(Clone, Default)]
pub(super) struct Distances {
    era: u64,
    round_trips: Vec<(ValidatorId, Duration)>,
}

impl Distances {
    pub(super) async fn from(client: &Client) -> Self {
        let (roster, began_at) = (&client.roster(), Instant::now());
        let measure = async |id| match timeout(FARTHEST, roster.server(id).greet()).await {
            Ok(true) => (id, began_at.elapsed()),
            _ => (id, FARTHEST),
        };
        Self {
            era: roster.era.number(),
            round_trips: join_all(roster.committee().members().map(measure)).await,
        }
    }

    /// The experience of a client that knows these and nothing else.
    pub(super) fn suspects(&self) -> Suspects {
        Suspects::knowing(self.era, &self.round_trips)
    }
}
