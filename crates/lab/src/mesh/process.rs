//! Child processes that are killed when this process ends, however it ends.

use std::fs::File;
use std::io;
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{Child, Command, ExitStatus, Stdio};

use rustix::process::{Pid, Signal, kill_process};

/// A process group led by a shell that waits on a pipe from us, and kills the group when the pipe
/// closes. The kernel closes it however we end, and SIGKILL reaches paused processes too.
pub struct Tether(Child);

impl Tether {
    /// Starts the watching shell.
    pub fn new() -> io::Result<Self> {
        // A group that is orphaned while a member is paused gets SIGHUP.
        let script = "trap '' HUP; read -r _; kill -s KILL 0";
        let mut shell = Command::new("sh");
        shell.args(["-c", script]).process_group(0);
        shell
            .stdin(Stdio::piped())
            .stdout(Stdio::null())
            .stderr(Stdio::null())
            .spawn()
            .map(Self)
    }

    /// Starts `command` in the group, with its output appended to `log`.
    pub fn spawn(&self, command: &mut Command, log: &Path) -> io::Result<Process> {
        let log = File::options().create(true).append(true).open(log)?;
        command.process_group(Pid::from_child(&self.0).as_raw_nonzero().get());
        command
            .stdin(Stdio::null())
            .stdout(log.try_clone()?)
            .stderr(log)
            .spawn()
            .map(Process)
    }
}

impl Drop for Tether {
    fn drop(&mut self) {
        // Waiting closes the pipe first.
        let _ = self.0.wait();
    }
}

/// A running or paused child. Dropping it kills it with SIGKILL, and waits until it is gone.
pub struct Process(Child);

impl Process {
    /// The operating system's number for it.
    pub fn id(&self) -> u32 {
        self.0.id()
    }

    /// Freezes it, or wakes it. Its sockets stay open.
    pub fn set_paused(&mut self, paused: bool) -> io::Result<()> {
        if self.ended().is_none() {
            kill_process(
                Pid::from_child(&self.0),
                if paused { Signal::STOP } else { Signal::CONT },
            )?;
        }
        Ok(())
    }

    /// Sends it SIGKILL, without waiting.
    pub fn kill(&mut self) {
        let _ = self.0.kill();
    }

    /// How it ended, if it has.
    pub fn ended(&mut self) -> Option<ExitStatus> {
        self.0.try_wait().ok().flatten()
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        self.kill();
        let _ = self.0.wait();
    }
}

#[cfg(test)]
mod tests {
    use std::os::unix::process::ExitStatusExt;

    use super::*;

    #[test]
    fn closing_the_pipe_kills_even_a_paused_child() {
        let tether = Tether::new().unwrap();
        let mut child = tether
            .spawn(Command::new("sleep").arg("60"), "/dev/null".as_ref())
            .unwrap();
        child.set_paused(true).unwrap();
        drop(tether);
        assert_eq!(
            child.0.wait().unwrap().signal(),
            Some(Signal::KILL.as_raw())
        );
    }
}
