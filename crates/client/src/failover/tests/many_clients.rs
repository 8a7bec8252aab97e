//! Thousands of independent submitters, each with one request an epoch, while the mesh is in
//! trouble. Add `--nocapture` to see each epoch's figures.

use std::ops::Range;
use std::time::Duration;

use rand::RngExt;

use super::mesh::{EPOCH, Figures, Mesh, Response, VALIDATORS, Visit, ms};
use crate::timers::PROMPT;

const SUBMITTERS: u64 = 4_000;
/// The receipt p99 of the model when nothing is wrong is just under this.
const NORMAL: Duration = Duration::from_millis(310);

fn assert_normal(epochs: &[Figures]) {
    for figures in epochs {
        assert!(figures.p99 <= NORMAL && figures.asked < 1.01, "{figures:?}");
    }
}

/// Honest validators that together admit so many requests a second and refuse the rest as busy.
/// Each has an equal share, which it may save up for a second. While it is at its limit, what it
/// admits waits in its queue.
struct Gates {
    /// The time between two admissions at one validator.
    spacing: Duration,
    longest_queue: Duration,
    /// For each validator, the time up to which its share is spent.
    spent_until: [Duration; VALIDATORS as usize],
}

impl Gates {
    fn new(per_second: f64, longest_queue: Duration) -> Self {
        let spacing = Duration::from_secs_f64(f64::from(VALIDATORS) / per_second);
        Self {
            spacing,
            longest_queue,
            spent_until: Default::default(),
        }
    }

    fn respond(&mut self, visit: &mut Visit) -> Response {
        let spent_until = &mut self.spent_until[visit.validator.index()];
        let debt = spent_until.saturating_sub(visit.at);
        if debt > ms(1_000) {
            return Response::Busy;
        }
        *spent_until = visit.at + debt + self.spacing;
        visit.receipt(0, self.longest_queue.mul_f32(debt.as_secs_f32()))
    }
}

/// The requests that all submitters begin in a second.
fn offered() -> f64 {
    SUBMITTERS as f64 / EPOCH.as_secs_f64()
}

#[tokio::test(start_paused = true)]
async fn a_healthy_mesh_is_asked_once_for_each_request() {
    let records = Mesh::new(|visit| visit.receipt(0, ms(0)))
        .load(SUBMITTERS, 3)
        .await;
    assert_normal(&Figures::by_epoch(&records));
    assert!(
        records
            .iter()
            .flatten()
            .all(|record| record.asked == [record.home])
    );
}

#[tokio::test(start_paused = true)]
async fn with_the_eight_busiest_frozen_every_receipt_comes_within_two_seconds() {
    let mesh = Mesh::new(|visit| match (visit.epoch(), visit.validator.0) {
        (0, _) => visit.receipt(0, ms(0)),
        (_, 0..8) => Response::Hang,
        _ => visit.receipt(8, ms(0)),
    });
    let epochs = Figures::by_epoch(&mesh.load(SUBMITTERS, 30).await);
    assert!(epochs.iter().all(|figures| figures.worst <= ms(2_000)));
    assert!(epochs[2..].iter().all(|figures| figures.packed < 1.25));
}

#[tokio::test(start_paused = true)]
async fn a_silent_validator_keeps_its_clients_waiting_once_and_has_them_back_when_it_wakes() {
    const SILENT: Range<usize> = 0..25;
    let mesh = Mesh::new(|visit| match visit.validator.0 {
        0..8 if SILENT.contains(&visit.epoch()) => Response::Hang,
        _ => visit.receipt(
            if SILENT.contains(&visit.epoch()) {
                8
            } else {
                0
            },
            ms(0),
        ),
    });
    let records = mesh.load(SUBMITTERS, 50).await;
    let epochs = Figures::by_epoch(&records);
    assert!(
        epochs[2..SILENT.end]
            .iter()
            .all(|figures| figures.p99 <= PROMPT)
    );
    let at_home = records[49]
        .iter()
        .filter(|record| record.asked == [record.home])
        .count();
    assert!(at_home as u64 > SUBMITTERS * 95 / 100, "{at_home}");
}

#[tokio::test(start_paused = true)]
async fn when_every_link_is_slow_copies_stop_and_afterwards_all_is_normal_within_two_epochs() {
    const SLOW: Range<usize> = 2..27;
    // From receipts that are just overdue to those of links that each take 2.9 s longer.
    for extra_ms in [600, 1_000, 2_500, 5_800] {
        let mesh = Mesh::new(move |visit| {
            let extra = visit.rng.random_range(extra_ms..extra_ms * 6 / 5);
            visit.receipt(
                0,
                ms(if SLOW.contains(&visit.epoch()) {
                    extra
                } else {
                    0
                }),
            )
        });
        let epochs = Figures::by_epoch(&mesh.load(SUBMITTERS, 32).await);
        for figures in &epochs[SLOW.start + 7..SLOW.end] {
            assert!(
                figures.receipted == 1.0 && figures.packed < 1.02,
                "{figures:?}"
            );
        }
        assert_normal(&epochs[SLOW.end + 2..]);
    }
}

#[tokio::test(start_paused = true)]
async fn clients_leave_validators_whose_receipts_are_always_overdue() {
    let mesh = Mesh::new(|visit| visit.receipt(0, ms(if visit.validator.0 < 8 { 600 } else { 0 })));
    let records = mesh.load(SUBMITTERS, 30).await;
    Figures::by_epoch(&records);
    assert!(Figures::of(records.iter().flatten()).packed < 1.25);
}

#[tokio::test(start_paused = true)]
async fn in_an_overload_retries_are_a_bounded_share_and_afterwards_all_is_normal_within_an_epoch() {
    const OVERLOAD: Range<usize> = 1..21;
    // Gates that queue make receipts overdue. Gates that don't invite more failover.
    let gates = [(ms(600), 1.2), (ms(0), 1.8)];
    let cases = gates
        .into_iter()
        .flat_map(|gate| [1.5, 3.0, 5.0].map(|times| (gate, times)));
    for ((longest_queue, most_asked), times) in cases {
        let mut gates = Gates::new(offered() / times, longest_queue);
        let mesh = Mesh::new(move |visit| match OVERLOAD.contains(&visit.epoch()) {
            true => gates.respond(visit),
            false => visit.receipt(0, ms(0)),
        });
        let epochs = Figures::by_epoch(&mesh.load(SUBMITTERS, 25).await);
        for figures in &epochs[OVERLOAD.start + 7..OVERLOAD.end - 1] {
            assert!(
                figures.asked < most_asked && figures.receipted * times > 0.85,
                "{figures:?}"
            );
        }
        assert_normal(&epochs[OVERLOAD.end + 1..]);
    }
}

#[tokio::test(start_paused = true)]
async fn after_a_minutes_outage_no_backlog_of_retries_meets_a_mesh_with_little_to_spare() {
    const OUTAGE: Range<usize> = 1..6;
    // The whole mesh is one queue, which can do a tenth more than the usual load.
    let spacing = Duration::from_secs_f64(1.0 / (1.1 * offered()));
    let mut free_at = Duration::ZERO;
    let mesh = Mesh::new(move |visit| {
        let queue = free_at.saturating_sub(visit.at);
        if OUTAGE.contains(&visit.epoch()) {
            Response::Refusal(ms(1_000))
        } else if queue > ms(600) {
            Response::Busy
        } else {
            free_at = visit.at + queue + spacing;
            visit.receipt(0, queue)
        }
    });
    let epochs = Figures::by_epoch(&mesh.load(SUBMITTERS, 10).await);
    assert!(
        epochs[OUTAGE.end - 1].asked < 9.1,
        "f + 1 refusals, and no retry"
    );
    assert!(epochs[OUTAGE.end].receipted > 0.99);
    assert!(
        epochs[OUTAGE.end + 1..]
            .iter()
            .all(|figures| figures.p99 < epochs[0].p99 + ms(50))
    );
}

#[tokio::test(start_paused = true)]
async fn clients_that_one_full_validator_refuses_are_served_at_once_and_start_there_next_time() {
    // It has room for two thirds of its clients, who are 26% of all.
    let mut gate = Gates::new(f64::from(VALIDATORS) * offered() * 0.26 * 2.0 / 3.0, ms(0));
    let mesh = Mesh::new(move |visit| {
        let refused = visit.validator.0 == 0 && matches!(gate.respond(visit), Response::Busy);
        if refused {
            Response::Busy
        } else {
            visit.receipt(0, ms(0))
        }
    });
    let records = mesh.load(SUBMITTERS, 20).await;
    let epochs = Figures::by_epoch(&records);
    assert!(
        epochs
            .iter()
            .all(|figures| figures.worst <= ms(600) && figures.packed == 1.0)
    );
    assert!(
        epochs[10..]
            .iter()
            .all(|figures| figures.asked - 1.0 < (epochs[0].asked - 1.0) / 2.0)
    );

    let refused = records[0]
        .iter()
        .zip(&records[1])
        .filter(|(first, _)| first.asked.len() > 1);
    let (stayed, all) = refused.fold((0, 0), |(stayed, all), (first, second)| {
        (
            stayed + usize::from(second.asked == first.asked[1..]),
            all + 1,
        )
    });
    // The rest began their second request before their first had its receipt.
    assert!(stayed * 100 > all * 98, "{stayed} of {all}");
}
