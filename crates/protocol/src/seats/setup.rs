//! What a process is given at each start, and which of its secrets each era needs.

use std::sync::Arc;

use tidemark_types::{Era, Genesis, SecretKey, ValidatorId};

use crate::subset::CoinKey;
use crate::{HistorySetup, Setup, Tuning};

/// The newest version of the protocol that this program speaks. It speaks every earlier one too.
pub const VERSION: u32 = 1;

/// What a process is given at each start.
pub struct ProcessSetup {
    /// The network, with every era that the disk knows of.
    pub genesis: Arc<Genesis>,
    /// The operator's key. An observer has none.
    pub key: Option<SecretKey>,
    /// The operator's secret shares of coin keys, for any eras. Each seat finds its own among them.
    pub shares: Vec<Vec<u8>>,
    /// The eras before this one are over, as the last [`Erasure`](crate::Erasure) said. The process
    /// takes no seat in them, whatever its data folder says.
    pub ended_before: u64,
    /// Where to fetch batches, and which to keep.
    pub history: HistorySetup,
    /// The newest version of the protocol that it speaks.
    pub version: u32,
    /// A random number, new at every start.
    pub nonce: u64,
    /// How many jobs the shell can run at once.
    pub workers: usize,
    /// Its timeouts and other waits.
    pub tuning: Tuning,
}

/// Why a process cannot take its seat in a committee that includes its key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each message is the documentation")]
pub enum SeatObstacle {
    #[error("it has no share of that committee's coin, which `tidemark ceremony join` writes")]
    Share,
    #[error("that committee speaks version {0} of the protocol, which takes a newer program")]
    Version(u32),
    #[error(
        "its key folder has no room for more batches that are not anchored: bring the anchor log \
         back, or make room on that disk"
    )]
    Room,
}

impl ProcessSetup {
    /// Our number in an era, if its committee has our key.
    pub(super) fn place_in(&self, era: &Era) -> Option<ValidatorId> {
        era.membership.validator_with(&self.key.as_ref()?.public())
    }

    /// What our seat in an era is given, if the era's committee has our key.
    pub(super) fn for_seat(
        &self,
        genesis: &Genesis,
        era: &Era,
    ) -> Result<Option<Setup>, SeatObstacle> {
        let Some((me, key)) = self.place_in(era).zip(self.key.clone()) else {
            return Ok(None);
        };
        let spoken = era.membership.council().version;
        if spoken > self.version {
            return Err(SeatObstacle::Version(spoken));
        }
        let mut shares = self.shares.iter();
        let coin = shares.find_map(|share| CoinKey::new(&era.membership, me, share).ok());
        Ok(Some(Setup {
            genesis: Arc::new(genesis.in_era(era)),
            key,
            coin: coin.ok_or(SeatObstacle::Share)?,
            version: self.version,
            nonce: self.nonce,
            workers: self.workers,
            tuning: self.tuning,
        }))
    }

    /// Takes out our shares of the coins that only the eras before this one use.
    pub(super) fn take_shares_before(&mut self, genesis: &Genesis, era: u64) -> Vec<Vec<u8>> {
        let eras = genesis.eras();
        let (ended, later) = eras.split_at(eras.partition_point(|it| it.number() < era));
        let is_kept = |coin: &Vec<u8>| later.iter().any(|it| it.membership.council().coin == *coin);
        let spent: Vec<_> = ended
            .iter()
            .filter(|it| !is_kept(&it.membership.council().coin))
            .filter_map(|it| Some((&it.membership, self.place_in(it)?)))
            .collect();
        let is_spent = |share: &mut Vec<u8>| {
            let mut eras = spent.iter();
            eras.any(|(era, me)| CoinKey::new(era, *me, share).is_ok())
        };
        self.shares.extract_if(.., is_spent).collect()
    }
}
