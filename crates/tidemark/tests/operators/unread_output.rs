//! A caller of `tidemark submit --keys` that writes all its lines before it reads.

use std::io::Write;
use std::process::Stdio;

use crate::desk::eventually;
use crate::network::Network;

#[test]
fn a_fleet_takes_its_lines_while_nobody_reads_its_output() {
    const LINES: usize = 40_000;
    let network = Network::founded();
    let mut command = network.outsider.command("submit --keys .");
    let mut fleet = command
        .stdin(Stdio::piped())
        .stdout(Stdio::piped())
        .spawn()
        .unwrap();
    let (mut input, lines) = (
        fleet.stdin.take().unwrap(),
        "this line is not a vote\n".repeat(LINES),
    );
    let writer = std::thread::spawn(move || input.write_all(lines.as_bytes()));
    eventually("it has taken every line", || writer.is_finished());
    let printed = String::from_utf8(fleet.wait_with_output().unwrap().stdout).unwrap();
    assert_eq!(printed.matches("FAILED").count(), LINES);
}
