//! Gives each process its own wall clock, which a test can step without root.
//!
//! `clock.c` is preloaded into the unmodified `tidemark` program, and adds an offset to the time. A
//! clock stays wrong across a restart, as a machine's would.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, Result, ensure};

use super::Node;

const LIBRARY: &str = "clock.so";

/// The folder that holds the library, and each process's offset from the true time.
pub struct Clocks(PathBuf);

impl Clocks {
    /// Builds the library with the system's C compiler, and sets every clock right.
    pub fn build(folder: &Path, nodes: impl Iterator<Item = Node>) -> Result<Self> {
        let (clocks, source) = (Self(folder.to_owned()), folder.join("clock.c"));
        fs::create_dir_all(folder)?;
        fs::write(&source, include_str!("clock.c"))?;
        let mut compile = Command::new("cc");
        compile
            .args(["-shared", "-fPIC", "-O2"])
            .arg(source)
            .arg("-ldl");
        let built = compile.arg("-o").arg(folder.join(LIBRARY)).status();
        let advice = "stepping clocks needs a working C compiler, named `cc`";
        ensure!(built.context(advice)?.success(), advice);
        for node in nodes {
            fs::write(clocks.offset_file(node), 0i64.to_ne_bytes())?;
        }
        Ok(clocks)
    }

    /// Makes a process that is about to start go by its own clock.
    pub fn attach(&self, node: Node, command: &mut Command) {
        command
            .env("LD_PRELOAD", self.0.join(LIBRARY))
            .env("CLOCK_OFFSET", self.offset_file(node));
    }

    /// Moves a process's wall clock at once: forward, or back if `by_ms` is negative.
    pub fn step(&self, node: Node, by_ms: i64) -> Result<()> {
        let file = File::options()
            .read(true)
            .write(true)
            .open(self.offset_file(node))?;
        let mut offset = [0; 8];
        file.read_exact_at(&mut offset, 0)?;
        let offset_ms = i64::from_ne_bytes(offset).saturating_add(by_ms);
        Ok(file.write_all_at(&offset_ms.to_ne_bytes(), 0)?)
    }

    fn offset_file(&self, node: Node) -> PathBuf {
        self.0.join(node.to_string())
    }
}

#[cfg(test)]
mod tests {
    use std::io::{BufRead, BufReader, Write};
    use std::process::Stdio;

    use tidemark_client::unix_ms;

    use super::*;

    #[test]
    fn a_running_process_sees_each_step_of_its_own_clock_and_no_other() {
        let (folder, nodes) = (tempfile::tempdir().unwrap(), [0, 1].map(Node::Validator));
        let clocks = Clocks::build(folder.path(), nodes.into_iter()).unwrap();
        let mut shell = Command::new("bash");
        shell.args(["-c", "while read -r; do echo ${EPOCHREALTIME//[.,]/}; done"]);
        clocks.attach(nodes[0], &mut shell);
        let mut shell = shell
            .stdin(Stdio::piped())
            .stdout(Stdio::piped())
            .spawn()
            .unwrap();
        let mut readings = BufReader::new(shell.stdout.take().unwrap()).lines();

        for (node, by_ms, ahead_ms) in [(0, 2_999, 2_999), (1, 60_000, 2_999), (0, -9_998, -6_999)]
        {
            clocks.step(nodes[node], by_ms).unwrap();
            let before_ms = unix_ms() as i64;
            writeln!(shell.stdin.as_ref().unwrap()).unwrap();
            let read_ms = readings.next().unwrap().unwrap().parse::<i64>().unwrap() / 1000;
            assert!((before_ms..=unix_ms() as i64).contains(&(read_ms - ahead_ms)));
        }
        shell.wait().unwrap();
    }
}
