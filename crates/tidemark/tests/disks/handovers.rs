//! What happens to validators that join at a change of committee, sleep through one, or lose a disk
//! after one, and to servers whose record of it is damaged.

use std::fs;

use tidemark_client::unix_ms;
use tidemark_lab::mesh::Node;
use tidemark_node::Config;
use tidemark_types::{Epoch, Fate, FinalBatch};
use tokio::time::{Duration, sleep};

use crate::rig::{EPOCH, Rig, VALIDATORS, until};
use crate::withholder::{Liar, serve_only};

/// The promise is two epochs. These are short, so a test allows many more.
const EPOCHS_TO_RESUME: u32 = 40;

#[tokio::test]
async fn a_newcomer_is_not_ready_before_its_era_begins() {
    // The handover comes several seconds before the era that it announces.
    let rig = Rig::start_with_newcomers(vec![0], |charter| {
        (charter.limits.window, charter.epoch_ms) = (5, 1000);
    })
    .await;
    let newcomer = [rig.mesh.take_newcomer(0).unwrap()];
    let first_ready = until("it to be ready", async || {
        let ready = rig.mesh.get(newcomer[0], "/readyz").await;
        ready.ok().map(|_| unix_ms())
    });
    let amended = rig.mesh.amend(&VALIDATORS[..1], &newcomer, |_| {});
    let (ready_ms, amended) = tokio::join!(first_ready, amended);
    amended.unwrap();

    rig.client.refresh().await;
    let eras = rig.client.eras();
    let begins_ms = eras.start_ms(eras.numbered(1).unwrap().first_epoch);
    assert!(ready_ms >= begins_ms, "{} ms early", begins_ms - ready_ms);
}

#[tokio::test]
async fn a_batch_that_only_a_liar_holds_does_not_strand_a_validator_that_slept_through_a_handover()
{
    let rig = Rig::start().await;
    let liar = sleep_through_a_handover(&rig).await;
    liar.withhold();
    wake_beside_the_liar(&rig, liar).await;
    assert_resumes(&rig, &VALIDATORS[..3]).await;
}

#[tokio::test]
async fn gaps_that_only_a_liar_holds_do_not_strand_a_validator_that_slept_through_a_handover() {
    let rig = Rig::start().await;
    let liar = sleep_through_gaps(&rig).await;
    wake_beside_the_liar(&rig, liar).await;

    // Operators would try a restart first.
    let honest = &VALIDATORS[..3];
    sleep(20 * EPOCH).await;
    rig.mesh.kill(honest);
    rig.launch(honest);
    assert_resumes(&rig, honest).await;
}

/// If the liar gave all of the last four gaps, the sleeper could pass them on, wherever it skipped to.
#[tokio::test]
async fn nor_do_they_if_the_liar_shows_the_last_gap_and_gives_only_an_earlier_one() {
    let rig = Rig::start().await;
    let liar = sleep_through_gaps(&rig).await;
    let end = until_ahead(&rig, &liar, 10).await;
    let mut bait = Vec::new();
    for epoch in [end.minus(4), end.minus(1)] {
        let bytes = rig.server(3).batch_bytes(epoch).await.unwrap();
        bait.push(FinalBatch::from_bytes(&bytes).unwrap());
    }
    let handovers = rig.mesh.get(VALIDATORS[3], "/v1/handovers").await.unwrap();
    liar.stop();
    serve_only(rig.config(VALIDATORS[3]).api_listen, handovers, bait.into());

    rig.mesh.kill(&VALIDATORS[1..3]);
    rig.launch(&VALIDATORS[..1]);
    sleep(20 * EPOCH).await;
    rig.launch(&VALIDATORS[1..3]);
    assert_resumes(&rig, &VALIDATORS[..3]).await;
}

/// Validator 0 goes down with its disk intact, and misses a handover and a hundred epochs.
/// Validator 3 is a liar, which behaves so far.
async fn sleep_through_a_handover(rig: &Rig) -> Liar {
    let liar = Liar::replacing(rig, 3).await;
    rig.mesh.kill(&VALIDATORS[..1]);
    change_a_limit(rig).await;
    sleep(105 * EPOCH).await;
    liar
}

/// The same, and then the mesh has no quorum for a while, so it will have gaps to sign. The liar
/// keeps its signatures on those to itself.
async fn sleep_through_gaps(rig: &Rig) -> Liar {
    let liar = sleep_through_a_handover(rig).await;
    liar.withhold_from_the_next_gaps();
    rig.mesh.kill(&VALIDATORS[1..2]);
    sleep(20 * EPOCH).await;
    rig.launch(&VALIDATORS[1..2]);
    liar
}

/// Waits until the liar alone holds at least so many final batches. Returns the first epoch that it
/// lacks.
async fn until_ahead(rig: &Rig, liar: &Liar, batches: u32) -> Epoch {
    let next = async |index: usize| Some(rig.status(VALIDATORS[index]).await?.next);
    until("the liar to be ahead", async || {
        let is_withholding = liar.is_withholding();
        sleep(4 * EPOCH).await;
        let end = next(3).await?;
        (is_withholding && end >= next(1).await?.plus(batches)).then_some(end)
    })
    .await
}

/// Waits until the liar alone holds a final batch. Validator 0 then starts at a moment when its
/// honest peers are slow. Afterwards the liar stops for good, and the network is sound.
async fn wake_beside_the_liar(rig: &Rig, liar: Liar) {
    let next = async |index: usize| Some(rig.status(VALIDATORS[index]).await?.next);
    until_ahead(rig, &liar, 1).await;
    let recent = next(1).await.unwrap().minus(10);

    let slow = |paused| (1..3).for_each(|it| rig.mesh.set_paused(VALIDATORS[it], paused).unwrap());
    slow(true);
    rig.launch(&VALIDATORS[..1]);
    for _ in 0..20 {
        sleep(EPOCH).await;
        if next(0).await > Some(recent) {
            break;
        }
    }
    liar.stop();
    slow(false);
}

/// The first committee is 0 to 3, and the second has newcomers in place of 0 and 3. While the first
/// is in office nobody is faulty. Afterwards one member of the second is, because its disk is put
/// back from a backup. Validator 0 is honest throughout, and its disk is intact.
#[tokio::test]
async fn backups_that_are_restored_after_a_handover_do_not_revive_the_old_committee() {
    let rig = Rig::start_with_newcomers(vec![0, 3], |_| {}).await;
    let [asleep, stayer, other, leaver] = VALIDATORS;
    rig.mesh.kill(&[asleep, stayer, leaver]);
    let backups = [stayer, leaver].map(|it| (it, rig.mesh.disk(it).back_up("backup").unwrap()));
    rig.launch(&[stayer, leaver]);
    let claim = *rig.save().await.claim();
    sleep(6 * EPOCH).await;
    let newcomers = [0, 3].map(|place| rig.mesh.take_newcomer(place).unwrap());
    let amended = rig.mesh.amend(&[asleep, leaver], &newcomers, |_| {}).await;
    amended.unwrap();
    rig.client.refresh().await;
    assert_eq!(rig.client.eras().newest().number(), 1);
    let real_fate = rig.client.fate(&claim).await.unwrap().fate;
    let real = rig.anchored().await[claim.epoch.0 as usize];

    rig.mesh.kill(&newcomers);
    rig.mesh.kill(&[Node::Anchor, stayer, other, leaver]);
    for (node, backup) in &backups {
        rig.mesh.disk(*node).restore(backup).unwrap();
        rig.lose_stamps(*node);
    }
    rig.launch(&[stayer, leaver, asleep]);
    sleep(EPOCHS_TO_RESUME * EPOCH / 2).await;

    // A validator that has no batch for the epoch may also say that it is recovering.
    let founders = rig.client.founders();
    let (_, server) = founders.validators().next().unwrap();
    let reported = server.header(claim.epoch).await.ok().flatten();
    assert!(rig.status(asleep).await.is_some());
    assert_eq!(reported.map_or(real, |it| it.hash), real);
    if let Ok(proved) = rig.client.fate(&claim).await {
        let fate = proved.fate;
        assert!([real_fate, Fate::Pending].contains(&fate), "{fate:?}");
    }
}

#[tokio::test]
async fn a_quorum_resumes_without_the_anchor_log_although_one_of_them_slept_through_a_handover() {
    let rig = Rig::start().await;
    rig.mesh.kill(&VALIDATORS[..1]);
    drop_directory(&rig, VALIDATORS[0]);
    change_a_limit(&rig).await;
    sleep(4 * EPOCH).await;
    rig.mesh.kill(&[Node::Anchor, VALIDATORS[3]]);
    rig.launch(&VALIDATORS[..1]);
    assert_resumes(&rig, &VALIDATORS[..3]).await;
}

/// It knows only the genesis, and half of its peers are not in that.
#[tokio::test]
async fn a_new_disk_with_no_directory_is_found_by_its_peers_without_the_anchor_log() {
    let (rig, node) = (
        Rig::start_with_newcomers(vec![2, 3], |_| {}).await,
        VALIDATORS[0],
    );
    rig.mesh.replace(&[2, 3]).await.unwrap();
    change_a_limit(&rig).await;
    rig.mesh.kill(&[Node::Anchor]);
    rig.wipe(&[node]);
    drop_directory(&rig, node);
    rig.launch(&[node]);
    rig.until_ready(node).await;
    rig.mesh.kill(&VALIDATORS[1..2]);
    assert_resumes(&rig, &[node, VALIDATORS[2], VALIDATORS[3]]).await;
}

#[tokio::test]
async fn a_new_disk_serves_the_registry_again_after_a_handover_although_it_has_no_directory() {
    let (rig, node) = (Rig::start().await, VALIDATORS[0]);
    change_a_limit(&rig).await;
    let before = rig.mesh.get(Node::Anchor, "/v1/registry").await.unwrap();
    rig.wipe(&[node]);
    drop_directory(&rig, node);
    rig.resume(&[node]).await;
    let editions = |json: &str| json.parse::<serde_json::Value>().unwrap()["editions"].clone();
    let after = rig.mesh.get(node, "/v1/registry").await.unwrap();
    assert_eq!(editions(&after), editions(&before));
}

#[tokio::test]
async fn an_anchor_log_with_a_damaged_handover_stops_with_a_sentence_that_says_how_to_mend_it() {
    let rig = Rig::start().await;
    change_a_limit(&rig).await;
    damage_the_handovers(&rig, Node::Anchor);
    crate::logs::lose_spares(&rig);
    rig.launch(&[Node::Anchor]);
    let death = until("it to stop", async || rig.mesh.deaths().pop()).await;
    assert!(
        death.contains("is damaged") && death.contains("--handovers"),
        "{death}"
    );

    let saved = rig.folder.path().join("saved.json");
    let handovers = rig.mesh.get(VALIDATORS[0], "/v1/handovers").await.unwrap();
    fs::write(&saved, handovers).unwrap();
    let settings = [("TIDEMARK_HANDOVERS", saved.as_os_str())];
    rig.mesh.launch_with(Node::Anchor, &settings).unwrap();
    rig.save().await;
}

#[tokio::test]
async fn a_validator_with_a_damaged_handover_says_so_and_learns_it_again() {
    let (rig, node) = (Rig::start().await, VALIDATORS[0]);
    change_a_limit(&rig).await;
    rig.save().await;
    damage_the_handovers(&rig, node);
    rig.resume(&[node]).await;
    assert!(rig.log(node).contains("handovers.records is damaged"));
    assert_eq!(rig.server(0).handovers(0).await.unwrap().len(), 1);
    rig.mesh.kill(&[VALIDATORS[1]]);
    rig.save().await;
}

/// Stops a server, and flips one bit in its first handover.
fn damage_the_handovers(rig: &Rig, node: Node) {
    rig.mesh.kill(&[node]);
    let file = rig.mesh.network.disk(node).join("handovers.records");
    let mut bytes = fs::read(&file).unwrap();
    bytes[100] ^= 1;
    fs::write(file, bytes).unwrap();
}

/// Makes a handover that keeps the same validators.
async fn change_a_limit(rig: &Rig) {
    let change = rig.mesh.amend(&[], &[], |it| it.limits.bar_epochs += 1);
    change.await.unwrap();
}

/// Leaves `directory` out of a validator's settings.
pub fn drop_directory(rig: &Rig, node: Node) {
    let plain = Config {
        directory: None,
        ..rig.config(node)
    };
    let plain = toml::to_string(&plain).unwrap();
    fs::write(rig.mesh.network.config(node), plain).unwrap();
}

/// Checks that these validators, which are a quorum, make the present epoch final in time.
async fn assert_resumes(rig: &Rig, quorum: &[Node]) {
    let now = rig.client.current_epoch();
    loop {
        let mut views = Vec::new();
        for &node in quorum {
            views.push(rig.status(node).await.map(|it| (it.state, it.era, it.next)));
        }
        if views[1].is_some_and(|(_, _, next)| next > now) {
            return;
        }
        assert!(
            rig.client.current_epoch() < now.plus(EPOCHS_TO_RESUME),
            "the network has been sound since epoch {now}, and the validators are at {views:?}"
        );
        sleep(Duration::from_millis(100)).await;
    }
}
