//! How quickly a long history of full batches is fetched, counted in answers.

use super::*;

/// How many of the rated load's batches fill an answer.
const PER_ANSWER: u64 = 5;

/// A validator whose archive lacks some of a year's epochs.
struct Refill {
    scene: Scene,
    missing: Vec<Range<u64>>,
}

impl Refill {
    fn of(hole: Range<u64>) -> Self {
        const YEAR: u64 = 2_600_000;
        let mut scene = Scene::new(1, 1);
        let mut last = scene.chain[0].clone();
        Arc::make_mut(&mut last.signed).header.epoch = Epoch(YEAR - 1);
        scene.follower.append([Arc::new(last)]);
        scene.peers_at = [YEAR; 3];
        let missing = Vec::from([hole]);
        scene.follower.on_missing(missing.clone());
        Self { scene, missing }
    }

    /// Has a peer give a full answer, as if it had been checked and stored at once.
    fn answer(&mut self, peer: u8, first: u64) -> u64 {
        let batch = |epoch| {
            let mut old = OldBatch::from(&self.scene.chain[0]);
            Arc::make_mut(&mut old.signed).header.epoch = Epoch(epoch);
            old.bytes = vec![0; Serve::BYTES.div_ceil(PER_ANSWER as usize)];
            old
        };
        let run = Vec::from_iter((first..first + PER_ANSWER).map(batch));
        let (from, follower) = (self.scene.peer(peer), &mut self.scene.follower);
        let bytes = run.iter().map(|it| vec![0; it.bytes.len()]).collect();
        follower.on_batches(from.clone(), Epoch(first), bytes);
        follower.out.jobs.clear();
        follower.on_old_checked(from, Epoch(first), Ok(run));
        let taken = follower.out.old_batches.pop().unwrap().len() as u64;
        let around = |it: Range<u64>| {
            [
                it.start..it.end.min(first),
                it.start.max(first + taken)..it.end,
            ]
        };
        let rest = self.missing.drain(..).flat_map(around);
        self.missing = rest.filter(|it| !it.is_empty()).collect();
        follower.on_missing(self.missing.clone());
        taken
    }

    /// The batches that each peer gives in a second, if a full answer takes this long on its link.
    fn rates(mut self, round_trip_ms: u64, sending_ms: u64) -> [u64; 3] {
        const SECONDS: u64 = 6;
        self.scene.round_trip_ms = round_trip_ms;
        let (mut awaited, mut given) = (Vec::<(u64, u8, u64)>::new(), [0; 3]);
        for now_ms in 0..1000 * SECONDS {
            self.scene.now_ms += 1;
            for (_, peer, first) in awaited.extract_if(.., |(at, ..)| *at <= now_ms) {
                given[usize::from(peer)] += self.answer(peer, first);
            }
            if self.scene.now_ms >= self.scene.follower.due_at() {
                let at = now_ms + round_trip_ms + sending_ms;
                let asks = self.scene.asks_after(0).into_iter();
                awaited.extend(asks.map(|(peer, first)| (at, peer, first)));
            }
        }
        given.map(|it| it / SECONDS)
    }
}

#[track_caller]
fn assert_each(rates: [u64; 3], within: Range<u64>) {
    println!("{rates:?}");
    assert!(rates.iter().all(|it| within.contains(it)), "{rates:?}");
}

/// A peer would give 80 a second, and a third of that is left for catching up.
#[test]
fn on_quick_links_a_history_comes_faster_than_one_core_can_check_it() {
    assert_each(Refill::of(0..2_000_000).rates(2, 18), 45..56);
}

/// At 100 Mbit/s, a link could carry 28 a second.
#[test]
fn old_batches_take_only_a_quarter_of_a_narrow_link() {
    assert_each(Refill::of(0..2_000_000).rates(2, 180), 5..8);
}

#[test]
fn a_distant_peer_is_not_taken_for_one_with_a_narrow_link() {
    assert_each(Refill::of(0..2_000_000).rates(200, 18), 20..56);
}

#[test]
fn a_days_hole_in_a_long_history_is_fetched_as_quickly() {
    assert_each(Refill::of(2_000_000..2_007_200).rates(200, 18), 20..56);
}

/// The hole is one piece, so the best peer is never busy with another.
#[test]
fn peers_whose_answers_came_too_late_for_catching_up_still_share_the_backfill() {
    let mut refill = Refill::of(0..180);
    for peer in [1, 2].map(|it| refill.scene.peer(it)) {
        let sources = &mut refill.scene.follower.sources;
        sources.hear(0, peer.clone(), Epoch(1));
        sources.ask(0, peer.clone(), Epoch(0), &mut Findings::default());
        (refill.scene.follower).on_batches(peer, Epoch(0), Vec::new());
    }
    assert_eq!(refill.rates(2, 18), [10; 3]);
}
