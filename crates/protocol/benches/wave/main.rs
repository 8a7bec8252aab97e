//! What one validator's protocol costs for each submission in the mesh, in a tenfold wave.
//!
//! `cargo bench -p tidemark-protocol --bench wave` first plays 25 validators on simulated processors
//! and the world's round trips, counts their signature checks, and records all that one of them
//! receives. It then plays that *tape* to a fresh validator, which has the caches to itself, and
//! times it. That leaves out the API, the links and the disk. It reads these variables:
//!
//! - `TAPE`: a file in which to keep the tape, which is good until the protocol behaves otherwise.
//! - `SLOWNESS`: scales the simulated processors' prices, in percent. The default is 100.
//! - `EARLY`: what percentage of the submitters also vote in the epoch before. The default is 1.
//! - `DOWN`: how many validators stop. The default is none.
//! - `DOWN_AT`: the millisecond at which they stop, losing what they hold. The crest is at 15500.
//! - `LAGGARD`: scales one of the slowest processors' prices again, in percent.
//! - `STEADY`: if this is 1, the votes are spread over the whole epoch, so the mesh is busy at the cutoff.
//! - `FLEETS`: what percentage of the submitters choose a validator by its load. The default is none.

mod host;
mod load;
mod processor;

use std::collections::{BTreeMap, VecDeque};
use std::{env, fs};

use borsh::{BorshDeserialize, BorshSerialize};
use tidemark_types::{Hash, ValidatorId, encode, meter};

use crate::host::{Arrival, Host};
use crate::load::{EPOCH_MS, Network, WAVE};

#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

const TICK_MS: u64 = 2;
const TIMED: ValidatorId = ValidatorId(0);
const LAGGARD: ValidatorId = ValidatorId(4);

#[derive(BorshSerialize, BorshDeserialize)]
struct Tape {
    /// The encoded arrivals of each tick.
    ticks: Vec<Vec<u8>>,
    /// The wave's batch, and how many receipts the timed validator gave.
    outcome: (Hash, usize),
}

fn main() {
    let network = Network::found();
    let path = env::var("TAPE").ok();
    let tape = match path.as_ref().and_then(|it| fs::read(it).ok()) {
        Some(bytes) => borsh::from_slice(&bytes).expect("that is no tape"),
        // Only the mesh's own thread remembers the signatures that it has checked.
        None => std::thread::scope(|it| it.spawn(|| record(&network)).join().unwrap()),
    };
    if let Some(path) = path.filter(|it| !fs::exists(it).unwrap()) {
        fs::write(path, encode(&tape)).unwrap();
    }
    (0..3).for_each(|_| replay(&network, &tape));
}

fn setting(name: &str, default: u64) -> u64 {
    env::var(name).map_or(default, |it| it.parse().expect("a setting is a number"))
}

fn start(network: &Network, id: ValidatorId) -> Host {
    let own = match id {
        LAGGARD => setting("LAGGARD", 100),
        _ => 100,
    };
    Host::start(network, id, setting("SLOWNESS", 100) * own / 100)
}

fn times_ms() -> impl Iterator<Item = u64> {
    let after_cutoff_ms = 3000 + 6000 * setting("STEADY", 0);
    (TICK_MS..WAVE.next().0 * EPOCH_MS + after_cutoff_ms).step_by(TICK_MS as usize)
}

fn outcome(host: &Host) -> (Hash, usize) {
    let batch = host.archive.0.as_ref().expect("no batch is final");
    (batch.header().hash(), host.waits_ms.len())
}

/// Half of the round trip between each two regions, in whole ticks.
fn delays_ms() -> Vec<Vec<u64>> {
    let half = |it: &str| (it.parse::<u64>().unwrap() / 2).next_multiple_of(TICK_MS);
    let rows = include_str!("../../../../data/world-rtt.csv").lines();
    let row = |it: &str| it.split(',').skip(1).map(half).collect();
    rows.skip(1).map(row).collect()
}

fn record(network: &Network) -> Tape {
    meter::remember_valid_signatures();
    let up = network.keys.len() - setting("DOWN", 0) as usize;
    let down_at_ms = setting("DOWN_AT", 0);
    let up_at = |now_ms| {
        if now_ms < down_at_ms {
            network.keys.len()
        } else {
            up
        }
    };
    let ids = network.genesis.committee().members().take(up_at(0));
    let mut hosts = Vec::from_iter(ids.clone().map(|it| start(network, it)));
    let mut mail = BTreeMap::<_, Vec<_>>::new();
    let mut errands = VecDeque::from(network.errands());
    let (bundles, fleets, mut given) = (errands.len(), setting("FLEETS", 0), vec![0; hosts.len()]);

    let (delays_ms, mut ticks) = (delays_ms(), Vec::new());
    let region = |id: ValidatorId| id.index() % delays_ms.len();
    for now_ms in times_ms() {
        let up = up_at(now_ms);
        while let Some(errand) = errands.pop_front_if(|it| it.at_ms <= now_ms) {
            let submitter = errand.submissions[0].claim.submitter.0 as usize;
            let idlest = (0..up).min_by_key(|&it| given[it] - hosts[it].waits_ms.len());
            let chosen = idlest.filter(|_| submitter % 100 < fleets as usize);
            let to = chosen.unwrap_or(submitter % up);
            given[to] += errand.genuine;
            let arrivals = mail.entry((now_ms, to)).or_default();
            match arrivals.first_mut() {
                Some(Arrival::Request(merged)) => merged.extend(errand.submissions),
                _ => arrivals.insert(0, Arrival::Request(errand.submissions)),
            }
        }
        for (id, host) in ids.clone().zip(&mut hosts[..up]) {
            let arrivals = mail.remove(&(now_ms, id.index())).unwrap_or_default();
            ticks.extend((id == TIMED).then(|| encode(&arrivals)));
            for sent in host.tick(now_ms, arrivals) {
                let at_ms = now_ms + delays_ms[region(id)][region(sent.to)];
                let arrivals = mail.entry((at_ms, sent.to.index())).or_default();
                arrivals.push(Arrival::Packet(id, sent.packet));
            }
        }
    }

    let mut waits_ms = Vec::from_iter(hosts.iter().flat_map(|it| &it.waits_ms));
    waits_ms.sort_unstable();
    let genuine: usize = given.iter().sum();
    let checks = |host: &Host| (host.counts[0] + host.counts[1]) as f64 / bundles as f64;
    println!(
        "simulated: {} of {genuine} receipts, p50 {} ms, p99 {} ms. {:.1} checks for each bundle, \
         of which the busiest validator made {:.2}. The laggard got {:.2} times its share of clients",
        waits_ms.len(),
        waits_ms[waits_ms.len() / 2],
        waits_ms[waits_ms.len() * 99 / 100],
        hosts.iter().map(checks).sum::<f64>(),
        hosts.iter().map(checks).fold(0.0, f64::max),
        (given[LAGGARD.index()] * up) as f64 / genuine as f64,
    );
    let timed = outcome(&hosts[TIMED.index()]);
    assert!(hosts[..up].iter().all(|it| outcome(it).0 == timed.0));
    Tape {
        ticks,
        outcome: timed,
    }
}

fn replay(network: &Network, tape: &Tape) {
    let mut host = start(network, TIMED);
    for (now_ms, arrivals) in times_ms().zip(&tape.ticks) {
        // From here on, one whole epoch is timed.
        if now_ms == WAVE.0 * EPOCH_MS + 3000 {
            (host.spent_ns, host.counts) = Default::default();
        }
        host.tick(now_ms, borsh::from_slice(arrivals).unwrap());
    }
    assert_eq!(outcome(&host), tape.outcome, "the tape is out of date");
    let batch = host.archive.0.filter(|it| it.epoch() == WAVE).unwrap();
    let each = |ns: u64| ns / batch.entries.len() as u64;
    let parts = host.spent_ns.iter();
    let parts = Vec::from_iter(parts.map(|(name, ns)| format!("{name} {}", each(*ns))));
    let [batched, alone, batches, _] = host.counts;
    println!(
        "{} ns a submission: {}. Checked {batched} signatures in {batches} batches, and {alone} alone",
        each(host.spent_ns.values().sum()),
        parts.join(", "),
    );
}
