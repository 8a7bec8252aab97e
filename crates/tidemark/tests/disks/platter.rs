//! A simulated disk under one real process. It tells what is on the disk from what is only in the
//! page cache, and can make chosen calls fail.
//!
//! `platter.c` does the work, from inside the unmodified `tidemark` program. It tracks the contents
//! of files. Their names count as durable at once.

use std::ffi::OsStr;
use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::process::{Command, Output};
use std::time::SystemTime;

use rustix::io::Errno;
use tidemark_lab::mesh::Node;
use tidemark_store::frame;

use crate::rig::{Rig, assert_succeeds, until};

/// The `nth` call of one kind, on paths with one ending, or on any if that is `*`.
#[derive(Clone, Copy, Debug)]
pub struct Point {
    pub call: &'static str,
    pub path: &'static str,
    pub nth: u32,
}

/// What becomes of the bytes that a failed call was about.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Fate {
    /// They miss the disk, which then works again.
    Hiccup,
    /// They miss the disk, which fails from then on, and the power is cut before the next start.
    Lost,
    /// The same, but they do reach the disk.
    Kept,
    /// They miss the disk, which fails from then on, and the next start finds them in the cache.
    Cached,
}

#[derive(Clone, Copy, Debug)]
pub struct Fault {
    pub point: Point,
    pub error: Errno,
    pub fate: Fate,
}

pub struct Platter<'a> {
    rig: &'a Rig,
    node: Node,
    data: PathBuf,
    twins: PathBuf,
    library: PathBuf,
}

impl<'a> Platter<'a> {
    /// Kills a process, and takes what its folder holds to be on the disk.
    pub fn under(rig: &'a Rig, node: Node) -> Self {
        let library = rig.folder.path().join("platter.so");
        let source = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/disks/platter.c");
        let mut compile = Command::new("cc");
        compile
            .args(["-shared", "-fPIC", "-O1", "-pthread", source, "-o"])
            .arg(&library);
        assert_succeeds(compile.output().unwrap());

        rig.mesh.kill(&[node]);
        let data = fs::canonicalize(rig.mesh.network.disk(node)).unwrap();
        let platter = Self {
            rig,
            node,
            twins: data.with_file_name("platter"),
            data,
            library,
        };
        platter.sync_everything();
        platter
    }

    /// Makes the disk hold just what the folder does.
    pub fn sync_everything(&self) {
        let _ = fs::remove_dir_all(&self.twins);
        fs::create_dir(&self.twins).unwrap();
        for file in files(&self.data) {
            fs::copy(&file, self.twin(&file)).unwrap();
        }
    }

    /// Makes the disk hold none of the folder, as just after a copy.
    pub fn sync_nothing(&self) {
        fs::remove_dir_all(&self.twins).unwrap();
        fs::create_dir(&self.twins).unwrap();
    }

    /// The files that were last written before this time, and that the process has not synced.
    pub fn unsynced_from_before(&self, time: SystemTime) -> Vec<PathBuf> {
        let is_old = |it: &PathBuf| it.metadata().unwrap().modified().unwrap() < time;
        let is_unsynced = |it: &PathBuf| !self.twin(it).exists();
        Vec::from_iter(
            files(&self.data)
                .into_iter()
                .filter(is_old)
                .filter(is_unsynced),
        )
    }

    /// Kills the process, and makes the folder hold just what the disk does.
    pub fn cut_power(&self) {
        self.rig.mesh.kill(&[self.node]);
        for file in files(&self.data) {
            fs::write(&file, self.durable(&file)).unwrap();
        }
    }

    /// Runs a command beside the stopped process, on the same disk.
    pub fn run(&self, command: &mut Command) -> Output {
        command
            .env("LD_PRELOAD", &self.library)
            .env("PLATTER", &self.twins);
        command.env("PLATTER_HOME", self.data.parent().unwrap());
        command.env("PLATTER_FAULT", "").output().unwrap()
    }

    /// Starts the process, on a disk that works unless there is a fault.
    pub fn launch(&self, fault: Option<Fault>) {
        let orders = fault.map_or(String::new(), |Fault { point, error, fate }| {
            let (kept, lasting) = (u8::from(fate == Fate::Kept), u8::from(fate != Fate::Hiccup));
            let (Point { call, path, nth }, error) = (point, error.raw_os_error());
            format!("{call} {path} {nth} {error} {kept} {lasting}")
        });
        let variables = [
            ("LD_PRELOAD", self.library.as_os_str()),
            ("PLATTER", self.twins.as_os_str()),
            ("PLATTER_HOME", self.data.parent().unwrap().as_os_str()),
            ("PLATTER_FAULT", OsStr::new(&orders)),
        ];
        self.rig.mesh.launch_with(self.node, &variables).unwrap();
    }

    /// Starts the process, and repeats `meanwhile` until the fault has stopped it. The end of its
    /// log must name the file, the error and the remedy.
    pub async fn expect_stop(&self, fault: Fault, meanwhile: impl AsyncFn()) {
        let (mesh, logged) = (&self.rig.mesh, self.rig.log(self.node).len());
        let deaths = mesh.deaths().len();
        self.launch(Some(fault));
        let stopped = async || {
            meanwhile().await;
            mesh.deaths().get(deaths).cloned()
        };
        let death = until(&format!("a stop after {fault:?}"), stopped).await;
        assert!(
            death.starts_with(&format!("{} ended unasked (exit status: 1)", self.node)),
            "{death}"
        );

        let log = self.rig.log(self.node).split_off(logged);
        assert!(
            log.contains("platter: failing"),
            "it stopped before {fault:?}: {death}"
        );
        let advice = match fault.error {
            Errno::NOSPC => "is full: make room and start again",
            _ => "(Input/output error (os error 5)): check the disk and start again",
        };
        let (last, place) = (log.lines().last().unwrap(), format!("/{}", self.node));
        let clear = last.starts_with("error: ") && last.contains(&place) && last.contains(advice);
        assert!(clear, "after {fault:?} it said: {last}");
    }

    /// How many batches a power cut would leave.
    pub fn durable_batches(&self) -> u64 {
        let archive = self.durable(&self.data.join("batches.records"));
        let (mut rest, mut count) = (&archive[..], 0);
        while let Some(batch) = frame::parse(rest, count) {
            (rest, count) = (&rest[frame::HEADER + batch.len()..], count + 1);
        }
        count
    }

    /// What a power cut would leave of the write-ahead log's files, end to end.
    pub fn durable_wal(&self) -> Vec<u8> {
        files(&self.data.join("journal"))
            .iter()
            .flat_map(|file| self.durable(file))
            .collect()
    }

    fn durable(&self, file: &Path) -> Vec<u8> {
        if file.exists() {
            fs::read(self.twin(file)).unwrap_or_default()
        } else {
            Vec::new()
        }
    }

    fn twin(&self, file: &Path) -> PathBuf {
        self.twins.join(file.metadata().unwrap().ino().to_string())
    }
}

fn files(path: &Path) -> Vec<PathBuf> {
    match fs::read_dir(path) {
        Ok(entries) => entries
            .flat_map(|entry| files(&entry.unwrap().path()))
            .collect(),
        Err(_) => Vec::from_iter(path.is_file().then(|| path.to_owned())),
    }
}
