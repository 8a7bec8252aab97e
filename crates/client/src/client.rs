use std::num::NonZeroUsize;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use parking_lot::Mutex;
use quick_cache::sync::Cache;
use tidemark_types::api::Addresses;
use tidemark_types::{
    Epoch, Genesis, Hash, Invalid, JamProof, Receipt, SignedHeader, ValidatorId, ValidatorSet,
};

use crate::roster::KnownEras;
use crate::{Directory, EraRoster, Error, Server};

/// Several seconds' worth of the parcels of a busy mesh.
const REMEMBERED_QUORUMS: usize = 16_384;

/// How a [`Client`] behaves.
#[derive(Clone, Copy, Debug)]
pub struct Options {
    /// How long to keep trying for a receipt.
    pub patience: Duration,
    /// How many connections to use in turn with each server. One carries thousands of requests.
    pub connections: NonZeroUsize,
}

impl Default for Options {
    fn default() -> Self {
        Self {
            patience: Duration::from_secs(15),
            connections: NonZeroUsize::MIN,
        }
    }
}

/// A way to reach one mesh. Clones share their connections, which are opened when first needed.
#[derive(Clone)]
pub struct Client {
    genesis: Arc<Genesis>,
    pub(crate) options: Options,
    pub(crate) known: Arc<KnownEras>,
    /// By era, as far as they have been needed.
    pub(crate) rosters: Arc<Mutex<Vec<Arc<EraRoster>>>>,
    anchor: Server,
    /// Hashes of signed headers, signatures included, that have been verified.
    verified: Arc<Cache<Hash, ()>>,
}

impl Client {
    /// A client with default options, for the genesis that the directory names.
    pub fn open(directory: &Directory) -> Result<Self, Error> {
        Self::new(
            Arc::new(directory.read_genesis()?),
            directory,
            Options::default(),
        )
    }

    /// A client with default options, given one validator's URL and the hash of the network's
    /// genesis. It fetches the genesis, and the other servers' URLs, from that validator.
    pub async fn connect(url: &str, network: Hash) -> Result<Self, Error> {
        let server = Server::at(url)?;
        let genesis = Genesis::new(server.get_json("genesis").await?).ok();
        let genesis = genesis.filter(|genesis| genesis.hash() == network);
        let genesis = genesis.ok_or_else(|| Error::OtherNetwork(url.to_owned()))?;
        let Addresses { validators, anchor } = server.get_json("directory").await?;
        let directory = Directory {
            genesis: Default::default(),
            validators,
            anchor,
        };
        Self::new(Arc::new(genesis), &directory, Options::default())
    }

    /// A client for a genesis that has already been read.
    pub fn new(
        genesis: Arc<Genesis>,
        directory: &Directory,
        options: Options,
    ) -> Result<Self, Error> {
        Self::remembering(
            KnownEras::new(genesis),
            directory,
            options,
            Arc::new(Cache::new(REMEMBERED_QUORUMS)),
        )
    }

    fn remembering(
        known: Arc<KnownEras>,
        directory: &Directory,
        options: Options,
        verified: Arc<Cache<Hash, ()>>,
    ) -> Result<Self, Error> {
        let genesis = known.genesis();
        let (listed, expected) = (directory.validators.len(), genesis.committee().size());
        if listed != expected {
            return Err(Error::ValidatorCount { listed, expected });
        }
        let server = |url: &String| Server::new(url, options.connections, Some(&known));
        let founders = directory
            .validators
            .iter()
            .map(server)
            .collect::<Result<_, _>>()?;
        Ok(Self {
            rosters: Arc::new(Mutex::new(vec![Arc::new(EraRoster::founding(
                &genesis, founders,
            ))])),
            anchor: server(&directory.anchor)?,
            genesis,
            options,
            known,
            verified,
        })
    }

    /// A client with connections of its own, which need not verify again what this one has.
    pub fn sibling(&self, directory: &Directory) -> Result<Self, Error> {
        Self::remembering(
            self.known.clone(),
            directory,
            self.options,
            self.verified.clone(),
        )
    }

    /// The genesis that it was given. [`eras`](Self::eras) has what it has learned since.
    pub fn genesis(&self) -> &Arc<Genesis> {
        &self.genesis
    }

    /// The epoch in progress, by this machine's clock.
    pub fn current_epoch(&self) -> Epoch {
        self.genesis.epoch_at(unix_ms())
    }

    /// A validator of the genesis or its [successor](EraRoster::successor), to ask directly.
    pub fn validator(&self, founder: ValidatorId) -> Server {
        let roster = self.roster();
        roster.server(roster.successor(founder)).clone()
    }

    /// The anchor log, to ask directly.
    pub fn anchor(&self) -> &Server {
        &self.anchor
    }

    /// Verifies a receipt. All of a parcel's receipts share their acks, which are checked once.
    pub(crate) async fn verify(&self, receipt: &Receipt) -> Result<(), Invalid> {
        receipt.verify_inclusion()?;
        let key = match receipt {
            Receipt::Acked { parcel, .. } => Hash::tagged("acked", parcel),
            Receipt::Listed { batch, .. } => Hash::tagged("listed", batch),
        };
        self.verified
            .get_or_insert_async(&key, async { receipt.verify(&self.eras()) })
            .await
    }

    /// The validators that are overloaded, if a reply's header proves that a quorum of them are now.
    pub(crate) async fn jammed(&self, genesis: &Genesis, header: &[u8]) -> Option<ValidatorSet> {
        let proof = JamProof::from_header(header)
            .ok()
            .filter(|it| it.is_fresh(unix_ms()))?;
        let key = Hash::tagged("jam-proof", &proof);
        self.verified
            .get_or_insert_async(&key, async { proof.verify(genesis) })
            .await
            .ok()?;
        Some(proof.signatures.signers)
    }

    /// Verifies the signatures on a batch's header, unless these very ones have been verified.
    pub(crate) async fn verify_header(&self, batch: &SignedHeader) -> Result<(), Invalid> {
        let key = Hash::tagged("listed", batch);
        self.verified
            .get_or_insert_async(&key, async { batch.verify(&self.eras()) })
            .await
    }
}

/// This machine's clock, in the milliseconds that a genesis counts.
pub fn unix_ms() -> u64 {
    SystemTime::UNIX_EPOCH
        .elapsed()
        .map_or(0, |elapsed| elapsed.as_millis() as u64)
}
