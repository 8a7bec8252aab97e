//! A core dump would hold the key of the process that made it.

use std::fs::File;
use std::os::unix::process::ExitStatusExt;
use std::process::Command;

use rustix::process::{Pid, Signal, kill_process};

#[test]
fn a_crash_dumps_no_core_however_high_the_limit() {
    let folder = tempfile::tempdir().unwrap();
    let pipe = folder.path().join("genesis.json");
    assert!(
        Command::new("mkfifo")
            .arg(&pipe)
            .status()
            .unwrap()
            .success()
    );
    let mut program = Command::new("sh")
        .args(["-c", r#"ulimit -c "$(ulimit -Hc)" && exec "$0" genesis"#])
        .arg(env!("CARGO_BIN_EXE_tidemark"))
        .current_dir(&folder)
        .spawn()
        .unwrap();
    // This returns once the program has opened the other end, so `main` has begun.
    let _open = File::create(pipe).unwrap();
    kill_process(Pid::from_child(&program), Signal::ABORT).unwrap();
    let end = program.wait().unwrap();
    assert_eq!(end.signal(), Some(Signal::ABORT.as_raw()));
    assert!(!end.core_dumped());
}
