use super::Class::{Promised, SetAside, Stated, Unstated};
use super::*;

const AMPLE: Budget = Budget {
    places: 1000,
    bytes: 1000,
    spare_bytes: 1000,
};

fn vote(class: Class, name: char, submitter: u32) -> Entry<char> {
    Entry {
        item: name,
        class,
        submitter: SubmitterId(submitter),
        size: 1,
        bytes: 1,
        deadline: name.into(),
        group: name.into(),
        is_extra: name.is_uppercase(),
        is_repeat: name == '=',
    }
}

/// Each letter is a vote of another submitter. Equal ones arrived together, and capitals are extra.
fn queue(lines: &[(Class, &str)]) -> Queue<char> {
    let mut queue = Queue::default();
    for (class, names) in lines {
        (names.chars().zip(0..)).for_each(|(name, it)| queue.push(vote(*class, name, it)));
    }
    queue
}

fn pull(queue: &mut Queue<char>, mut budget: Budget) -> String {
    queue.take_turns(&budget, Ring::new(ValidatorId(0), 4));
    let next = || {
        let entry = queue.pop(&budget)?;
        budget.spend(&entry);
        Some(entry.item)
    };
    std::iter::from_fn(next).collect()
}

#[test]
fn what_was_promised_needs_no_place_and_stated_waits_take_turns_with_the_rest() {
    let queue = &mut queue(&[(Stated, "ssss"), (Unstated, "uu"), (Promised, "p")]);
    assert_eq!(pull(queue, Budget { places: 0, ..AMPLE }), "p");
    assert_eq!(pull(queue, Budget { places: 3, ..AMPLE }), "sus");
    assert_eq!(pull(queue, AMPLE), "uss");
}

#[test]
fn extra_votes_get_only_spare_room_and_delay_nobody() {
    let queue = &mut queue(&[(Stated, "AaBBb")]);
    let with_spare = |spare_bytes| Budget {
        spare_bytes,
        ..AMPLE
    };
    assert_eq!(pull(queue, with_spare(2)), "Aab");
    assert_eq!((queue.size(Stated), queue.size(SetAside)), (0, 2));
    queue.push(vote(Stated, 'c', 0));
    assert_eq!(pull(queue, with_spare(2)), "cB");
}

#[test]
fn a_vote_passes_an_earlier_flood_only_when_bytes_are_short() {
    let flooded = || queue(&[(Stated, "=fffffv")]);
    let few_places = Budget { places: 3, ..AMPLE };
    assert_eq!(pull(&mut flooded(), few_places), "=ff");
    let pulled = pull(&mut flooded(), Budget { bytes: 2, ..AMPLE });
    assert!(pulled == "fv" || pulled == "vf", "{pulled}");
}

#[test]
fn a_submitter_is_charged_for_what_it_has_queued_but_not_for_replays_of_that() {
    let mut queue = Queue::default();
    "ab=".chars().for_each(|it| queue.push(vote(Stated, it, 7)));
    assert_eq!(queue.size_of(SubmitterId(7)), 2);
    let overdue = queue.extract(Stated, |it| it.deadline < 'b'.into());
    assert_eq!((overdue.len(), queue.size_of(SubmitterId(7))), (2, 1));
    assert_eq!(pull(&mut queue, AMPLE), "b");
    assert!(queue.tally.by_submitter.is_empty());
}
