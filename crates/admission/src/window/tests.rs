//! Tests of the window's loop, against a model of the mesh. The simulator plays the real one.

use std::collections::VecDeque;

use tidemark_types::api::DEFAULT_WAIT_MS;

use super::*;

/// A validator with the limits for 40,000 submitters, as the first epoch begins.
const USUAL: Conditions = Conditions {
    lead: 12_500,
    beat_ms: 40,
    slack_ms: 200,
    overtime_ms: 160,
    epoch_ms: 12_000,
    age_ms: 0,
};

/// One validator, in front of a mesh that checks `per_second` submissions a second, in order of arrival.
struct Model {
    cx: Conditions,
    now: u64,
    window: Window,
    distance_ms: u64,
    /// A further delay of every ack, which heartbeats do not show.
    hidden_ms: u64,
    per_second: u64,
    /// How long the clients will queue.
    wait_ms: u64,
    /// Whether the epochs go by. Otherwise no cutoff ever comes near.
    has_clock: bool,
    in_room: u64,
    in_flight: u64,
    /// For each parcel: when it will be acked, its size, and what the window is told then.
    parcels: VecDeque<(u64, u64, Landing)>,
    /// The microsecond at which the mesh will have checked all that it has been given.
    free_at: u64,
    /// When each submission that has no receipt yet arrived, and the longest that any took to get one.
    arrivals: VecDeque<u64>,
    longest_wait_ms: u64,
}

impl Model {
    fn new(distance_ms: u64, per_second: u64) -> Self {
        Self {
            cx: USUAL,
            now: 0,
            window: Window::default(),
            distance_ms,
            hidden_ms: 0,
            per_second,
            wait_ms: DEFAULT_WAIT_MS,
            has_clock: true,
            in_room: 0,
            in_flight: 0,
            parcels: VecDeque::new(),
            free_at: 0,
            arrivals: VecDeque::new(),
            longest_wait_ms: 0,
        }
    }

    /// Offers a load for a while. Returns how many submissions were admitted each second, and the
    /// longest time that a parcel took.
    fn offer(&mut self, per_second: u64, seconds: u64) -> (u64, u64) {
        let (mut taken, mut longest_ms) = (0, 0);
        for _ in 0..seconds * 25 {
            let (admitted, flight_ms) = self.beat(per_second / 25);
            (taken, longest_ms) = (taken + admitted, longest_ms.max(flight_ms));
        }
        (taken / seconds, longest_ms)
    }

    /// The same for one beat.
    fn beat(&mut self, offered: u64) -> (u64, u64) {
        self.now += 40;
        self.cx.age_ms += 40 * u64::from(self.has_clock);
        let (cx, mut longest_ms) = (&self.cx, 0);
        while let Some((_, size, mut parcel)) = self.parcels.pop_front_if(|it| it.0 <= self.now) {
            self.in_flight -= size;
            parcel.following = self.in_flight;
            self.longest_wait_ms = self.longest_wait_ms.max(self.now - self.arrivals[0]);
            self.arrivals.drain(..size as usize);
            self.window
                .on_landing(cx, &parcel, self.in_flight + self.in_room);
            longest_ms = longest_ms.max(parcel.flight_ms);
        }
        let wanting = self.in_flight + self.in_room;
        let fits = |more: &u64| self.window.queue_ms(cx, wanting + more) <= self.wait_ms;
        let admitted = (0..offered).take_while(fits).count() as u64;
        self.in_room += admitted;
        self.arrivals.extend((0..admitted).map(|_| self.now));
        self.pack(
            self.window
                .places(cx, self.in_flight, self.in_room, 0)
                .min(self.in_room),
        );
        (admitted, longest_ms)
    }

    /// Lands a parcel while so many submissions, forged or not, want a place. Returns whether a client
    /// that will not queue is then admitted.
    fn has_no_queue_after(&mut self, in_flight: u64, flight_ms: u64, wanting: u64) -> bool {
        let parcel = self.landing(in_flight, flight_ms);
        self.window.on_landing(&self.cx, &parcel, wanting);
        self.window.queue_ms(&self.cx, wanting) == 0
    }

    fn landing(&self, in_flight: u64, flight_ms: u64) -> Landing {
        Landing {
            in_flight,
            following: 0,
            flight_ms,
            round_trip_ms: self.distance_ms,
            backlog_ms: 0,
            holdup_ms: 0,
        }
    }

    fn pack(&mut self, size: u64) {
        if size > 0 {
            (self.in_room, self.in_flight) = (self.in_room - size, self.in_flight + size);
            self.free_at = self.free_at.max(1000 * self.now) + size * 1_000_000 / self.per_second;
            let acked_at = self.free_at / 1000 + self.distance_ms + self.hidden_ms;
            let landing = self.landing(self.in_flight, acked_at - self.now);
            self.parcels.push_back((acked_at, size, landing));
        }
    }
}

#[test]
fn too_much_is_shed_while_the_mesh_stays_busy_and_quick() {
    for (capacity, load) in [
        (2000, 2700),
        (1000, 5000),
        (4000, 20_000),
        (40_000, 200_000),
    ] {
        let mut model = Model::new(200, capacity);
        model.offer(load, 15);
        let (taken, longest_ms) = model.offer(load, 30);
        assert!(
            taken > capacity * 95 / 100 && longest_ms < 1000,
            "{taken} of {capacity} a second, in up to {longest_ms} ms"
        );
    }
}

/// Its clients will not queue, so their whole wait is the flight and the little that the room holds.
#[test]
fn a_little_too_much_costs_no_more_than_twice_the_slack() {
    let mut model = Model::new(200, 2000);
    model.wait_ms = 0;
    model.offer(500, 2);
    model.offer(2700, 10);
    model.longest_wait_ms = 0;
    let (taken, longest_ms) = (model.offer(2700, 60).0, model.longest_wait_ms);
    assert!(
        taken > 1900 && longest_ms <= 600,
        "{taken} a second, in up to {longest_ms} ms"
    );
}

#[test]
fn nor_does_it_cost_the_parcels_more_if_the_clients_will_queue() {
    let mut model = Model::new(200, 2000);
    model.offer(500, 2);
    model.offer(2700, 10);
    let (taken, longest_ms) = model.offer(2700, 60);
    assert!(
        taken > 1900 && longest_ms <= 600,
        "{taken} a second, in up to {longest_ms} ms"
    );
}

#[test]
fn five_times_too_much_is_shed_while_the_mesh_stays_busy_and_quick() {
    for capacity in [1000, 4000, 40_000] {
        let mut model = Model::new(200, capacity);
        model.wait_ms = 0;
        model.offer(5 * capacity, 15);
        model.longest_wait_ms = 0;
        let (taken, longest_ms) = (model.offer(5 * capacity, 30).0, model.longest_wait_ms);
        assert!(
            taken > capacity * 9 / 10 && longest_ms < 1000,
            "{taken} of {capacity} a second, in up to {longest_ms} ms"
        );
    }
}

#[test]
fn the_queue_that_is_foretold_is_the_one_that_is_met() {
    let mut model = Model::new(200, 4000);
    model.wait_ms = 8000;
    model.offer(20_000, 30);
    assert!(model.in_room.abs_diff(32_000) < 3200, "{}", model.in_room);
}

/// These are a real validator's figures, six seconds before a cutoff.
#[test]
fn a_waves_first_slow_parcel_foretells_no_queue_that_outlasts_the_epoch() {
    let mut model = Model::new(474, 0);
    let parcel = Landing {
        following: 12_100,
        ..model.landing(2613, 1172)
    };
    model.window.on_landing(&model.cx, &parcel, 31_681);
    assert!((3000..6000).contains(&model.window.queue_ms(&model.cx, 31_681)));
}

#[test]
fn the_queue_behind_a_short_lead_moves_by_one_lead_in_a_flight() {
    let (cx, mut window) = (Conditions { lead: 6, ..USUAL }, Window::default());
    let parcel = Landing {
        in_flight: cx.lead,
        following: 0,
        flight_ms: 100,
        round_trip_ms: 100,
        backlog_ms: 0,
        holdup_ms: 0,
    };
    window.on_landing(&cx, &parcel, 0);
    assert_eq!(window.queue_ms(&cx, NARROWEST + 10 * cx.lead), 1000);
}

#[test]
fn what_an_open_window_holds_beyond_the_lead_is_a_queue_even_before_any_certificate() {
    let (cx, mut window) = (Model::new(0, 0).cx, Window::default());
    window.on_beat(&cx, 6000);
    let queues = [2, 3].map(|halves| window.queue_ms(&cx, halves * cx.lead / 2));
    assert_eq!(queues, [0, 3000]);
}

#[test]
fn on_very_slow_links_a_small_delay_makes_no_queue() {
    let mut model = Model::new(6000, 100_000);
    (model.hidden_ms, model.wait_ms) = (700, 0);
    assert_eq!(model.offer(1000, 60).0, 1000);
}

#[test]
fn the_validator_that_holds_the_others_up_narrows_its_window_sooner_and_further() {
    let cx = Model::new(200, 1).cx;
    let width = |flight_ms, holdup_ms| {
        let parcel = Landing {
            in_flight: 8000,
            following: 0,
            flight_ms,
            round_trip_ms: 200,
            backlog_ms: 0,
            holdup_ms,
        };
        let mut window = Window::default();
        window.on_landing(&cx, &parcel, 8000);
        window.width(&cx)
    };
    for holdup_ms in [150, 600] {
        assert!(width(200, holdup_ms) < width(200 + holdup_ms, 0));
    }
}

#[test]
fn nothing_is_refused_soon_after_an_overload_has_ended() {
    for capacity in [1000, 4000] {
        let mut model = Model::new(200, capacity);
        model.offer(5 * capacity, 30);
        model.offer(capacity * 3 / 4, 2);
        assert_eq!(model.offer(capacity * 3 / 4, 5).0, capacity * 3 / 4);
    }
}

#[test]
fn a_wave_of_retries_soon_after_an_overload_is_queued_and_not_refused() {
    let mut model = Model::new(200, 1000);
    model.offer(500, 2);
    model.offer(5000, 23);
    model.offer(100, 3);
    assert_eq!(model.offer(1500, 1).0, 1500);
}

#[test]
fn a_rush_in_every_epoch_is_taken_whole_even_after_an_overload() {
    let mut model = Model::new(200, 6000);
    model.offer(30_000, 12);
    for _ in 0..5 {
        model.offer(1000, 11);
        assert_eq!(model.offer(15_000, 1).0, 15_000);
    }
}

#[test]
fn a_long_wave_is_taken_whole_from_clients_that_will_wait() {
    let mut model = Model::new(200, 4000);
    model.wait_ms = 8000;
    for _ in 0..3 {
        model.offer(100, 9);
        assert_eq!(model.offer(10_000, 3).0, 10_000);
    }
}

#[test]
fn the_window_opens_again_once_an_epoch_has_passed_without_trouble() {
    let mut model = Model::new(200, 6000);
    model.offer(30_000, 15);
    model.offer(1000, 16);
    assert!(!model.window.is_narrowed);
    assert_eq!(model.offer(20_000, 1).0, 20_000);
}

#[test]
fn late_votes_come_to_fill_an_idle_mesh_and_leave_the_window_open() {
    let mut model = Model::new(300, 4000);
    let mut taken = [0; 12];
    for beat in 0..25 * taken.len() {
        model.in_room = model.window.late_places(model.in_flight, false);
        taken[beat / 25] += model.in_room;
        model.arrivals.extend((0..model.in_room).map(|_| model.now));
        model.beat(0);
        assert!(!model.window.is_narrowed, "at beat {beat}");
    }
    assert!(taken[6..].iter().all(|it| *it > 3200), "{taken:?}");
    assert_eq!(model.window.late_places(NARROWEST, true), 0);
}

#[test]
fn late_votes_keep_no_queue_at_a_bottleneck_that_the_narrowest_window_overfills() {
    let mut model = Model::new(200, 0);
    let places = [2000, 200].map(|flight_ms| {
        model.has_no_queue_after(NARROWEST, flight_ms, 0);
        model.window.late_places(100, false)
    });
    assert!(places[0] == 0 && places[1] > 0, "{places:?}");
}

#[test]
fn a_delay_that_refusing_does_not_cure_is_soon_taken_as_it_is() {
    for (distance_ms, seconds) in [(500, 10), (2000, 20), (6000, 48)] {
        let mut model = Model::new(200, 100_000);
        model.offer(2500, 5);
        model.distance_ms = distance_ms;
        model.offer(2500, seconds);
        assert_eq!(model.offer(2500, 60).0, 2500, "at {distance_ms} ms");
    }
}

#[test]
fn a_delay_that_refusing_does_not_cure_leaves_room_for_a_share_of_the_rated_load() {
    let mut model = Model::new(200, 100_000);
    model.hidden_ms = 1800;
    assert_eq!(model.offer(400, 60).0, 400);
}

/// Its first slow parcels hold so little that they pass for such a delay.
#[test]
fn a_mesh_that_cannot_carry_that_share_keeps_no_room_for_it() {
    let mut model = Model::new(200, 80);
    model.has_clock = false;
    model.offer(125, 30);
    let (taken, longest_ms) = model.offer(125, 60);
    assert!(
        taken >= 76 && longest_ms < 5000,
        "{taken} a second, in up to {longest_ms} ms"
    );
}

#[test]
fn that_room_is_soon_made_if_the_delay_begins_later_and_is_gone_once_it_ends() {
    assert!(longest_flight_after_a_passing_delay(false) < 1000);
}

// Open bug: journal/bugs/load/overload-queues-at-the-cutoff.md
#[test]
#[should_panic(expected = "too slow")]
fn it_is_gone_although_cutoffs_pass_meanwhile() {
    let longest_ms = longest_flight_after_a_passing_delay(true);
    assert!(longest_ms < 18_000, "the bug has grown: {longest_ms} ms");
    assert!(longest_ms < 1000, "too slow");
}

fn longest_flight_after_a_passing_delay(has_clock: bool) -> u64 {
    let mut model = Model::new(200, 1000);
    model.has_clock = has_clock;
    model.offer(400, 5);
    model.hidden_ms = 1800;
    model.offer(400, 12);
    assert_eq!(model.offer(400, 60).0, 400);
    model.hidden_ms = 0;
    model.offer(400, 3);
    model.offer(5000, 15);
    model.offer(5000, 30).1
}

#[test]
fn half_an_epochs_load_at_one_desk_is_taken_whole_if_receipts_stay_prompt() {
    let mut model = Model::new(500, 100_000);
    model.offer(1000, 5);
    assert_eq!(model.offer(60_000, 1).0, 60_000);
}

#[test]
fn neither_distance_nor_a_burst_that_the_mesh_can_take_is_mistaken_for_overload() {
    assert_eq!(Model::new(2000, 10_000).offer(5000, 30).0, 5000);
    assert_eq!(Model::new(2000, 100_000).offer(400, 60).0, 400);
    let mut model = Model::new(200, 6000);
    model.offer(1000, 5);
    assert_eq!(model.offer(20_000, 1).0, 20_000);
    assert_eq!(model.offer(1000, 5).0, 1000);
}

#[test]
fn a_late_wave_is_taken_whole_in_every_epoch_but_an_overload_is_shed_to_the_end() {
    let mut model = Model::new(200, 4000);
    model.cx.age_ms = model.cx.epoch_ms;
    for _ in 0..3 {
        model.offer(100, 8);
        assert_eq!(model.offer(10_000, 3).0, 10_000);
        model.offer(0, 1);
    }
    model.offer(10_000, 8);
    assert!(model.offer(10_000, 4).0 < 5000);
}

/// So close to the cutoff, there is no time to queue.
#[test]
fn a_rush_at_every_cutoff_is_taken_whole_even_after_an_overload() {
    let mut model = Model::new(200, 6000);
    model.cx.age_ms = model.cx.epoch_ms;
    model.offer(30_000, 12);
    model.wait_ms = 0;
    for _ in 0..5 {
        model.offer(1000, 11);
        assert_eq!(model.offer(15_000, 1).0, 15_000);
    }
}

#[test]
fn a_flood_that_gets_no_receipts_does_not_keep_the_window_narrow_once_receipts_are_quick() {
    let mut model = Model::new(0, 0);
    let mut round = |flight_ms| model.has_no_queue_after(2000, flight_ms, 2000);
    assert_eq!([40, 900, 900].map(&mut round), [true, false, false]);
    assert_eq!([40; 4].map(&mut round), [true; 4]);
}

#[test]
fn bursts_of_forgeries_that_delay_no_receipt_make_no_queue() {
    let mut model = Model::new(200, 0);
    model.has_no_queue_after(80, 200, 400_000);
    assert!((0..50).all(|_| model.has_no_queue_after(80, 200, 2 * NARROWEST)));
}

#[test]
fn forgeries_cannot_make_one_slow_receipt_a_lasting_queue() {
    let mut model = Model::new(200, 0);
    for beat in 0..50 {
        let flight_ms = if beat == 20 { 1500 } else { 200 };
        let has_no_queue = model.has_no_queue_after(80, flight_ms, 2 * NARROWEST);
        assert!(has_no_queue || (20..32).contains(&beat), "at beat {beat}");
    }
}

// Open bug: journal/bugs/load/overload-queues-at-the-cutoff.md
#[test]
#[should_panic(expected = "too many may fly")]
fn in_an_overload_little_is_left_queueing_at_the_cutoff() {
    let mut model = Model::new(200, 4000);
    model.wait_ms = 0;
    model.offer(500, 2);
    model.offer(20_000, 30);
    let Model { cx, window, .. } = &mut model;
    let cutoff_ms = (cx.age_ms / cx.epoch_ms + 1) * cx.epoch_ms;
    // 800 are on their way at any time, and the rest are queueing.
    cx.age_ms = cutoff_ms - 1000;
    assert!(window.width(cx) > 1300);
    cx.age_ms = cutoff_ms - 1;
    let width = window.width(cx);
    assert!((801..2000).contains(&width), "the bug has grown: {width}");
    assert!(width <= 1300, "too many may fly: {width}");
}

#[test]
fn slow_receipts_keep_the_window_narrow_although_nobody_is_admitted() {
    let mut model = Model::new(200, 4000);
    model.offer(20_000, 15);
    model.per_second = 500;
    model.offer(1000, 10);
    model.offer(0, 2);
    assert!(model.window.width(&model.cx) <= 5000);
}

#[test]
fn links_that_slow_down_at_once_turn_nobody_away_although_the_round_trip_lags() {
    let mut model = Model::new(4, 100_000);
    model.offer(400, 5);
    for known_ms in [4, 4, 4, 400, 800, 1100, 1250, 1400, 1450, 1500] {
        (model.distance_ms, model.hidden_ms) = (known_ms, 1560 - known_ms);
        assert_eq!(model.offer(400, 1).0, 400);
    }
}

#[test]
fn a_lasting_overload_is_a_queue_in_every_second_on_short_links_and_long() {
    for (distance_ms, capacity) in [
        (2, 1000),
        (200, 1000),
        (200, 4000),
        (200, 20_000),
        (1500, 4000),
    ] {
        let mut model = Model::new(distance_ms, capacity);
        model.offer(3 * capacity, 8);
        for second in 0..60 {
            let (taken, _) = model.offer(3 * capacity, 1);
            assert!(taken < 3 * capacity, "{capacity}, at {second} s");
        }
    }
}
