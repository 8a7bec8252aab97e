//! A notice on standard error never ends a command.

use std::io::{Write, read_to_string};
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::process::Command;
use std::time::Duration;

#[test]
fn a_notice_waits_for_a_standard_error_that_is_full_and_non_blocking() {
    let (reader, mut writer) = UnixStream::pair().unwrap();
    writer.set_nonblocking(true).unwrap();
    while writer.write(b"\n").is_ok() {}
    let mut child = Command::new(env!("CARGO_BIN_EXE_tidemark"))
        .arg("--no-such-flag")
        .stderr(OwnedFd::from(writer))
        .spawn()
        .unwrap();
    std::thread::sleep(Duration::from_millis(500));
    let said = read_to_string(reader).unwrap();
    assert_eq!(child.wait().unwrap().code(), Some(2));
    assert!(said.contains("--no-such-flag"));
}
