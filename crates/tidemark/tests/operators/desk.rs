//! One person's folder, and the commands that they run in it.

use std::collections::BTreeMap;
use std::fs;
use std::os::unix::fs::{MetadataExt, chown};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Command, Output};
use std::time::{Duration, Instant, SystemTime};

use serde_json::Value;

const PROGRAM: &str = env!("CARGO_BIN_EXE_tidemark");
const NOBODY: u32 = 65534;

pub struct Desk {
    pub name: &'static str,
    pub folder: PathBuf,
}

impl Desk {
    pub fn new(root: &Path, name: &'static str) -> Self {
        let folder = root.join(name);
        fs::create_dir_all(&folder).unwrap();
        Self { name, folder }
    }

    /// If the tests run as root, gives this folder to another user, as the guide does for a service.
    pub fn give_to_a_user_of_its_own(&self) {
        if rustix::process::geteuid().is_root() {
            // That user may have no way into the folder where the program was built.
            let copy = self.folder.with_file_name("program");
            if !copy.exists() && fs::hard_link(PROGRAM, &copy).is_err() {
                assert!(
                    Command::new("cp")
                        .arg(PROGRAM)
                        .arg(copy)
                        .status()
                        .unwrap()
                        .success()
                );
            }
            for path in contents(&self.folder).keys().chain([&self.folder]) {
                chown(path, Some(NOBODY), Some(NOBODY)).unwrap();
            }
        }
    }

    pub fn has_a_user_of_its_own(&self) -> bool {
        self.folder.metadata().unwrap().uid() != rustix::process::geteuid().as_raw()
    }

    /// A command that is run by the folder's owner.
    pub fn service(&self, line: &str) -> Command {
        if !self.has_a_user_of_its_own() {
            return self.command(line);
        }
        let mut command = self.command_of(&self.folder.with_file_name("program"), line);
        command.uid(NOBODY).gid(NOBODY);
        command
    }

    pub fn command(&self, line: &str) -> Command {
        self.command_of(PROGRAM.as_ref(), line)
    }

    /// The word `NOW` stands for the time at which the command is made.
    fn command_of(&self, program: &Path, line: &str) -> Command {
        let now = humantime::format_rfc3339(SystemTime::now());
        let line = line.replace(" NOW", &format!(" {now}"));
        let mut command = Command::new(program);
        command
            .args(line.split_whitespace())
            .current_dir(&self.folder)
            .env_clear()
            .env("TIDEMARK_COMPUTE_TIME", "0s");
        command
    }

    pub fn attempt(&self, line: &str) -> Output {
        self.command(line).output().unwrap()
    }

    /// What a command that must succeed prints.
    pub fn run(&self, line: &str) -> String {
        let output = self.attempt(line);
        assert!(output.status.success(), "{line}: {output:?}");
        String::from_utf8(output.stdout).unwrap()
    }

    pub fn json(&self, line: &str) -> Value {
        serde_json::from_str(&self.run(&format!("{line} --json"))).unwrap()
    }

    /// Checks that a command fails with one line that holds `words`, and changes nothing on disk.
    #[track_caller]
    pub fn refuses(&self, line: &str, words: &str) {
        let before = contents(&self.folder);
        let error = error_of(&mut self.command(line));
        assert!(error.contains(words), "{line}: {error}");
        assert!(before == contents(&self.folder), "{line} changed the disk");
    }

    /// The files in this folder that have `part` in their names.
    pub fn files_named(&self, part: &str) -> Vec<String> {
        let entries = fs::read_dir(&self.folder).unwrap();
        let names = entries.map(|entry| entry.unwrap().file_name().into_string().unwrap());
        names.filter(|name| name.contains(part)).collect()
    }

    pub fn read(&self, file: &str) -> String {
        fs::read_to_string(self.folder.join(file)).unwrap()
    }

    pub fn write(&self, file: &str, text: impl AsRef<[u8]>) {
        fs::write(self.folder.join(file), text).unwrap();
    }
}

/// The one line with which a command fails.
#[track_caller]
pub fn error_of(command: &mut Command) -> String {
    let output = command.output().unwrap();
    let error = String::from_utf8(output.stderr).unwrap();
    assert_eq!(
        (output.status.code(), error.lines().count()),
        (Some(1), 1),
        "{command:?}: {error}"
    );
    error
}

/// Everything under a folder, with each file's bytes.
pub fn contents(folder: &Path) -> BTreeMap<PathBuf, Vec<u8>> {
    let mut all = BTreeMap::new();
    for path in fs::read_dir(folder)
        .unwrap()
        .map(|entry| entry.unwrap().path())
    {
        if path.is_dir() {
            all.extend(contents(&path));
        }
        all.insert(path.clone(), fs::read(path).unwrap_or_default());
    }
    all
}

#[track_caller]
pub fn eventually(what: &str, mut holds: impl FnMut() -> bool) {
    let deadline = Instant::now() + Duration::from_secs(60);
    while !holds() {
        assert!(Instant::now() < deadline, "gave up waiting until {what}");
        std::thread::sleep(Duration::from_millis(50));
    }
}
