//! The *window* limits how many submissions are *in flight*: in our parcels, and without a receipt
//! yet. It is admission's only feedback loop.
//!
//! Whatever is in flight queues at the mesh's bottleneck, be that a processor or an uplink, and at
//! the cutoff the agreement queues behind it. What is in our [queue](crate::Queue) delays no batch. So the window is
//! kept just wide enough to keep the bottleneck busy.
//!
//! The *goal* is how long a parcel may take to get its certificate. While parcels meet it, the
//! window is open. Suppose that it is 1 s, that 8,000 submissions are in flight, and that they take
//! 4 s. Then 2,000 are being answered a second, and the window narrows to 2,000.
//!
//! An open window stays open in an epoch's last third. A wave that comes so late has no time to
//! queue, so we would rather let it delay the batch than lose its votes.
//!
//! The window is never open to late votes. They get only a width that parcels have proved, so that a wave
//! of timely ones finds no queue at the bottleneck, whenever it begins.

use crate::Queues;

/// The window always has space for one full request.
const NARROWEST: u64 = 256;
/// It also has space for this many a second over a delay that no narrowing would cure, up to the next
/// constant. Liars cause one if they seem near and ack nothing, and so does a slow disk. The rate is a
/// little over one validator's share of the rated load.
const LEAST_PER_SECOND: u64 = 500;
const MOST_FOR_A_DELAY: u64 = 1200;
/// The window is wider by one for this many that want a place. All windows share one bottleneck, so
/// this gives the longer queues more of it, and they clear together. Those places lengthen a flight
/// too, by 160 ms when the queue is as long as the default wait.
const WANTING_PER_PLACE: u64 = 18;

/// What the window needs to know of its validator. Times are in milliseconds.
#[derive(Clone, Copy)]
pub struct Conditions {
    /// How many submissions a lane may carry beyond its last certificate.
    pub lead: u64,
    /// The shortest time between two parcels.
    pub beat_ms: u64,
    /// How much longer than its round trip anything may take before it counts as slow.
    pub slack_ms: u64,
    /// The longest that a lane stays open past its cutoff.
    pub overtime_ms: u64,
    /// The length of an epoch.
    pub epoch_ms: u64,
    /// The time since the first epoch began.
    pub age_ms: u64,
}

/// The limit on what is in flight.
#[derive(Default)]
pub struct Window {
    /// How many can be in flight and meet the goal, as far as parcels have shown.
    proved: u64,
    /// Whether that is the window's width. Otherwise the window is open.
    is_narrowed: bool,
    /// How long our latest certificate took.
    flight_ms: u64,
    /// How long one should take. It is `None` until one has come.
    goal_ms: Option<u64>,
    /// How long it takes for as many to be answered as the window holds.
    round_ms: u64,
    /// How long a flight takes when nothing queues here.
    quiet_ms: u64,
    /// How many were in flight with the last parcel that met the goal.
    prompt: Option<u64>,
}

/// One of our parcels, which has just got its certificate.
pub struct Landing {
    /// How many submissions were in flight when its own set out, counting those.
    pub in_flight: u64,
    /// How many are in flight now.
    pub following: u64,
    /// How long its own took to be checked, and then certified.
    pub flight_ms: u64,
    /// The longest that heartbeats take to a quorum and back. It follows a slower link at once.
    pub round_trip_ms: u64,
    /// How long the other lanes' parcels are queueing for our workers.
    pub backlog_ms: u64,
    /// How much longer the peers say that their parcels wait for us than for others.
    pub holdup_ms: u64,
}

impl Window {
    /// How many submissions may be in flight.
    fn width(&self, now: &Conditions) -> u64 {
        let open = (4 * now.lead).max(NARROWEST);
        match self.is_narrowed {
            true => open.min(self.proved),
            false => open,
        }
    }

    /// How many more may set out now, when the oldest parcel in flight has been out for `oldest_ms`.
    pub fn places(&self, now: &Conditions, in_flight: u64, queued: u64, oldest_ms: u64) -> u64 {
        let width = self.width(now);
        let free = width.saturating_sub(in_flight);
        // Each parcel costs the mesh signatures, so a queue waits until a good part of the window is free.
        let is_too_few = free < queued.min((width / 8).max(NARROWEST / 4));
        // An open window takes no more while a parcel is overdue. On a thin link, its certificate may come
        // only after the whole wave has.
        let is_stalled = !self.is_narrowed
            && self.goal_ms.is_some_and(|goal_ms| oldest_ms > goal_ms)
            && in_flight > room_for_a_delay(oldest_ms)
            && !is_last_third(now);
        if is_too_few || is_stalled { 0 } else { free }
    }

    /// The same once the cutoff has come. The window is then twice as wide, since the rest will be refused.
    pub fn last_places(&self, now: &Conditions, in_flight: u64) -> u64 {
        (2 * self.width(now)).saturating_sub(in_flight)
    }

    /// How many late votes may set out in this beat, when so many of any kind are in flight or queued. Flights
    /// do not show the votes that wait to be read, so a validator that `is_strained` trusts no proof.
    pub fn late_places(&self, wanting: u64, is_strained: bool) -> u64 {
        if self.goal_ms.is_some_and(|it| self.flight_ms > it) {
            // The mesh has nothing to spare. These few will show when it has.
            return (NARROWEST / 4).saturating_sub(wanting);
        }
        let least = NARROWEST.max(self.goal_ms.unwrap_or(0) * LEAST_PER_SECOND / 1000);
        // With the whole width, or with all of this in one parcel, they would narrow the window themselves.
        let width = if is_strained { 0 } else { self.proved * 7 / 8 };
        width.max(least).saturating_sub(wanting).min(NARROWEST)
    }

    /// How long our latest certificate took.
    pub fn flight_ms(&self) -> u64 {
        self.flight_ms
    }

    /// How long a submission that came now would queue, behind so many that state no wait and so many
    /// that do. Those two classes take turns. At most `open` submissions have no answer yet.
    pub fn queues(&self, now: &Conditions, in_flight: u64, queued: [u64; 2], open: u64) -> Queues {
        let ahead = |size: u64| (queued[0] + queued[1]).min(2 * size);
        let [unstated_ms, stated_ms] =
            queued.map(|size| self.queue_ms(now, open.min(in_flight + ahead(size))));
        Queues {
            stated_ms,
            unstated_ms,
        }
    }

    /// How long it will be until this many submissions, counting those in flight, have all set out.
    fn queue_ms(&self, now: &Conditions, wanting: u64) -> u64 {
        // However wide the window is, our lane carries only one lead in a flight, or in a beat.
        let (width, round_ms) = (self.width(now), self.round_ms.max(now.beat_ms));
        let places = width.min(now.lead);
        let ms_beyond = |ahead| wanting.saturating_sub(ahead) * round_ms / places;
        // Within the window, a wait for the lead that no deadline would cut short is no queue.
        match ms_beyond(places.max(NARROWEST)) {
            ms if ms > 2 * now.slack_ms => ms,
            _ => ms_beyond(width),
        }
    }

    /// Follows the round trip between certificates, which on slow links can be seconds apart.
    pub fn on_beat(&mut self, now: &Conditions, round_trip_ms: u64) {
        match &mut self.goal_ms {
            Some(goal) => *goal = goal_ms(now, round_trip_ms),
            None => self.round_ms = round_trip_ms,
        }
    }

    /// Sets the width from one parcel. `wanting` is how many are still in flight or queued.
    pub fn on_landing(&mut self, now: &Conditions, parcel: &Landing, wanting: u64) {
        let goal_ms = goal_ms(now, parcel.round_trip_ms);
        // Our own parcels pass the other lanes' that queue here. If we are the bottleneck, that would
        // hide it from us alone, and we would take more clients than anyone.
        let flight_ms = parcel.flight_ms.max(parcel.backlog_ms).max(1);
        // The peers' flights include our holdup once, so with it twice our window narrows before theirs.
        let charged_ms = flight_ms + 2 * parcel.holdup_ms;
        let mut carried = parcel.in_flight;
        if charged_ms <= goal_ms {
            self.prompt = Some(carried);
        } else {
            // What followed it has slowed it too. If a wave's first, small parcel stood for all that the mesh
            // can carry, the queue would seem several times as long as it is.
            carried = carried.max(carried.midpoint(parcel.following));
        }
        // A queue builds up as more sets out. Any other delay strikes parcels just like the prompt ones.
        let few = (self.prompt).map_or(u64::MAX, |it| it + it / 4 + NARROWEST / 16);
        let is_quiet =
            parcel.in_flight <= few.min(NARROWEST / 2) && parcel.backlog_ms < now.beat_ms;
        if is_quiet || flight_ms < self.quiet_ms {
            self.quiet_ms = flight_ms;
        }
        // If flights grow beyond the quiet one, that was only the start of a queue, which narrowing does cure.
        // They grow in step with the width, so the room that we made for it must shrink faster.
        let least =
            room_for_a_delay(self.quiet_ms * self.quiet_ms / flight_ms * self.quiet_ms / flight_ms);
        let fitting = least.max(carried * goal_ms / charged_ms + wanting / WANTING_PER_PLACE);
        if charged_ms > goal_ms {
            self.is_narrowed = wanting > 0 && (self.is_narrowed || !is_last_third(now));
            self.proved = fitting;
        } else {
            // A prompt parcel may only mean that the load is light, so it never narrows the window.
            self.is_narrowed &= self.proved < 2 * wanting;
            self.proved = self.proved.max(fitting);
        }
        (self.flight_ms, self.goal_ms) = (flight_ms, Some(goal_ms));
        self.round_ms = match self.is_narrowed {
            true => (self.proved * flight_ms / carried.max(1)).min(flight_ms.max(goal_ms)),
            false => flight_ms,
        };
    }
}

fn room_for_a_delay(ms: u64) -> u64 {
    (ms * LEAST_PER_SECOND / 1000).clamp(NARROWEST, MOST_FOR_A_DELAY)
}

/// The slack grows with the round trip. On links of 6 s, a delay of 200 ms harms nobody, and a window
/// that narrowed for it would take 6 s to widen again.
fn goal_ms(now: &Conditions, round_trip_ms: u64) -> u64 {
    round_trip_ms + now.slack_ms.max(round_trip_ms / 3)
}

/// Whether the epoch is in its last third, which lasts while our lane may stay open.
fn is_last_third(now: &Conditions) -> bool {
    let open_ms = now.overtime_ms.min(now.epoch_ms / 6);
    let epoch = now.age_ms.saturating_sub(open_ms) / now.epoch_ms;
    now.age_ms + now.epoch_ms / 3 >= (epoch + 1) * now.epoch_ms
}

#[cfg(test)]
mod tests;
