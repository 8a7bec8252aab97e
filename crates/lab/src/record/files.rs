//! A record on disk.
//!
//! | file | written by | holds |
//! |---|---|---|
//! | `load-I.json` | shard I of the load, at its end | a [`Manifest`] |
//! | `sends-I.zst` | the same, as it goes | each [`Sent`], encoded end to end and compressed |
//! | `genesis.json`, `handovers.json`, `amendments.json`, `batches.bin`, `reports.json` | [`collect`](super::collect()) | what the mesh held afterwards |
//! | `conditions.json` | whoever played the faults, if anyone | the [`RunConditions`] |

use std::fs::{self, File};
use std::io::{BufRead, BufReader, BufWriter, Write};
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use rayon::prelude::*;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tidemark_types::{AmendmentLog, Epoch, FinalBatch, Genesis, Hash, files};

use super::{
    Asks, EpochReport, HeldConnections, OutcomeWait, RecordedBatch, RecoveryReport, RunConditions,
    RunRecord, Sent, Sighting, registries,
};
use crate::workload::Manners;

const GENESIS: &str = "genesis.json";
const HANDOVERS: &str = "handovers.json";
const AMENDMENTS: &str = "amendments.json";
const BATCHES: &str = "batches.bin";
const REPORTS: &str = "reports.json";
const CONDITIONS: &str = "conditions.json";

/// One shard's account of its run, all but the sends.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Manifest {
    pub genesis: Hash,
    pub shards: u32,
    pub measured: Range<Epoch>,
    pub anchored: Vec<Sighting>,
    pub reports: Vec<EpochReport>,
    pub recoveries: Vec<RecoveryReport>,
    #[serde(default)]
    pub outcome_waits: Vec<OutcomeWait>,
    #[serde(default)]
    pub asks: Asks,
    #[serde(default)]
    pub held: HeldConnections,
    /// These two decide which shard sends for whom, so all shards must have the same.
    #[serde(default)]
    pub manners: Manners,
    #[serde(default)]
    pub per_region: Vec<u16>,
    pub ended_ms: u64,
}

impl Manifest {
    pub(crate) fn save(&self, folder: &Path, shard: u32) -> Result<()> {
        write_json(&folder.join(format!("load-{shard}.json")), self)
    }

    pub(super) fn open(folders: &[PathBuf], shard: u32) -> Result<Self> {
        read_json(&find(folders, &format!("load-{shard}.json"))?)
    }
}

/// One shard's sends. Compression takes each from 75 bytes to about 11, since hashes repeat.
pub(crate) struct SendLog(BufWriter<zstd::Encoder<'static, File>>);

impl SendLog {
    pub(crate) fn create(folder: &Path, shard: u32) -> Result<Self> {
        fs::create_dir_all(folder)?;
        let path = folder.join(format!("sends-{shard}.zst"));
        let file =
            File::create(&path).with_context(|| format!("can't write {}", path.display()))?;
        Ok(Self(BufWriter::new(zstd::Encoder::new(
            file,
            zstd::DEFAULT_COMPRESSION_LEVEL,
        )?)))
    }

    pub(crate) fn append(&mut self, sent: &Sent) -> Result<()> {
        Ok(BorshSerialize::serialize(sent, &mut self.0)?)
    }

    pub(crate) fn finish(self) -> Result<()> {
        self.0
            .into_inner()
            .map_err(|error| error.into_error())?
            .finish()?;
        Ok(())
    }

    fn read(folders: &[PathBuf], shard: u32, sends: &mut Vec<Sent>) -> Result<()> {
        let path = find(folders, &format!("sends-{shard}.zst"))?;
        let mut read = || -> Result<()> {
            let mut log = BufReader::new(zstd::Decoder::new(File::open(&path)?)?);
            while !log.fill_buf()?.is_empty() {
                sends.push(Sent::deserialize_reader(&mut log)?);
            }
            Ok(())
        };
        read().with_context(|| format!("can't read {}", path.display()))
    }
}

/// Writes what the mesh held afterwards. The batches are in their compact form.
pub(super) fn save_collected(
    folder: &Path,
    genesis: &Genesis,
    amendments: &AmendmentLog,
    batches: &[Vec<u8>],
    reports: &[EpochReport],
) -> Result<()> {
    write_json(&folder.join(GENESIS), genesis.charter())?;
    write_json(
        &folder.join(HANDOVERS),
        &genesis.handovers_after(0).collect::<Vec<_>>(),
    )?;
    write_json(&folder.join(AMENDMENTS), &Vec::from_iter(amendments.iter()))?;
    write_json(&folder.join(REPORTS), &reports)?;
    Ok(fs::write(
        folder.join(BATCHES),
        tidemark_types::encode(&batches),
    )?)
}

impl RunConditions {
    /// Adds these conditions to the record in `folder`.
    pub fn save(&self, folder: &Path) -> Result<()> {
        write_json(&folder.join(CONDITIONS), self)
    }
}

impl RunRecord {
    /// Reads one run's record, whose shards may be in different folders.
    pub fn open(folders: &[PathBuf]) -> Result<Self> {
        let Manifest {
            genesis: hash,
            shards,
            measured,
            anchored,
            mut reports,
            recoveries,
            ended_ms,
            manners,
            per_region,
            ..
        } = Manifest::open(folders, 0)?;
        let genesis_path = find(folders, GENESIS).context("the batches have not been collected")?;
        let mut genesis = files::read_genesis(&genesis_path)?;
        for handover in read_json::<Vec<_>>(&find(folders, HANDOVERS)?)? {
            genesis
                .restore(&handover)
                .context("the collected handovers are damaged")?;
        }
        let genesis = Arc::new(genesis);
        ensure!(
            genesis.hash() == hash,
            "the batches were collected from another mesh"
        );

        let (mut sends, mut outcome_waits) = (Vec::new(), Vec::new());
        let (mut asks, mut held) = (Asks::default(), HeldConnections::default());
        for shard in 0..shards {
            let other = Manifest::open(folders, shard)?;
            let same_run =
                (other.genesis, other.shards, &other.measured) == (hash, shards, &measured);
            ensure!(same_run, "shard {shard} is from another run than shard 0");
            ensure!(
                (other.manners, &other.per_region) == (manners, &per_region),
                "shard {shard} was given other options than shard 0"
            );
            asks += other.asks;
            held += other.held;
            SendLog::read(folders, shard, &mut sends)?;
            outcome_waits.extend(other.outcome_waits);
        }
        reports.extend(read_json::<Vec<EpochReport>>(&find(folders, REPORTS)?)?);

        let batches: Vec<Vec<u8>> = tidemark_types::decode(&fs::read(find(folders, BATCHES)?)?)?;
        let batches: Vec<_> = (batches.par_iter())
            .map(|bytes| {
                Ok(RecordedBatch::from(&FinalBatch::from_untrusted(
                    &genesis, bytes,
                )?))
            })
            .collect::<Result<_>>()
            .context("the collected batches are damaged")?;
        let mut amendments = AmendmentLog::default();
        if let Ok(path) = find(folders, AMENDMENTS) {
            for signed in read_json::<Vec<_>>(&path)? {
                amendments.insert(signed);
            }
        }
        let headers = batches.iter().map(|it| &it.header);
        let registries = registries::by_epoch(&genesis, headers, &amendments);
        let conditions = find(folders, CONDITIONS)
            .ok()
            .map(|path| read_json(&path))
            .transpose()?;
        Ok(Self {
            genesis,
            measured,
            sends,
            outcome_waits,
            asks,
            held,
            anchored,
            reports,
            recoveries,
            strains: Vec::new(),
            batches,
            registries,
            conditions: conditions.unwrap_or_default(),
            ended_ms,
        })
    }
}

fn find(folders: &[PathBuf], name: &str) -> Result<PathBuf> {
    let mut paths = folders.iter().map(|folder| folder.join(name));
    paths
        .find(|path| path.exists())
        .with_context(|| format!("the record has no {name}"))
}

fn read_json<T: DeserializeOwned>(path: &Path) -> Result<T> {
    serde_json::from_str(&files::read_json_text(path)?)
        .with_context(|| format!("can't read {}", path.display()))
}

fn write_json(path: &Path, value: &impl Serialize) -> Result<()> {
    let write = || -> Result<()> {
        let mut file = BufWriter::new(File::create(path)?);
        serde_json::to_writer(&mut file, value)?;
        Ok(file.flush()?)
    };
    write().with_context(|| format!("can't write {}", path.display()))
}
