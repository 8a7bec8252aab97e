use axum::http::{HeaderMap, HeaderValue};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use tidemark_types::{Charter, Genesis, Hash, Limits, Member, PublicKey, SecretKey};
use tokio::time::advance;

use super::*;
use crate::clients::{ConnectionSlot, ConnectionTable};
use crate::handshakes::Handshakes;
use crate::slots::Slot;
use crate::{Account, Hearing, NAME_HEADER, Reporter};

const LONG_WAIT: Duration = Duration::from_millis(LONG_WAIT_MS);

/// The signs that show at this very moment.
fn showing(strain: &Strain) -> Vec<Sign> {
    let (now, last) = (Instant::now(), strain.last().into_iter().flatten());
    last.filter(|it| it.0 >= now).map(|it| it.1).collect()
}

#[tokio::test]
async fn threads_that_get_no_time_need_not_say_so() {
    let strain = Arc::<Strain>::default();
    tokio::spawn(strain.clone().watch_threads());
    tokio::task::yield_now().await;
    std::thread::sleep(LONG_WAIT);
    assert_eq!(showing(&strain), [Sign::Threads]);
}

#[tokio::test(start_paused = true)]
async fn a_long_wait_for_a_handshake_is_a_sign() {
    for (wait, signs) in [(LONG_WAIT / 2, &[][..]), (LONG_WAIT, &[Sign::Handshake])] {
        let (strain, since) = (Arc::<Strain>::default(), Instant::now());
        let handshakes = Handshakes::noting(strain.clone());
        advance(wait).await;
        tokio::select! {
            () = handshakes.wait(since) => {}
            () = handshakes.give_turns(Duration::default) => {}
        }
        assert_eq!(showing(&strain), signs);
    }
}

#[tokio::test(start_paused = true)]
async fn evictions_are_a_sign_only_once_they_reach_modest_callers_that_wait() {
    for (hosts, has_asked, signs) in [
        (1, true, &[][..]),
        (2000, false, &[]),
        (2000, true, &[Sign::Eviction]),
    ] {
        let strain = Arc::<Strain>::default();
        let (table, mut slots) = (
            ConnectionTable::noting(strain.clone(), 1000, 1 << 30),
            vec![],
        );
        for caller in 0..1001_u32 {
            advance(Duration::from_secs(1)).await;
            let slot = table.admit((caller % hosts).to_be_bytes().into());
            has_asked.then(|| slot.0.update_slot(Slot::request_began));
            slots.push(slot);
        }
        assert_eq!(showing(&strain), signs, "{hosts} hosts");
    }
}

/// Each connection is another submitter's, has had a receipt, and awaits its next.
// Open bug: journal/signs-of-strain.md#open
#[tokio::test(start_paused = true)]
#[should_panic(expected = "voters were turned away with no sign")]
async fn the_eviction_of_voters_is_a_sign_although_a_proxy_gives_them_one_address() {
    let strain = Arc::<Strain>::default();
    let (table, mut slots) = (
        ConnectionTable::noting(strain.clone(), 1000, 1 << 30),
        vec![],
    );
    for submitter in 0..2000 {
        let slot = table.admit([10, 0, 0, 1].into());
        slot.0.update_slot(Slot::request_began);
        slot.0.earned();
        slot.0.sharers.add([SubmitterId(submitter)].into_iter());
        slots.push(slot);
    }
    let evicted = slots
        .iter()
        .filter(|it| it.0.must(crate::clients::Order::Evict));
    assert!(evicted.count() >= 1000);
    let is_seen = showing(&strain).contains(&Sign::Eviction);
    assert!(is_seen, "voters were turned away with no sign");
}

fn key(seed: u8) -> SecretKey {
    SecretKey::from_seed([seed; 32])
}

/// A validator that lists `key(0)` among its gateways.
struct Validator {
    genesis: Arc<Genesis>,
    strain: Arc<Strain>,
    hearing: Arc<Hearing>,
    table: Arc<ConnectionTable>,
}

impl Validator {
    fn new() -> Self {
        let mut keys = [1, 2, 3, 4].map(|seed| key(seed).public());
        keys.sort();
        let member = |key: PublicKey| Member {
            name: key.to_string(),
            key,
        };
        let charter = Charter {
            start_ms: 0,
            epoch_ms: 1000,
            limits: Limits::for_submitters(1),
            validators: keys.map(member).into(),
            coin: Vec::new(),
            projects: 1,
            submitters: vec![key(5).public()],
            described: Vec::new(),
            assignments: Vec::new(),
            registrar: None,
        };
        let (genesis, strain) = (
            Arc::new(Genesis::trusted(charter).unwrap()),
            Arc::<Strain>::default(),
        );
        Self {
            hearing: Hearing::new(genesis.clone(), &[key(0).public()], strain.clone()),
            table: ConnectionTable::noting(strain.clone(), 100, 1 << 30),
            genesis,
            strain,
        }
    }

    fn gateway(&self, key: Option<SecretKey>, strain: Arc<Strain>) -> Reporter {
        let signer = key.as_ref().map(|it| (it, &*self.genesis));
        Reporter::new(Hash(rand::random()), signer, strain).unwrap()
    }

    /// Hears a report on a new connection from this machine, and gives that if the report is believed.
    fn hear(&self, report: &HeaderValue) -> Option<ConnectionSlot> {
        let slot = self.table.admit([127, 0, 0, 1].into());
        (self.hearing.hear(report, &Account::new(slot.0.clone()))).then_some(slot)
    }
}

#[tokio::test(start_paused = true)]
async fn only_a_gateway_that_is_local_or_listed_or_found_at_our_url_is_believed() {
    for (signer, is_local, is_found, is_believed) in [
        (None, false, false, false),
        (Some(key(9)), false, false, false),
        (None, true, false, true),
        (Some(key(0)), false, false, true),
        (None, false, true, true),
    ] {
        let (validator, strain) = (Validator::new(), Arc::<Strain>::default());
        strain.note(Sign::Accept);
        strain.note(Sign::Eviction);
        let gateway = validator.gateway(signer, strain);
        let (report, name) = (gateway.report(), gateway.name().to_string());
        let _socket = is_local.then_some(gateway);
        if is_found {
            let header = (NAME_HEADER.parse().unwrap(), name.parse().unwrap());
            validator.hearing.found(&HeaderMap::from_iter([header]));
        }
        assert_eq!(validator.hear(&report).is_some(), is_believed);
        let signs = [Sign::GatewayWait, Sign::GatewayRefusal];
        assert_eq!(
            showing(&validator.strain),
            signs[..2 * usize::from(is_believed)]
        );
    }
}

#[tokio::test(start_paused = true)]
async fn neither_a_gateways_public_name_nor_its_signature_lets_a_stranger_report() {
    let validator = Validator::new();
    let gateway = validator.gateway(Some(key(0)), Arc::default());
    let mut report: serde_json::Value =
        serde_json::from_slice(gateway.report().as_bytes()).unwrap();
    let _connection = validator.hear(&gateway.report()).unwrap();
    report["secret"] = gateway.name().to_string().into();
    assert!(
        validator
            .hear(&report.to_string().parse().unwrap())
            .is_none()
    );
}

/// It is on another machine, has no key, and is not at the public URL. Only the votes that it brings set it
/// apart from a stranger.
// Open bug: journal/signs-of-strain.md#open
#[tokio::test(start_paused = true)]
#[should_panic(expected = "its overload left no sign")]
async fn the_overload_of_an_unlisted_gateway_that_brings_a_crowds_votes_is_a_sign() {
    let (validator, strain) = (Validator::new(), Arc::<Strain>::default());
    strain.note(Sign::Eviction);
    let report = validator.gateway(None, strain).report();
    let slot = validator.table.admit([10, 0, 0, 1].into());
    slot.0.earned();
    slot.0.sharers.add((0..10_000).map(SubmitterId));
    (validator.hearing).hear(&report, &Account::new(slot.0.clone()));
    let is_seen = showing(&validator.strain).contains(&Sign::GatewayRefusal);
    assert!(is_seen, "its overload left no sign");
}

#[tokio::test(start_paused = true)]
async fn a_damaged_report_is_harmless() {
    let (validator, mut random) = (Validator::new(), StdRng::seed_from_u64(1));
    let sound = validator.gateway(Some(key(9)), Arc::default()).report();
    for _ in 0..2000 {
        let mut bytes = sound.as_bytes().to_vec();
        bytes[random.random_range(0..sound.len())] = random.random_range(b' '..=b'~');
        assert!(validator.hear(&bytes.try_into().unwrap()).is_none());
    }
    assert_eq!(validator.strain.last(), [None; 2]);
}

#[tokio::test(start_paused = true)]
async fn a_silent_gateway_is_a_sign_and_so_is_the_loss_of_the_last_but_not_of_one_of_two() {
    let validator = Validator::new();
    let [first, second] = [(); 2].map(|()| validator.gateway(None, Arc::default()).into());
    let report = |it: &Arc<Reporter>| validator.hear(&it.report()).unwrap();
    let frozen = report(&first);
    advance(LONG_WAIT).await;
    let last = report(&second);
    assert_eq!(showing(&validator.strain), [Sign::GatewayWait]);

    drop(frozen);
    advance(LONG_WAIT / 2).await;
    assert_eq!(showing(&validator.strain), []);

    drop(last);
    advance(100 * LONG_WAIT).await;
    assert_eq!(showing(&validator.strain), [Sign::NoGateway]);

    let _again = report(&first);
    advance(LONG_WAIT / 2).await;
    assert_eq!(showing(&validator.strain), []);
}

#[tokio::test(start_paused = true)]
async fn the_silence_of_every_gateway_turns_callers_away_unless_we_are_too_busy_to_hear_them() {
    let validator = Validator::new();
    let gateways = [(); 2].map(|()| validator.gateway(None, Arc::default()));
    let report = |it: &Reporter| validator.hear(&it.report()).unwrap();
    let listen = || *validator.strain.served_at.lock() = Some(Instant::now());
    let turns_away = || showing(&validator.strain).contains(&Sign::NoGateway);
    let _connections = gateways.each_ref().map(report);
    listen();
    advance(LONG_WAIT).await;
    assert!(!turns_away());
    listen();
    assert!(turns_away());
    advance(LONG_WAIT).await;
    let _thawed = report(&gateways[0]);
    listen();
    assert!(!turns_away());
}

#[tokio::test(start_paused = true)]
async fn the_loss_of_the_last_gateway_shows_soon_and_outlasts_a_vote_if_it_was_published() {
    for is_published in [false, true] {
        let validator = Validator::new();
        let gateway = validator.gateway(None, Arc::default());
        let connection = validator.hear(&gateway.report());
        assert!(validator.hearing.wants_a_call());
        if is_published {
            validator.hearing.note_door(true);
            assert!(!validator.hearing.wants_a_call());
        }

        drop(connection);
        advance(LONG_WAIT / 4).await;
        assert_eq!(showing(&validator.strain), [Sign::NoGateway]);
        validator.strain.gateways.lock().note_vote();
        advance(LONG_WAIT).await;
        assert_eq!(showing(&validator.strain).is_empty(), !is_published);
    }
}

#[tokio::test(start_paused = true)]
async fn another_gateway_hides_no_loss_at_the_public_url_and_its_own_silence_stops_nothing() {
    let validator = Validator::new();
    let [public, side] = [(); 2].map(|()| validator.gateway(None, Arc::default()));
    let turns_away = || showing(&validator.strain).contains(&Sign::NoGateway);
    let connection = validator.hear(&public.report());
    let _first = validator.hear(&side.report());
    validator.hearing.note_door(true);
    drop(connection);
    assert!(!turns_away());
    advance(LONG_WAIT / 2).await;
    let _second = validator.hear(&side.report());
    assert!(turns_away());

    advance(2 * LONG_WAIT).await;
    validator.hearing.found(&HeaderMap::new());
    *validator.strain.served_at.lock() = Some(Instant::now());
    assert!(!turns_away() && validator.hearing.wants_a_call());
}
