//! Clients that have missed a rescue or a handover, among servers that exploit that.

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tidemark_client::{Client, Directory, Error, Failure, Verdict};
use tidemark_types::*;
use tokio::time::timeout;

use crate::mesh::{ANCHOR, Asked, Mesh, NOW, Network, Reply, submitter_key};
use crate::reading::{CLAIM, LATE, ON_TIME, honest, whole};

/// A rescue after batch 0, and the history that follows it, in which the claim is late. The batches
/// that it replaced had the claim on time.
pub struct Rescued {
    handover: Handover,
    pub network: Network,
}

impl Rescued {
    pub fn new(old: &Network) -> Self {
        let (handover, network) = old.rescued(old.chain(LATE)[0].header().clone());
        Self { handover, network }
    }

    /// What an honest server says after the rescue.
    pub fn says(&self, asked: &Asked) -> Reply {
        let reply = match asked.route.split('?').next().unwrap() {
            "handovers" => Reply::json(&[&self.handover]),
            _ => honest(&self.network, LATE, asked),
        };
        Reply::InEra(Rescue::STRIDE, reply.into())
    }
}

pub fn network() -> Network {
    Network::new(4, 300_000)
}

fn newest(client: &Client) -> u64 {
    client.eras().newest().number()
}

#[tokio::test]
async fn a_new_client_is_not_fooled_by_validators_that_keep_quiet_about_a_rescue() {
    let mesh = Mesh::start(network(), &[], |old, asked| match asked.server {
        ANCHOR => Rescued::new(old).says(asked),
        _ => honest(old, ON_TIME, asked),
    });
    let fate = mesh.client.fate(&CLAIM).await;
    assert!(matches!(fate, Err(Error::Invalid(Invalid::Replaced))));
}

#[tokio::test]
async fn a_log_that_hangs_delays_only_one_read_and_a_validator_can_prove_the_rescue() {
    let mesh = Mesh::start(network(), &[], |old, asked| match asked.server {
        ANCHOR => Reply::Hang,
        _ => Rescued::new(old).says(asked),
    });
    let start = Instant::now();
    for _ in 0..5 {
        assert_eq!(mesh.client.fate(&CLAIM).await.unwrap().fate, Fate::Late);
    }
    assert!(start.elapsed() < Duration::from_millis(3500));
}

#[tokio::test]
async fn a_rescue_that_the_log_did_not_take_is_not_believed_from_validators() {
    let mesh = Mesh::start(network(), &[], |old, asked| {
        let reply = match asked.route.starts_with("handovers") && asked.server != ANCHOR {
            true => Reply::json(&[Rescued::new(old).handover]),
            false => honest(old, ON_TIME, asked),
        };
        Reply::InEra(u64::MAX, reply.into())
    });
    assert_eq!(mesh.client.fate(&CLAIM).await.unwrap().fate, Fate::Backed);
    assert_eq!(newest(&mesh.client), 0);
}

#[tokio::test]
async fn a_handover_that_a_rescue_replaced_is_dropped_with_its_validators() {
    let mut misled = network();
    let rescued = Rescued::new(&misled);
    misled.hand_over_to(&Network::new(7, 0), Epoch(1), Epoch(4));
    let mesh = Mesh::start(misled, &[], move |_, asked| rescued.says(asked));
    let founder = mesh.client.founders().server(ValidatorId(0)).clone();
    assert_eq!(mesh.client.roster().committee().size(), 7);

    founder.latest_header().await.unwrap();
    assert_eq!(mesh.client.roster().committee().size(), 4);
    assert_eq!(mesh.client.validator(ValidatorId(0)).url(), founder.url());
}

#[tokio::test]
async fn founders_who_are_leaving_keep_their_urls_through_a_rescue_during_the_handover() {
    let mut network = network();
    let mut successors = Network::new(11, 0);
    successors.dismiss(&network);
    let last = network.hand_over_to(&successors, NOW.minus(2), NOW.next());
    let rescue = Rescue::after(&network.genesis, Some(last));
    let signatures = Vec::new();
    let rescue = Handover::Rescue(SignedRescue { rescue, signatures }.into());
    Arc::make_mut(&mut network.genesis)
        .restore(&rescue)
        .unwrap();

    let client = Mesh::start(network, &[], |_, _| Reply::Hang).client;
    assert_eq!(client.roster().era.number(), Rescue::STRIDE);
    for (founder, same) in (client.founders().validators()).zip(client.roster().validators()) {
        assert_eq!(founder.1.url(), same.1.url());
    }
}

/// A mesh that is rescued when the flag is set.
fn mesh_before_a_rescue(network: Network) -> (Mesh, Arc<AtomicBool>) {
    let flag = Arc::new(AtomicBool::new(false));
    let is_rescued = flag.clone();
    let mesh = Mesh::start(network, &[], move |old, asked| {
        if is_rescued.load(Ordering::Relaxed) {
            Rescued::new(old).says(asked)
        } else {
            honest(old, &ON_TIME[..3], asked)
        }
    });
    (mesh, flag)
}

#[tokio::test]
async fn a_follower_is_told_which_batches_a_rescue_replaced_and_goes_back_to_them() {
    let (mesh, is_rescued) = mesh_before_a_rescue(network());
    let mut follower = mesh.client.follow(Epoch(0));
    for _ in 0..3 {
        follower.next().await.unwrap();
    }
    is_rescued.store(true, Ordering::Relaxed);
    assert!(matches!(
        follower.next().await,
        Err(Error::Replaced(Epoch(1)))
    ));
    let again = follower.next().await.unwrap();
    assert_eq!((again.epoch, again.results), (Epoch(1), Some(Vec::new())));
}

#[tokio::test]
async fn a_receipt_of_a_reopened_epoch_still_binds_and_a_later_one_is_called_replaced() {
    let network = network();
    let submission = CLAIM.sign(&network.genesis, &submitter_key());
    let [reopened, later] = [2, 3].map(|it| network.receipts(&[submission], Epoch(it)).remove(0));
    let (mesh, is_rescued) = mesh_before_a_rescue(network);
    let check = async |receipt| mesh.client.check_promise(receipt).await.unwrap();
    let kept = |epoch, fate| Verdict::Kept {
        epoch: Epoch(epoch),
        fate,
        anchored: true,
    };
    // This leaves the receipt in the client's cache of what it has verified.
    assert_eq!(check(&later).await, kept(1, Fate::Backed));

    is_rescued.store(true, Ordering::Relaxed);
    assert_eq!(check(&later).await, Verdict::Replaced);
    assert_eq!(check(&reopened).await, kept(2, Fate::Late));
}

/// A directory in which every URL leads to the server that gives it.
pub fn only_itself(url: &OnceLock<String>) -> Reply {
    let anchor = url.get().cloned().unwrap();
    Reply::json(&api::Addresses {
        validators: vec![anchor.clone(); 4],
        anchor,
    })
}

/// The rescue has every signature. Only a batch of the rescued mesh shows that it was not called off.
#[tokio::test]
async fn a_receipt_is_not_called_replaced_on_the_word_of_a_log_that_one_validator_names() {
    for (has_happened, verdict) in [(false, Verdict::Pending), (true, Verdict::Replaced)] {
        let (network, own_url) = (network(), Arc::new(OnceLock::<String>::new()));
        let submission = CLAIM.sign(&network.genesis, &submitter_key());
        let receipt = network.receipts(&[submission], Epoch(3)).remove(0);
        let url = own_url.clone();
        let mesh = Mesh::start(network, &[], move |old, asked| {
            match asked.route.split(['/', '?']).next().unwrap() {
                "genesis" => Reply::json(old.genesis.charter()),
                "directory" => only_itself(&url),
                "batches" if !has_happened => honest(old, &LATE[..1], asked),
                _ => Rescued::new(old).says(asked),
            }
        });
        let url = own_url.get_or_init(|| mesh.client.validator(ValidatorId(0)).url().into());
        let client = Client::connect(url, mesh.client.genesis().hash()).await;
        let checked = client.unwrap().check_promise(&receipt).await;
        assert_eq!(checked.unwrap(), verdict);
    }
}

/// The client cannot know that the batch is good either. See
/// journal/bugs/rescues/named-log-tells-of-a-called-off-rescue.md.
#[tokio::test]
async fn a_log_that_one_validator_names_cannot_void_a_batch_with_a_rescue_that_was_called_off() {
    let own_url = Arc::new(OnceLock::<String>::new());
    let url = own_url.clone();
    let mesh = Mesh::start(network(), &[], move |network, asked| {
        match asked.route.split(['/', '?']).next().unwrap() {
            "genesis" => Reply::json(network.genesis.charter()),
            "directory" => only_itself(&url),
            "handovers" => Rescued::new(network).says(asked),
            _ => honest(network, ON_TIME, asked),
        }
    });
    let url = own_url.get_or_init(|| mesh.client.validator(ValidatorId(0)).url().into());
    let client = Client::connect(url, mesh.client.genesis().hash()).await;
    let client = client.unwrap();
    for error in [
        client.batch(CLAIM.epoch).await.unwrap_err(),
        client.result(CLAIM.epoch, CLAIM.project).await.unwrap_err(),
        client.fate(&CLAIM).await.unwrap_err(),
        client.follow(CLAIM.epoch).next().await.unwrap_err(),
    ] {
        assert!(error.to_string().starts_with("cannot tell"), "{error}");
    }
}

#[tokio::test]
async fn a_follower_goes_back_on_such_a_logs_word_only_once_the_rescued_mesh_has_signed() {
    let own_url = Arc::new(OnceLock::<String>::new());
    // How many batches the server has after the rescue, once it tells of one.
    let rescued_batches = Arc::new(Mutex::new(None));
    let (url, batches) = (own_url.clone(), rescued_batches.clone());
    let mesh = Mesh::start(network(), &[], move |old, asked| {
        match (
            asked.route.split(['/', '?']).next().unwrap(),
            *batches.lock(),
        ) {
            ("genesis", _) => Reply::json(old.genesis.charter()),
            ("directory", _) => only_itself(&url),
            (_, None) => honest(old, &ON_TIME[..2], asked),
            ("handovers", _) => Rescued::new(old).says(asked),
            (_, Some(count)) => {
                let rescued = Rescued::new(old).network;
                let signers = if count > 1 { &rescued } else { old };
                Reply::InEra(
                    Rescue::STRIDE,
                    honest(signers, &LATE[..count], asked).into(),
                )
            }
        }
    });
    let url = own_url.get_or_init(|| mesh.client.validator(ValidatorId(0)).url().into());
    let client = Client::connect(url, mesh.client.genesis().hash()).await;
    let mut follower = client.unwrap().follow(Epoch(1));
    follower.next().await.unwrap();

    *rescued_batches.lock() = Some(1);
    let error = follower.next().await.unwrap_err();
    assert!(error.to_string().starts_with("cannot tell"), "{error}");
    *rescued_batches.lock() = Some(4);
    assert!(matches!(
        follower.next().await,
        Err(Error::Replaced(Epoch(1)))
    ));
    assert_eq!(follower.next().await.unwrap().results, Some(Vec::new()));
}

/// A mesh whose log is down, and whose last batch names project 1000 `real`. Its validators' URLs
/// say that every project is number 7.
fn mesh_that_lies_about_names(last: Epoch) -> Mesh {
    mesh_with_a_name(last, &[ANCHOR])
}

fn mesh_with_a_name(last: Epoch, dead: &[usize]) -> Mesh {
    let project = |number, name: &str| Project {
        project: ProjectId(number),
        name: Some(name.into()),
        access: Access::Open,
    };
    Mesh::start(network().later_by(10), dead, move |network, asked| {
        let change = Change::Registry(RegistryChange {
            projects: vec![project(1000, "real")],
            submitters: Vec::new(),
        });
        let amendment = network.genesis.draft(change, last);
        let mut batch = network.chain(&[&[]]).remove(0);
        let mut header = batch.header().clone();
        header.epoch = last;
        for (terms, ahead) in header.schedule.open.iter_mut().zip(1..) {
            terms.epoch = last.plus(ahead);
        }
        header.schedule.open[2].editions = network.genesis.apply(&amendment).unwrap().editions();
        batch.signed = network.sign(header).into();
        match asked.route.split(['/', '?']).next().unwrap() {
            "batches" => Reply::json(&whole(&batch)),
            "amendments" => Reply::json(&[amendment.sign(&network.genesis, [])]),
            _ => Reply::json(&project(7, "any")),
        }
    })
}

/// What a client makes of the registry, if the only header that it is shown was made up with the
/// keys of the only committee that it knows. That header names an amendment with this change.
async fn registry_by_leaked_keys(
    change: RegistryChange,
    edit: fn(&mut Schedule),
) -> Result<Membership, Error> {
    let mesh = Mesh::start(network(), &[ANCHOR], move |network, asked| {
        let amendment = network.genesis.draft(Change::Registry(change.clone()), NOW);
        let mut batch = network.chain(&[&[]]).remove(0);
        let mut header = batch.header().clone();
        header.epoch = NOW.minus(1);
        header.schedule.open[2].editions.registry = Edition {
            number: 1,
            hash: amendment.hash(),
        };
        edit(&mut header.schedule);
        batch.signed = network.sign(header).into();
        match asked.route.split(['/', '?']).next().unwrap() {
            "batches" => Reply::json(&whole(&batch)),
            "amendments" => Reply::json(&[amendment.sign(&network.genesis, [])]),
            _ => Reply::Body(200, "[]".into()),
        }
    });
    Ok(mesh.client.newest_membership().await?.0)
}

#[tokio::test]
async fn a_signed_header_that_names_an_impossible_amendment_is_an_error_and_no_panic() {
    let mut change = RegistryChange::default();
    registry_by_leaked_keys(change.clone(), |_| {})
        .await
        .unwrap();
    change.projects.push(Project {
        project: ProjectId(5000),
        name: None,
        access: Access::Open,
    });
    let outcome = registry_by_leaked_keys(change, |_| {}).await;
    assert!(matches!(outcome, Err(Error::Invalid(_))));
}

#[tokio::test]
async fn so_is_one_that_leaves_no_epoch_open() {
    let outcome = registry_by_leaked_keys(RegistryChange::default(), |it| it.open.clear()).await;
    assert!(matches!(outcome, Err(Error::Invalid(_))));
}

#[tokio::test]
async fn a_name_is_taken_on_the_word_of_validators_only_if_a_recent_batch_shows_them_in_office() {
    let retired = mesh_that_lies_about_names(Epoch(7)).client;
    assert_eq!(retired.project("real").await.unwrap(), ProjectId(1000));
    assert!(matches!(retired.project("other").await, Err(Error::Stale)));

    let in_office = mesh_that_lies_about_names(Epoch(12)).client;
    assert_eq!(in_office.project("other").await.unwrap(), ProjectId(7));
}

#[tokio::test]
async fn a_name_is_found_in_the_logs_amendments_if_the_validators_in_office_are_down() {
    let mesh = mesh_with_a_name(Epoch(12), &[0, 1, 2, 3]);
    assert_eq!(mesh.client.project("real").await.unwrap(), ProjectId(1000));
}

/// The batch of epoch 12 may have put others in office from epoch 15, which is in progress.
#[tokio::test]
async fn whoever_has_the_urls_of_validators_that_have_just_left_cannot_rename_a_project() {
    let client = mesh_that_lies_about_names(Epoch(11)).client;
    assert_eq!(client.project("real").await.unwrap(), ProjectId(1000));
}

const RECENT: Claim = Claim {
    epoch: NOW,
    ..CLAIM
};

fn pending(claim: Claim) -> Reply {
    Reply::json(&api::FateReply {
        claim,
        fate: Fate::Pending,
        held: false,
        proofs: Vec::new(),
    })
}

/// A new client of a mesh whose founders have all left, which only the log admits.
fn client_of_leavers(dead: &[usize]) -> (Mesh, Client) {
    let mut network = network();
    let founding = network.genesis.clone();
    network.hand_over_to(&Network::new(7, 0), Epoch(1), Epoch(4));
    let mesh = Mesh::start(network, dead, |network, asked| match asked.server {
        ANCHOR => Reply::json(&[&network.genesis.newest().handover]),
        _ if asked.route == "submissions" => Reply::answers([Err(RefusalCode::Revoked.into())]),
        _ => pending(RECENT),
    });
    let client = knowing_only(founding, &mesh);
    (mesh, client)
}

pub fn knowing_only(founding: Arc<Genesis>, mesh: &Mesh) -> Client {
    let directory = Directory {
        genesis: "unused".into(),
        validators: Vec::from_iter(
            (mesh.client.founders().validators()).map(|it| it.1.url().into()),
        ),
        anchor: mesh.client.anchor().url().into(),
        newcomers: Default::default(),
    };
    Client::new(founding, &directory, Default::default()).unwrap()
}

#[tokio::test]
async fn whoever_has_the_urls_of_leavers_cannot_call_a_recent_submission_pending() {
    let (_mesh, client) = client_of_leavers(&[]);
    let _ = timeout(Duration::from_secs(5), client.fate(&RECENT)).await;
    assert_eq!(newest(&client), 1);
}

#[tokio::test]
async fn a_new_client_does_not_spend_its_retries_on_founders_who_have_left() {
    let (_mesh, client) = client_of_leavers(&[0, 1, 2, 3]);
    let submitter = client.numbered_submitter(SubmitterId(0), submitter_key());
    let submissions = [submitter.sign(ProjectId(0), NOW, Hash::ZERO).unwrap()];
    let _ = timeout(Duration::from_secs(4), submitter.submit(&submissions)).await;
    assert_eq!(newest(&client), 1);
}

#[tokio::test]
async fn a_client_that_was_quiet_during_a_handover_does_not_wait_the_leavers_out() {
    let mut network = network();
    let founding = network.genesis.clone();
    let submission = RECENT.sign(&founding, &submitter_key());
    let receipt = network.receipts(&[submission], RECENT.epoch).remove(0);
    network.hand_over_to(&Network::new(7, 0), Epoch(1), Epoch(4));
    let has_left = Arc::new(AtomicBool::new(false));
    let flag = has_left.clone();
    let mesh = Mesh::start(network, &[], move |network, asked| {
        match (flag.load(Ordering::SeqCst), asked.server) {
            (false, ANCHOR) => Reply::Body(200, "[]".into()),
            (false, _) => Reply::answers([Ok(receipt.clone())]),
            (true, ANCHOR) => Reply::json(&[&network.genesis.newest().handover]),
            (true, _) => Reply::Hang,
        }
    });
    let client = knowing_only(founding, &mesh).with_patience(Duration::from_mins(10));
    let submitter = client.numbered_submitter(SubmitterId(0), submitter_key());
    submitter.submit(&[submission]).await.remove(0).unwrap();
    has_left.store(true, Ordering::SeqCst);
    tokio::spawn(async move { submitter.submit(&[submission]).await });
    let learning = async {
        while newest(&client) == 0 {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    };
    timeout(Duration::from_secs(30), learning).await.unwrap();
}

/// No validator answers a vote, and only one tells of the handover.
#[tokio::test]
async fn a_quiet_client_learns_of_a_handover_from_a_validator_if_the_log_is_down() {
    let mut network = network();
    let founding = network.genesis.clone();
    let submission = CLAIM.sign(&founding, &submitter_key());
    let long_ago = network.receipts(&[submission], CLAIM.epoch).remove(0);
    network.hand_over_to(&Network::new(7, 0), Epoch(1), Epoch(4));
    let has_left = Arc::new(AtomicBool::new(false));
    let flag = has_left.clone();
    let mesh = Mesh::start(network, &[ANCHOR], move |network, asked| {
        match flag.load(Ordering::SeqCst) {
            false => Reply::answers([Ok(long_ago.clone())]),
            true if asked.server != 3 || asked.route == "submissions" => Reply::Hang,
            true => Reply::InEra(1, Reply::json(&[&network.genesis.newest().handover]).into()),
        }
    });
    let client = knowing_only(founding, &mesh).with_patience(Duration::from_mins(10));
    let submitter = client.numbered_submitter(SubmitterId(0), submitter_key());
    submitter.submit(&[submission]).await.remove(0).unwrap();
    has_left.store(true, Ordering::SeqCst);
    tokio::spawn(async move { while submitter.submit(&[submission]).await[0].is_err() {} });
    let learning = async {
        while newest(&client) == 0 {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    };
    timeout(Duration::from_mins(2), learning).await.unwrap();
}

/// The founders' machines have been switched off, and the log tells of the handover but gives no batch.
#[tokio::test]
async fn a_follower_turns_to_validators_that_it_learns_of_while_it_waits() {
    let (mut old, mut next) = (network(), Network::new(11, 0));
    next.dismiss(&old);
    let line = serde_json::to_string(&whole(&old.chain(ON_TIME)[0])).unwrap() + "\n";
    let heirs = Mesh::start(Network::new(7, 0), &[], move |_, _| {
        Reply::Body(200, line.clone())
    });
    let contact = |(member, id): (&Member, u8)| Contact {
        name: member.name.clone(),
        peer: format!("127.0.0.1:{}", id + 1),
        api: heirs.client.validator(ValidatorId(id)).url().into(),
    };
    let contacts = next
        .genesis
        .council()
        .validators
        .iter()
        .zip(0..)
        .map(contact);
    let founding = old.genesis.clone();
    old.hand_over_at(&next, contacts.collect(), Epoch(1), Epoch(4));
    let mesh = Mesh::start(old, &[], |network, asked| {
        match asked.server == ANCHOR && asked.route.starts_with("handovers") {
            true => Reply::json(&[&network.genesis.newest().handover]),
            false => Reply::Hang,
        }
    });

    let client = knowing_only(founding, &mesh);
    let mut follower = client.follow(Epoch(0));
    assert!(
        timeout(Duration::from_millis(100), follower.next())
            .await
            .is_err()
    );
    client.find_committee().await;
    let batch = timeout(Duration::from_secs(20), follower.next()).await;
    assert_eq!(batch.expect("it still waits").unwrap().epoch, Epoch(0));
}

#[tokio::test]
async fn a_handovers_urls_get_the_password_that_the_client_has_for_their_host() {
    let (mut old, next) = (network(), network());
    let founding = old.genesis.clone();
    let contact = |(member, id): (&Member, u8)| Contact {
        name: member.name.clone(),
        peer: format!("127.0.0.1:{id}"),
        api: format!("http://127.0.0.1:{id}/new"),
    };
    let members = next.genesis.council().validators.iter();
    let contacts = members.zip(1..).map(contact).collect();
    old.hand_over_at(&next, contacts, Epoch(1), Epoch(4));
    let directory = Directory {
        genesis: "unused".into(),
        validators: vec!["http://me:hush@127.0.0.1:2/old".into(); 4],
        anchor: "http://127.0.0.1:9".into(),
        newcomers: Default::default(),
    };
    let client = Client::new(founding, &directory, Default::default()).unwrap();
    client.learn(old.genesis);
    let roster = client.roster();
    let has_password = (roster.validators()).map(|it| it.1.given_url().authorization().is_some());
    assert_eq!(Vec::from_iter(has_password), [false, true, false, false]);
}

#[tokio::test]
async fn a_client_learns_the_committee_from_the_validator_that_it_starts_from() {
    let mut network = network();
    network.hand_over_to(&Network::new(7, 0), Epoch(1), Epoch(4));
    let mesh = Mesh::start(network, &[ANCHOR], |network, asked| {
        let gone = "http://127.0.0.1:1".to_owned();
        let reply = match asked.route.split('?').next().unwrap() {
            "genesis" => Reply::json(network.genesis.charter()),
            "handovers" => Reply::json(&[&network.genesis.newest().handover]),
            _ => Reply::json(&api::Addresses {
                validators: vec![gone.clone(); 4],
                anchor: gone,
            }),
        };
        Reply::InEra(1, reply.into())
    });
    let founders = mesh.client.founders();
    let url = founders.server(ValidatorId(0)).url();
    let client = Client::connect(url, mesh.client.genesis().hash()).await;
    assert_eq!(newest(&client.unwrap()), 1);
}

#[tokio::test]
async fn whoever_has_the_urls_of_leavers_cannot_refuse_a_submission_for_good() {
    let (_mesh, client) = client_of_leavers(&[]);
    let submitter = client.numbered_submitter(SubmitterId(0), submitter_key());
    let submissions = [submitter.sign(ProjectId(0), NOW, Hash::ZERO).unwrap()];
    let answers = timeout(Duration::from_secs(4), submitter.submit(&submissions)).await;
    assert_eq!(newest(&client), 1, "{answers:?}");
}

#[tokio::test]
async fn nor_can_they_while_the_log_is_down_if_one_founder_has_stayed() {
    let mut network = network();
    let founding = network.genesis.clone();
    network.hand_over_to(&Network::new(7, 0), Epoch(1), Epoch(4));
    // The leavers are the first two to be asked.
    let leavers = Mutex::new(Vec::new());
    let mesh = Mesh::start(network, &[ANCHOR], move |network, asked| {
        let mut leavers = leavers.lock();
        if asked.route == "submissions" && leavers.len() < 2 {
            leavers.push(asked.server);
        }
        if leavers.contains(&asked.server) {
            return Reply::answers([Err(RefusalCode::Revoked.into())]);
        }
        Reply::InEra(1, Reply::json(&[&network.genesis.newest().handover]).into())
    });
    let client = knowing_only(founding, &mesh);
    let submitter = client.numbered_submitter(SubmitterId(0), submitter_key());
    let submissions = [submitter.sign(ProjectId(0), NOW, Hash::ZERO).unwrap()];
    let answers = timeout(Duration::from_secs(4), submitter.submit(&submissions)).await;
    assert_eq!(newest(&client), 1, "{answers:?}");
}

#[tokio::test]
async fn nor_can_they_while_the_log_is_down_although_every_founder_has_left() {
    let (_mesh, client) = client_of_leavers(&[ANCHOR]);
    let submitter = client.numbered_submitter(SubmitterId(0), submitter_key());
    let submissions = [submitter.sign(ProjectId(0), NOW, Hash::ZERO).unwrap()];
    let answer = submitter.submit(&submissions).await.remove(0);
    let is_revoked = matches!(answer, Err(Failure::Refused(it)) if it.code == RefusalCode::Revoked);
    assert!(!is_revoked, "the leavers were believed");
}

#[tokio::test]
async fn nor_can_they_then_deny_the_later_batches() {
    let mesh = Mesh::start(network(), &[ANCHOR], |network, asked| {
        honest(network, &ON_TIME[..1], asked)
    });
    let client = &mesh.client;
    let is_believed = tokio::join!(
        async { client.fate(&CLAIM).await.is_ok() },
        async { client.batch(CLAIM.epoch).await.is_ok() },
        async { client.latest().await.is_ok() },
        async { client.membership().await.is_ok() },
    );
    assert_eq!(is_believed, (false, false, false, false));
}

#[tokio::test]
async fn but_validators_that_a_batch_shows_in_office_are_believed_while_the_log_is_down() {
    let mesh = Mesh::start(network(), &[ANCHOR], |network, asked| match &*asked.route {
        "submissions" => Reply::answers([Err(RefusalCode::Revoked.into())]),
        route if route.starts_with("batches/latest") => in_office(network),
        _ => honest(network, &ON_TIME[..1], asked),
    });
    let submitter = mesh.submitter();
    let submissions = [submitter.sign(ProjectId(0), NOW, Hash::ZERO).unwrap()];
    let revoked = Failure::Refused(RefusalCode::Revoked.into());
    assert_eq!(submitter.submit(&submissions).await, [Err(revoked)]);
    assert!(mesh.client.batch(NOW).await.unwrap().is_none());
}

/// On slow links they say `recovering` for the latest batch in part of each epoch.
#[tokio::test]
async fn even_if_they_do_not_call_that_batch_the_latest() {
    let mesh = Mesh::start(network(), &[ANCHOR], |network, asked| match &*asked.route {
        "submissions" => Reply::answers([Err(RefusalCode::Revoked.into())]),
        "status" => Reply::Body(200, r#"{"next":3}"#.into()),
        route if route.starts_with("batches/2?") => in_office(network),
        _ => Reply::problem(&RefusalCode::Recovering.retry_after(1000).into()),
    });
    let submitter = mesh.submitter();
    let submissions = [submitter.sign(ProjectId(0), NOW, Hash::ZERO).unwrap()];
    let revoked = Failure::Refused(RefusalCode::Revoked.into());
    assert_eq!(submitter.submit(&submissions).await, [Err(revoked)]);
}

/// The oldest batch that still shows the founders to be in office.
fn in_office(network: &Network) -> Reply {
    batch_of(network, NOW.minus(3))
}

fn batch_of(network: &Network, epoch: Epoch) -> Reply {
    let mut batch = network.chain(&[&[]]).remove(0);
    let mut header = batch.header().clone();
    header.epoch = epoch;
    for (terms, ahead) in header.schedule.open.iter_mut().zip(1..) {
        terms.epoch = header.epoch.plus(ahead);
    }
    batch.signed = network.sign(header).into();
    Reply::json(&whole(&batch))
}

/// A new client of a mesh whose founders left long ago. The log was cut off after batch 0, so it
/// knows of no handover. Whoever has the founders' URLs agrees with it, and refuses every submission.
fn mesh_whose_log_missed_the_handover(dead: &[usize]) -> Mesh {
    Mesh::start(network(), dead, |network, asked| match &*asked.route {
        "submissions" => Reply::answers([Err(RefusalCode::Revoked.into())]),
        _ => honest(network, &ON_TIME[..1], asked),
    })
}

#[tokio::test]
async fn a_log_that_lags_does_not_vouch_for_whoever_has_the_urls_of_leavers() {
    assert_nobody_is_believed(mesh_whose_log_missed_the_handover(&[]), CLAIM).await;
}

/// The last batch leaves open only epochs that ended a moment ago, so others may be in office now.
#[tokio::test]
async fn not_even_just_after_their_last_epoch() {
    let claim = Claim {
        epoch: NOW.minus(3),
        ..CLAIM
    };
    let mesh = Mesh::start(
        Network::new(4, 599_999),
        &[],
        move |network, asked| match &*asked.route {
            "submissions" => Reply::answers([Err(RefusalCode::Revoked.into())]),
            route if route.starts_with("submissions/") => pending(claim),
            route if route.starts_with("batches/latest") => batch_of(network, NOW.minus(4)),
            _ => honest(network, &ON_TIME[..1], asked),
        },
    );
    assert_nobody_is_believed(mesh, claim).await;
}

/// They are in office when they are asked, and answer only once their last open epoch has ended.
#[tokio::test]
async fn nor_if_they_were_asked_just_before_it_ended() {
    let mesh = Mesh::start(Network::new(4, 1500), &[ANCHOR], |network, _| {
        Reply::After(1600, batch_of(network, NOW.minus(3)).into())
    });
    let epoch = mesh.client.recent_epoch().await;
    assert!(matches!(epoch, Err(Error::Behind)), "{epoch:?}");
}

async fn assert_nobody_is_believed(mesh: Mesh, claim: Claim) {
    let (client, submitter) = (&mesh.client, mesh.submitter());
    let submissions = [submitter.sign(ProjectId(0), NOW, Hash::ZERO).unwrap()];
    let stranger = SecretKey::from_seed([9; 32]);
    let is_believed = tokio::join!(
        async { submitter.submit(&submissions).await != [Err(Failure::Unanswered)] },
        async { client.fate(&claim).await.is_ok() },
        async { client.batch(claim.epoch).await.is_ok() },
        async { client.membership().await.is_ok() },
        async { client.latest().await.is_ok() },
        async { client.result(claim.epoch, claim.project).await.is_ok() },
        async { matches!(client.project("new").await, Err(Error::UnknownProject(_))) },
        async {
            matches!(
                client.submitter(stranger).await,
                Err(Error::Unregistered(_))
            )
        },
    );
    assert_eq!(<[bool; 8]>::from(is_believed), [false; 8]);
}

#[tokio::test]
async fn a_log_that_lags_shows_a_receipt_to_be_forged_only_in_the_epochs_that_it_knows() {
    let mesh = mesh_whose_log_missed_the_handover(&[0, 1, 2, 3]);
    let check = async |epoch| {
        let submission = Claim { epoch, ..CLAIM }.sign(mesh.client.genesis(), &submitter_key());
        let receipt = Network::new(7, 0).receipts(&[submission], epoch).remove(0);
        mesh.client.check_promise(&receipt).await
    };
    let (old, recent) = (check(Epoch(1)).await, check(NOW).await);
    assert!(matches!(old, Err(Error::Invalid(_))), "{old:?}");
    assert!(matches!(recent, Err(Error::NotInOffice)), "{recent:?}");
}

/// What a log says that is in touch with the founders.
pub fn log_in_touch(network: &Network, asked: &Asked) -> Reply {
    match asked.route.starts_with("handovers") {
        true => Reply::Body(200, "[]".into()),
        false => in_office(network),
    }
}

/// A rescue undid the amendment that made the key number 1. The registrar then made it number 2.
#[tokio::test]
async fn a_submitter_whose_number_a_rescue_has_undone_looks_it_up_again() {
    let key = || SecretKey::from_seed([99; 32]);
    let mesh = Mesh::start(network(), &[], move |old, asked| {
        let (rescued, sent) = (Rescued::new(old), &asked.submit.submissions);
        let reply = match asked.route.split(['/', '?']).next().unwrap() {
            "batches" => in_office(&rescued.network),
            "submitters" => Reply::json(&Registration {
                submitter: SubmitterId(2),
                key: Some(key().public()),
                projects: [].into(),
            }),
            "submissions" if sent[0].claim.submitter == SubmitterId(2) => {
                Reply::answers(rescued.network.receipts(sent, NOW).into_iter().map(Ok))
            }
            "submissions" => Reply::answers([Err(RefusalCode::BadSignature.into())]),
            _ => return rescued.says(asked),
        };
        Reply::InEra(Rescue::STRIDE, reply.into())
    });
    let submitter = mesh.client.numbered_submitter(SubmitterId(1), key());
    let vote = async || {
        let submissions = [submitter.sign(ProjectId(0), NOW, Hash::ZERO).unwrap()];
        submitter.submit(&submissions).await.remove(0).map(drop)
    };
    let refused = Failure::Refused(RefusalCode::BadSignature.into());
    assert_eq!([vote().await, vote().await], [Err(refused), Ok(())]);
}

#[tokio::test]
async fn a_liar_cannot_answer_a_submission_with_an_old_receipt_that_a_rescue_has_voided() {
    let network = network();
    let submissions = [CLAIM.sign(&network.genesis, &submitter_key())];
    let void = network.receipts(&submissions, Epoch(3)).remove(0);
    let replayed = void.clone();
    let mesh = Mesh::start(network, &[], move |old, asked| match asked.server {
        ANCHOR => Rescued::new(old).says(asked),
        _ => Reply::answers([Ok(replayed.clone())]),
    });
    let answer = mesh.submitter().submit(&submissions).await.remove(0);
    assert_ne!(answer.ok(), Some(void));
}

#[test]
fn a_newcomer_is_called_at_the_url_that_mesh_json_gives_it() {
    let (mut old, new) = (Network::new(4, 300_000), Network::new(7, 300_000));
    let (founders, folder) = (old.genesis.clone(), tempfile::tempdir().unwrap());
    let members = &new.genesis.council().validators;
    let joins = |it: &&Member| founders.council().member(&it.name).is_none();
    let newcomers = Vec::from_iter(members.iter().filter(joins).map(|it| it.name.clone()));
    let contact = |name: &String| Contact {
        name: name.clone(),
        peer: "127.0.0.1:1".into(),
        api: "http://127.0.0.1:2".into(),
    };
    let contacts = newcomers.iter().map(contact).collect();
    old.hand_over_at(&new, contacts, Epoch(0), Epoch(2));

    let named = (founders.council().validators.iter()).map(|it| &it.name);
    let urls = named
        .chain(&newcomers[..1])
        .map(|it| (it, "http://127.0.0.1:3"));
    let urls = std::collections::BTreeMap::from_iter(urls);
    let mesh =
        serde_json::json!({"genesis": "g", "validators": urls, "anchor": "http://127.0.0.1:4"});
    files::write_genesis(&folder.path().join("g"), founders.charter()).unwrap();
    std::fs::write(folder.path().join("mesh.json"), mesh.to_string()).unwrap();
    let client = Client::open(&Directory::load(&folder.path().join("mesh.json")).unwrap()).unwrap();
    client.learn(old.genesis);

    let roster = client.roster();
    let url_of = |name| {
        roster
            .validators()
            .find(|it| it.0.name == name)
            .unwrap()
            .1
            .url()
    };
    assert_eq!(url_of(&*newcomers[0]), "http://127.0.0.1:3");
    assert_eq!(url_of(&*newcomers[1]), "http://127.0.0.1:2");
}
