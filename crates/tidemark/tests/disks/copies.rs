//! Whole machines are copied as files: for a move, or as backups that are put back.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::{Command, Output};
use std::time::SystemTime;

use tidemark_lab::mesh::Node;
use tidemark_types::api::{AnchorState, State, Status};
use tokio::time::sleep;

use crate::platter::Platter;
use crate::rig::{EPOCH, PROGRAM, Rig, VALIDATORS, assert_fails_saying, assert_succeeds, until};

fn everyone() -> Vec<Node> {
    [&VALIDATORS[..], &[Node::Anchor]].concat()
}

fn home(rig: &Rig, node: Node) -> PathBuf {
    rig.mesh.network.config(node).parent().unwrap().into()
}

fn back_up(rig: &Rig, nodes: &[Node]) {
    rig.mesh.kill(nodes);
    for home in nodes.iter().map(|it| home(rig, *it)) {
        let mut copy = Command::new("cp");
        copy.arg("-a").args([&home, &home.with_extension("backup")]);
        assert_succeeds(copy.output().unwrap());
    }
}

fn put_back(rig: &Rig, nodes: &[Node]) {
    rig.mesh.kill(nodes);
    for home in nodes.iter().map(|it| home(rig, *it)) {
        fs::remove_dir_all(&home).unwrap();
        fs::rename(home.with_extension("backup"), home).unwrap();
    }
}

/// Starts every server, and checks that the validators wait although they hear each other.
async fn assert_all_wait(rig: &Rig) {
    rig.resume_anchor().await;
    rig.launch(&VALIDATORS);
    for node in VALIDATORS {
        until("its peers", async || {
            let peers = rig.status(node).await?.peers;
            (peers.iter().filter(|it| it.reachable).count() == 3).then_some(())
        })
        .await;
    }
    sleep(3 * EPOCH).await;
    for node in VALIDATORS {
        let status = rig.status(node).await.unwrap();
        assert!(status.is_copy && status.state == State::Recovering);
    }
    let log = rig.client.anchor().anchor_status().await.unwrap();
    assert_eq!(log.state, AnchorState::Recovering);

    let mut status = Command::new(PROGRAM);
    status
        .args(["status", "--mesh"])
        .arg(rig.mesh.network.directory_file());
    let said = String::from_utf8(status.output().unwrap().stdout).unwrap();
    let roll_call = log.roll_call.unwrap().to_string();
    assert!(
        said.contains("is a copy") && said.contains(&roll_call),
        "{said}"
    );
}

/// Runs a command beside the validator's folders, or beside a copy of them.
fn run_in(home: &Path, words: &[&str]) -> Output {
    let mut command = Command::new(PROGRAM);
    command.args(words).current_dir(home).output().unwrap()
}

/// Takes a step of a move, and returns the last word that it prints.
fn step(home: &Path, flags: &[&str]) -> String {
    let output = run_in(home, &[&["move"], flags].concat());
    let said = String::from_utf8_lossy(&output.stdout).into_owned();
    assert_succeeds(output);
    said.split_whitespace().last().unwrap().into()
}

/// Runs a shell's command, in which `$1` and `$2` are these folders.
fn shell(line: &str, from: &Path, to: &Path) {
    let mut shell = Command::new("sh");
    assert_succeeds(
        shell
            .args(["-c", line, "sh"])
            .args([from, to])
            .output()
            .unwrap(),
    );
}

const COPY_OVER: &str = r#"cp -a "$1/." "$2""#;

/// Checks that the validators hear each other, and take their disks for lost.
async fn assert_all_recover(rig: &Rig, nodes: &[Node]) {
    rig.launch(nodes);
    for &node in nodes {
        let reached = |it: &Status| it.peers.iter().filter(|it| it.reachable).count();
        let is_linked = async || {
            rig.status(node)
                .await
                .filter(|it| reached(it) + 1 >= nodes.len())
        };
        let state = until("its peers", is_linked).await.state;
        assert_eq!(state, State::Recovering, "{node} passes for intact");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_network_that_is_moved_whole_goes_on_at_once_and_the_move_works_only_once() {
    let rig = Rig::start().await;
    let homes = VALIDATORS.map(|it| home(&rig, it));
    let at = |home: &Path, name| home.with_extension(name);
    back_up(&rig, &everyone());
    rig.launch(&everyone());
    let receipt = rig.receipt().await;
    rig.mesh.kill(&everyone());

    let mut grants = Vec::new();
    for home in &homes {
        let copy = at(home, "backup");
        let stale = run_in(home, &["move", "--seal", &step(&copy, &[])]);
        assert_fails_saying(stale, "does not hold what these folders do");
        shell(COPY_OVER, home, &copy);
        shell(COPY_OVER, home, &at(home, "twin"));
        let (ticket, twins) = (step(&copy, &[]), step(&at(home, "twin"), &[]));
        assert_fails_saying(
            run_in(&copy, &["move", "--seal", &ticket]),
            "a copy themselves",
        );
        let grant = step(home, &["--seal", &ticket]);
        assert_eq!(step(home, &["--seal", &ticket]), grant);
        let seal = fs::metadata(home.join("data/MOVED")).unwrap();
        assert_eq!(seal.len(), 0, "a full disk has no room for it");
        assert_fails_saying(
            run_in(home, &["move", "--seal", &twins]),
            "another copy already",
        );
        assert_fails_saying(run_in(home, &["validator"]), "has moved");
        let stolen = run_in(&at(home, "twin"), &["move", "--take-over", &grant]);
        assert_fails_saying(stolen, "for another copy");
        shell(COPY_OVER, &copy, &at(home, "ticketed"));
        step(&copy, &["--take-over", &grant]);
        grants.push(grant);
    }
    put_back(&rig, &everyone());
    rig.launch(&VALIDATORS);
    rig.receipt().await;
    rig.launch(&[Node::Anchor]);
    rig.expect_kept(&receipt).await;

    // After a power cut, a bare quorum of them resumes without the log.
    rig.mesh.kill(&everyone());
    rig.launch(&VALIDATORS[..3]);
    rig.receipt().await;

    rig.mesh.kill(&everyone());
    for (home, grant) in homes.iter().zip(&grants) {
        shell(
            r#"rm -r "$2"/* && cp -a "$1/." "$2""#,
            &at(home, "ticketed"),
            home,
        );
        assert_fails_saying(
            run_in(home, &["move", "--take-over", grant]),
            "has been used",
        );
    }
    assert_all_recover(&rig, &VALIDATORS).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_key_folder_that_a_move_left_behind_is_no_witness_but_one_that_it_kept_is() {
    let rig = Rig::start().await;
    rig.receipt().await;
    rig.mesh.kill(&everyone());
    let [left, kept, ..] = VALIDATORS.map(|it| home(&rig, it));

    let copy = left.with_extension("copy");
    shell(COPY_OVER, &left, &copy);
    let grant = step(&left, &["--seal", &step(&copy, &[])]);
    step(&copy, &["--take-over", &grant]);
    fs::remove_dir_all(left.join("data")).unwrap();

    shell(COPY_OVER, &kept.join("data"), &kept.join("new"));
    let grant = step(&kept, &["--seal", &step(&kept, &["--data-dir", "new"])]);
    step(&kept, &["--data-dir", "new", "--take-over", &grant]);
    shell(
        r#"rm -r "$2" && mv "$1" "$2""#,
        &kept.join("new"),
        &kept.join("data"),
    );

    rig.launch(&VALIDATORS[..2]);
    for (node, is_copy) in [(VALIDATORS[0], true), (VALIDATORS[1], false)] {
        let status = until("its status", async || rig.status(node).await).await;
        assert_eq!(status.is_copy, is_copy, "{node}");
    }
}

// Open bug: journal/bugs/disks/key-backup-copied-over-halts-the-mesh.md
#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "a sound data folder counts as lost")]
async fn key_folders_that_are_unpacked_from_a_backup_cost_no_sound_data_folder() {
    let rig = Rig::start().await;
    back_up(&rig, &VALIDATORS);
    rig.launch(&VALIDATORS);
    let epoch = rig.save().await.deadline();
    for (index, node) in (0..).zip(VALIDATORS) {
        rig.until_final(index, epoch.next()).await;
        let stamp = || fs::read(home(&rig, node).join("data/last-stamp")).unwrap();
        for _ in 0..3 {
            let last = stamp();
            until("a new stamp", async || (stamp() != last).then_some(())).await;
        }
    }
    rig.mesh.kill(&everyone());
    for home in VALIDATORS.map(|it| home(&rig, it)) {
        let unpack = r#"tar -C "$1" --exclude ./data -c . | tar -C "$2" -x"#;
        shell(unpack, &home.with_extension("backup"), &home);
    }
    rig.launch(&VALIDATORS);
    let is_lost = || rig.log(VALIDATORS[0]).contains("it counts as a lost disk");
    tokio::select! {
        _ = rig.receipt() => {}
        () = until("a verdict", async || is_lost().then_some(())) => panic!("a sound data folder counts as lost"),
    }
}

/// Makes the second folder like the first, and changes only the files that differ, each in place. That is
/// what `rsync --archive --delete --inplace` does.
fn sync_in_place(from: &Path, to: &Path) {
    let names =
        |it: &Path| Vec::from_iter(fs::read_dir(it).unwrap().map(|it| it.unwrap().file_name()));
    for extra in names(to).iter().filter(|it| !from.join(it).exists()) {
        fs::remove_file(to.join(extra)).unwrap();
    }
    for (from, to) in names(from).iter().map(|it| (from.join(it), to.join(it))) {
        if from.is_dir() {
            sync_in_place(&from, &to);
        } else if fs::read(&from).ok() != fs::read(&to).ok() {
            fs::copy(from, to).unwrap();
        }
    }
}

/// Each validator is backed up while it runs, and restored in another way.
#[tokio::test(flavor = "multi_thread")]
async fn no_way_of_restoring_passes_for_a_power_cut() {
    let rig = Rig::start().await;
    let homes = VALIDATORS.map(|it| home(&rig, it));
    let backups = homes.clone().map(|it| it.with_extension("backup"));
    let stamp = |home: &Path| fs::read(home.join("data/last-stamp")).unwrap();
    let mut stamps = Vec::new();
    let ways = [COPY_OVER, COPY_OVER, r#"cp -al "$1" "$2""#, COPY_OVER];
    for (index, way) in ways.into_iter().enumerate() {
        rig.mesh.set_paused(VALIDATORS[index], true).unwrap();
        shell(way, &homes[index], &backups[index]);
        stamps.push(stamp(&homes[index]));
        rig.mesh.set_paused(VALIDATORS[index], false).unwrap();
    }
    rig.save().await;
    // These show that a whole renewal has come after the backup, in both folders.
    for (home, mut last) in homes.iter().zip(stamps) {
        for _ in 0..3 {
            last = until("a new stamp", async || {
                Some(stamp(home)).filter(|it| *it != last)
            })
            .await;
        }
    }
    rig.mesh.kill(&everyone());

    sync_in_place(&backups[0], &homes[0]);
    shell(COPY_OVER, &backups[1], &homes[1]);
    shell(r#"rm -r "$2" && mv "$1" "$2""#, &backups[2], &homes[2]);
    shell(
        r#"rm -r "$2"/* && cp -al "$1/." "$2""#,
        &backups[3],
        &homes[3],
    );
    assert_all_recover(&rig, &VALIDATORS).await;
    for node in VALIDATORS {
        assert!(
            rig.status(node).await.unwrap().is_copy,
            "{node} is a witness"
        );
    }
}

/// The log is up, and shows nothing that the backups lack.
#[tokio::test(flavor = "multi_thread")]
async fn backups_after_which_nothing_was_anchored_do_not_pass_for_moved() {
    let rig = Rig::start().await;
    rig.mesh.kill(&[Node::Anchor]);
    back_up(&rig, &VALIDATORS);
    rig.launch(&VALIDATORS);
    rig.receipt().await;
    put_back(&rig, &VALIDATORS);
    rig.resume_anchor_trusting_its_folder().await;
    assert_all_recover(&rig, &VALIDATORS).await;
    sleep(3 * EPOCH).await;
    for index in 0..4 {
        assert_eq!(rig.state(index).await, Some(State::Recovering));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn nor_does_a_backup_from_before_the_first_start() {
    let rig = Rig::start().await;
    rig.mesh.kill(&everyone());
    let nodes = &VALIDATORS[..2];
    for home in nodes.iter().map(|it| home(&rig, *it)) {
        shell(r#"rm -r "$1"/data "$1"/network-*"#, &home, &home);
    }
    // The first is from after `init`, and the second from just after the ceremony.
    assert_succeeds(run_in(&home(&rig, nodes[0]), &["init"]));
    back_up(&rig, nodes);
    put_back(&rig, nodes);
    assert_all_recover(&rig, nodes).await;
    for &node in nodes {
        assert!(
            rig.status(node).await.unwrap().is_copy,
            "{node} is a witness"
        );
    }
}

/// The log stays down, and one validator too, so none of the others may take its disk for lost.
#[tokio::test(flavor = "multi_thread")]
async fn folders_that_are_no_copies_resume_by_themselves() {
    let rig = Rig::start().await;
    let homes = VALIDATORS.map(|it| home(&rig, it));
    back_up(&rig, &VALIDATORS);
    rig.launch(&VALIDATORS);
    rig.receipt().await;
    rig.mesh.kill(&everyone());

    // The release before stamped only the key folder in earnest, and this data folder had moved.
    let earlier = r#"rm "$1"/data/last-stamp* "$1"/*.stamp-* && echo moved >"$1/data/stamp""#;
    shell(earlier, &homes[0], &homes[0]);
    let touched =
        r#"cp -al "$1" "$2" && chmod -R go= "$1" && mv "$1" "$2/away" && mv "$2/away" "$1""#;
    shell(touched, &homes[1], &homes[1].with_extension("links"));
    // The guide says to restore a key folder like this.
    shell(
        r#"rm -r "$1/data" && cp -a "$1/." "$2""#,
        &homes[2].with_extension("backup"),
        &homes[2],
    );
    rig.launch(&VALIDATORS[..3]);
    rig.receipt().await;
    let is_witness = async || rig.status(VALIDATORS[2]).await.filter(|it| !it.is_copy);
    until("its key folder to count again", is_witness).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_network_that_is_restored_whole_goes_on_only_if_its_operators_give_up_what_came_later() {
    let rig = Rig::start().await;
    rig.save().await;
    back_up(&rig, &everyone());
    rig.launch(&everyone());
    rig.save().await;
    put_back(&rig, &everyone());
    // This key folder is from a still older backup, made before its first start.
    shell(
        r#"rm "$1"/*.stamp*"#,
        &home(&rig, VALIDATORS[0]),
        Path::new(""),
    );
    assert_all_wait(&rig).await;

    rig.mesh.kill(&VALIDATORS);
    assert_fails_saying(rig.vouch().await, "not the folder that the log left");
    let next = rig.client.anchor().anchor_status().await.unwrap().next;
    for node in VALIDATORS {
        let plain = rig.sign_rescue(node, &["--accept-the-risk"]);
        assert_fails_saying(plain, &format!("--give-up-before {next}"));
    }
    let give_up = format!("--give-up-before={}", rig.client.current_epoch());
    let sign = |node| rig.sign_rescue(node, &["--accept-the-risk", &give_up]);
    // The first round answers the roll call, and so may be refused.
    drop(VALIDATORS.map(sign));
    for _ in 0..2 {
        VALIDATORS.map(sign).into_iter().for_each(assert_succeeds);
    }
    assert_succeeds(rig.submit_rescue(&VALIDATORS, &[]));
    rig.launch(&VALIDATORS);
    rig.save().await;
}

/// No tool syncs the copy that it makes, and a power cut would empty its files.
#[tokio::test(flavor = "multi_thread")]
async fn a_server_syncs_a_copy_before_it_builds_on_it() {
    let rig = Rig::start().await;
    rig.save().await;
    for node in [VALIDATORS[0], Node::Anchor] {
        back_up(&rig, &[node]);
        put_back(&rig, &[node]);
        let (platter, copied_at) = (Platter::under(&rig, node), SystemTime::now());
        platter.sync_nothing();
        platter.launch(None);
        rig.until_ready(node).await;
        rig.mesh.set_paused(node, true).unwrap();
        assert_eq!(
            platter.unsynced_from_before(copied_at),
            Vec::<PathBuf>::new()
        );
        rig.mesh.set_paused(node, false).unwrap();
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_copy_gives_the_same_ticket_after_a_power_cut() {
    let (rig, node) = (Rig::start().await, VALIDATORS[0]);
    let (platter, mut command) = (Platter::under(&rig, node), Command::new(PROGRAM));
    command.arg("move").current_dir(home(&rig, node));
    let ticket = platter.run(&mut command).stdout;
    platter.cut_power();
    assert!(!ticket.is_empty() && platter.run(&mut command).stdout == ticket);
}
