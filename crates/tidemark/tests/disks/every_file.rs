//! Damages each file of each kind of folder in turn, at a seeded place: first with a flipped bit, and then
//! with a sector that cannot be read. The server must start, and give the answers that the others give.

use std::ffi::{OsStr, OsString};
use std::fs;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use tidemark_client::Server;
use tidemark_lab::mesh::Node;
use tidemark_types::{Epoch, Hash};

use crate::attestations::{change_the_coin, until_erased};
use crate::away::compile;
use crate::observer::Observer;
use crate::rig::{PATIENCE, Rig, SEED, VALIDATORS, until};
use crate::sectors::BAD_SECTOR;

/// A mesh that has had a vote, an amendment and a handover, and the hashes of its batches so far.
struct Trials {
    rig: Rig,
    anchored: Vec<Hash>,
    library: PathBuf,
    dice: StdRng,
}

type Settings<'a> = &'a [(&'a str, &'a OsStr)];

impl Trials {
    async fn new() -> Self {
        let rig = Rig::start_after_gaps(20).await;
        rig.save().await;
        rig.until_final(0, change_the_coin(&rig).await).await;
        until_erased(&rig, 0).await;
        rig.save().await;
        Self {
            anchored: rig.anchored().await,
            library: compile(&rig, BAD_SECTOR),
            dice: StdRng::seed_from_u64(SEED),
            rig,
        }
    }

    /// For each file and kind of damage: stops a server, does the damage, and has it checked.
    async fn play(
        &mut self,
        files: Vec<PathBuf>,
        stop: impl Fn(&Rig),
        check: impl AsyncFn(&Self, &Path, Settings),
    ) {
        for (file, is_flipped) in files.iter().flat_map(|it| [(it, true), (it, false)]) {
            stop(&self.rig);
            let Some(about) = file.metadata().ok().filter(|it| it.len() > 0) else {
                continue;
            };
            let bit = self.dice.random_range(0..8 * about.len());
            println!(
                "{file:?}: bit {bit} of {} bytes, flipped: {is_flipped}",
                about.len()
            );
            let mut settings = Vec::<(_, OsString)>::new();
            if is_flipped {
                flip(file, bit);
            } else {
                settings.push(("LD_PRELOAD", self.library.clone().into()));
                settings.push(("BAD_FILE", about.ino().to_string().into()));
                settings.push(("BAD_BYTE", (bit / 8).to_string().into()));
            }
            let settings = Vec::from_iter(settings.iter().map(|it| (it.0, it.1.as_os_str())));
            check(self, file, &settings).await;
            if is_flipped && is_secret(file) {
                flip(file, bit);
            }
        }
    }

    /// Until a server has mended itself it may refuse to answer, but it must never answer wrongly.
    async fn assert_right(&self, server: &Server) {
        for (epoch, hash) in (0..).map(Epoch).zip(&self.anchored) {
            let header = until("a batch", async || server.header(epoch).await.ok()).await;
            assert_eq!(header.map(|it| it.hash), Some(*hash), "epoch {epoch}");
        }
        let handovers = until("the handovers", async || server.handovers(0).await.ok()).await;
        assert_eq!(handovers.len(), 1);
    }
}

fn flip(path: &Path, bit: u64) {
    let file = fs::File::options().read(true).write(true).open(path);
    let (file, mut byte) = (file.unwrap(), [0]);
    file.read_exact_at(&mut byte, bit / 8).unwrap();
    (file.write_all_at(&[byte[0] ^ 1 << (bit % 8)], bit / 8)).unwrap();
}

/// The files under a folder, but for links, and the settings that the operator wrote.
fn files_in(folder: &Path) -> Vec<PathBuf> {
    let mut files = Vec::new();
    for path in fs::read_dir(folder).unwrap().map(|it| it.unwrap().path()) {
        if path.is_dir() {
            files.extend(files_in(&path));
        } else if !path.is_symlink() && path.extension().is_none_or(|it| it != "toml") {
            files.push(path);
        }
    }
    files.sort();
    files
}

/// Nobody else holds these.
fn is_secret(file: &Path) -> bool {
    file.extension()
        .is_some_and(|it| it == "key" || it == "share")
}

async fn damage_a_validator(in_data_folder: bool) {
    let (mut trials, node) = (Trials::new().await, VALIDATORS[0]);
    let data = trials.rig.mesh.network.disk(node);
    let mut files = files_in(data.parent().unwrap());
    files.retain(|it| it.starts_with(&data) == in_data_folder);
    let check = async |trials: &Trials, file: &Path, settings: Settings| {
        let (rig, logged) = (&trials.rig, trials.rig.log(node).len());
        rig.mesh.launch_with(node, settings).unwrap();
        if is_secret(file) {
            let name = file.file_name().unwrap().to_str().unwrap();
            let names_it = async || rig.log(node)[logged..].contains(name).then_some(());
            return until("an error that names the file", names_it).await;
        }
        // It gives up what it cannot read only while all the others say that they vote, and on a busy
        // machine they may not. A service manager would then start it again.
        for _ in 0..3 {
            let is_ready = rig.mesh.until_ready(node, PATIENCE).await.is_ok();
            if !is_ready && !settings.is_empty() && rig.mesh.process_id(node).is_none() {
                for other in &VALIDATORS[1..] {
                    rig.until_ready(*other).await;
                }
                rig.mesh.launch_with(node, settings).unwrap();
            }
        }
        rig.mesh.until_ready(node, PATIENCE).await.unwrap();
        trials.assert_right(&rig.server(0)).await;
    };
    trials
        .play(files, |rig| rig.mesh.kill(&[node]), check)
        .await;

    // Every receipt now needs its ack.
    trials.rig.mesh.kill(&[node]);
    trials.rig.resume(&[node]).await;
    trials.rig.mesh.kill(&[VALIDATORS[1]]);
    trials.rig.save().await;
}

#[tokio::test]
async fn no_file_of_a_validators_data_folder_stops_its_start() {
    damage_a_validator(true).await;
}

#[tokio::test]
async fn nor_does_one_of_its_key_folder_unless_it_is_a_secret() {
    damage_a_validator(false).await;
}

#[tokio::test]
async fn nor_does_one_of_the_anchor_log() {
    let (mut trials, node) = (Trials::new().await, Node::Anchor);
    let network = trials.rig.client.genesis().hash();
    let spares = (trials.rig.folder.path()).join(format!("network-{network:.8}.handovers"));
    let files = [trials.rig.mesh.network.disk(node), spares].map(|it| files_in(&it));
    let check = async |trials: &Trials, _: &Path, settings: Settings| {
        let rig = &trials.rig;
        rig.mesh.launch_with(node, settings).unwrap();
        rig.mesh.until_ready(node, PATIENCE).await.unwrap();
        trials.assert_right(rig.client.anchor()).await;
        rig.save().await;
    };
    (trials.play(files.concat(), |rig| rig.mesh.kill(&[node]), check)).await;
}

#[tokio::test]
async fn nor_does_one_of_an_observer() {
    let mut trials = Trials::new().await;
    drop(Observer::start(&trials.rig, "observer", &[]).await);
    let files = files_in(&trials.rig.folder.path().join("observer"));
    let check = async |trials: &Trials, _: &Path, settings: Settings| {
        let observer = Observer::launch_with(&trials.rig, "observer", &[], settings);
        observer.until_whole().await;
        trials.assert_right(&observer.server).await;
    };
    trials.play(files, |_| {}, check).await;
}
