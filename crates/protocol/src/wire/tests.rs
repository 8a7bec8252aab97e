//! Tests of the encoding on a link.

use std::sync::Arc;

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use tidemark_types::{
    Acks, Certificate, Claim, Epoch, Hash, Height, MAX_BUNDLE, Parcel, ParcelHeader, ProjectId,
    Signature, SignedParcelHeader, Submission, SubmitterId, ValidatorId, ValidatorSet, encode,
};

use super::table::PROJECTS;
use super::*;
use crate::{Cover, Position, Pull, Push, Record};

fn submission(project: u32, epoch: u64, submitter: u32, hash: Hash) -> Submission {
    let claim = Claim {
        project: ProjectId(project),
        epoch: Epoch(epoch),
        submitter: SubmitterId(submitter),
        hash,
    };
    Submission {
        claim,
        signature: Signature([submitter as u8; 64]),
    }
}

fn certificate() -> Certificate {
    Certificate {
        parcel: Hash([1; 32]),
        acks: Acks {
            signers: [ValidatorId(2)].into_iter().collect(),
            signatures: vec![Signature([3; 64])],
            checkers: ValidatorSet::EMPTY,
        },
    }
}

fn parcel(epoch: u64, height: usize, submissions: &[Submission]) -> Arc<Parcel> {
    let header = ParcelHeader {
        epoch: Epoch(epoch),
        lane: ValidatorId(0),
        height: Height(height as u32),
        previous: Hash::ZERO,
        count: submissions.len() as u32,
        root: Hash::ZERO,
        shown: None,
        closes: false,
    };
    let signature = Signature([0; 64]);
    Arc::new(Parcel {
        signed: SignedParcelHeader { header, signature },
        shown: (height % 3 == 2).then(certificate),
        submissions: submissions.into(),
    })
}

fn pushed(parcel: &Arc<Parcel>) -> Message {
    let (rewinds, check) = (7, true);
    Message::Parcel(parcel.clone(), Push { rewinds, check })
}

fn pull() -> Box<Pull> {
    Box::new(Pull {
        epoch: Epoch(1),
        lane: ValidatorId(2),
        tip: None,
        from: Height(3),
    })
}

/// Both ends of one connection's channel.
#[derive(Default)]
struct Connection(Encoder, Decoder);

impl Connection {
    /// Sends a message, checks that it arrives unchanged, and returns the body of its frame.
    fn cross(&mut self, lanes: &mut ShortLanes, message: &Message) -> Vec<u8> {
        let (mut frame, shared) = (Vec::new(), lanes.list_for(message));
        self.0.push(&None, message, shared.as_ref(), &mut frame);
        assert_eq!(self.1.unpack(&frame[HEAD..]), Ok(encode(message)));
        frame.split_off(HEAD)
    }

    /// Pushes a parcel, and returns whether it went as the shared list.
    fn shares(&mut self, lanes: &mut ShortLanes, parcel: &Arc<Parcel>) -> bool {
        self.cross(lanes, &pushed(parcel))[0] != OWN_TABLE
    }
}

/// The bytes that each submission of a busy lane takes, in parcels of 30, on a connection that
/// begins at this height.
fn bytes_each(bundle: usize, from: usize) -> f64 {
    const EPOCH: u64 = 1_000_000;
    let mut random = StdRng::seed_from_u64(1);
    let hashes: Vec<_> = (0..2000).map(|_| Hash(random.random())).collect();
    let mut lane = Vec::new();
    while lane.len() < 30_000 {
        let submitter = random.random_range(0..40_000);
        for _ in 0..bundle {
            let project = random.random_range(0..hashes.len());
            lane.push(submission(
                project as u32,
                EPOCH,
                submitter,
                hashes[project],
            ));
        }
    }
    let (mut lanes, mut connection, mut bytes) = (ShortLanes::default(), Connection::default(), 0);
    for (height, submissions) in lane.chunks(30).enumerate() {
        let [full, empty] = [submissions, &[]].map(|it| pushed(&parcel(EPOCH, height, it)));
        lanes.list_for(&full);
        if height >= from {
            bytes += connection.cross(&mut lanes, &full).len() - encode(&empty).len();
        }
    }
    bytes as f64 / (lane.len() - 30 * from) as f64
}

#[test]
fn a_busy_lanes_submissions_take_under_73_bytes_alone_and_28_in_bundles_of_three() {
    for from in [0, 10] {
        let [alone, bundled] = [1, 3].map(|bundle| bytes_each(bundle, from));
        assert!(alone < 73.0 && bundled < 28.0, "{alone} and {bundled}");
    }
}

#[test]
fn extreme_numbers_long_runs_and_projects_that_share_a_place_cross_unchanged() {
    let mut odd = vec![
        submission(0, 0, 0, Hash::ZERO),
        submission(u32::MAX, u64::MAX, u32::MAX, Hash([1; 32])),
        submission(7, 3, 1, Hash([2; 32])),
        submission(7 + PROJECTS as u32, 2, 1, Hash([3; 32])),
        submission(7, 3, 1, Hash([2; 32])),
        // This has the same signature as the last, and another submitter.
        submission(8, 3, 257, Hash([2; 32])),
    ];
    odd.extend((0..100).map(|project| submission(project % 40, 3, 5, Hash([4; 32]))));
    let (mut lanes, mut connection) = (ShortLanes::default(), Connection::default());
    for (height, submissions) in [&odd[..], &[], &odd].into_iter().enumerate() {
        assert!(connection.shares(&mut lanes, &parcel(0, height, submissions)));
    }
}

#[test]
fn pulls_and_slow_peers_keep_the_sharing_and_a_new_connection_joins_at_the_next_epoch() {
    let vote = |epoch| [submission(1, epoch, 1, Hash([epoch as u8; 32]))];
    let [old, new] = [4, 5].map(|epoch| [0, 1, 2].map(|at| parcel(epoch, at, &vote(epoch))));
    let lanes = &mut ShortLanes::default();
    let [mut quick, mut slow, mut late] = <[Connection; 3]>::default();
    for parcel in old.iter().chain(&new) {
        assert!(quick.shares(lanes, parcel));
        quick.cross(lanes, &Message::Pulled(pull(), old.to_vec()));
    }
    for (old, new) in old.iter().zip(&new) {
        assert!(slow.shares(lanes, old) && slow.shares(lanes, new));
    }
    assert!(!late.shares(lanes, &old[1]) && !late.shares(lanes, &old[2]));
    assert!(new.iter().all(|parcel| late.shares(lanes, parcel)));

    let [one, other] = [(); 2].map(|()| lanes.list_for(&pushed(&old[1])).unwrap());
    assert!(Arc::ptr_eq(&one.bytes, &other.bytes));
}

#[test]
fn every_message_crosses_unchanged_through_rewinds_gaps_forks_pulls_and_reconnections() {
    let mut shared = 0;
    for seed in 0..50 {
        let mut random = StdRng::seed_from_u64(seed);
        let mut below = |end: usize| random.random_range(0..end);
        let mut draw = |epoch, height| {
            let mut few = || below(3) as u8;
            let mut one =
                || submission(few().into(), few().into(), few().into(), Hash([few(); 32]));
            parcel(epoch, height, &[(); 4].map(|()| one()))
        };
        // The third and fourth are two branches of one lane.
        let all = [1, 2, 3, 3, 4].map(|epoch| Vec::from_iter((0..8).map(|at| draw(epoch, at))));
        let (lanes, mut peers) = (&mut ShortLanes::default(), <[Connection; 3]>::default());
        let mut cursors = [[0; 5]; 3];
        for step in 0..500 {
            let (peer, lane) = (below(3), below(1 + step / 100));
            let (connection, cursor) = (&mut peers[peer], &mut cursors[peer][lane]);
            let rest = all[lane][*cursor..].to_vec();
            match below(20) {
                0 => *connection = Connection::default(),
                1 => *cursor = below(8),
                2 => _ = connection.cross(lanes, &Message::Pulled(pull(), rest)),
                3 => {
                    let cover = Box::new(Cover {
                        headers: vec![*rest[0].header()],
                        certificate: certificate(),
                    });
                    connection.cross(lanes, &Message::Covered(pull(), rest, cover));
                }
                _ => {
                    shared += usize::from(connection.shares(lanes, &rest[0]));
                    *cursor = (*cursor + 1) % 8;
                }
            }
        }
    }
    assert!(shared > 5000, "only {shared} lists were shared");
}

/// A lane of three parcels, each of which has the same claims about these projects.
fn closed_lane(epoch: u64, projects: std::ops::Range<u32>) -> [Arc<Parcel>; 3] {
    let claims = Vec::from_iter(projects.map(|it| submission(it, epoch, it, Hash([7; 32]))));
    let mut lane = [0, 1, 2].map(|height| parcel(epoch, height, &claims));
    Arc::make_mut(&mut lane[2]).signed.header.closes = true;
    lane
}

#[test]
fn a_closed_lanes_table_is_freed_and_the_lane_can_still_be_sent_again() {
    let (mut lanes, mut connection) = (ShortLanes::default(), Connection::default());
    for epoch in [0, 2] {
        let lane = closed_lane(epoch, 0..100);
        // The peer asks twice for a rewind, the second time to the start.
        let sent = [0, 1, 2, 1, 2, 0, 1, 2].map(|height| {
            connection.shares(&mut lanes, &lane[height]);
            connection.1.tables[0].slots()
        });
        assert_eq!(sent, [100, 100, 0, 0, 0, 100, 100, 0]);
    }
}

#[test]
fn short_lanes_cannot_have_a_large_table_filled_again_and_again() {
    let (mut lanes, mut connection) = (ShortLanes::default(), Connection::default());
    for parcel in closed_lane(0, PROJECTS as u32 - 10..PROJECTS as u32) {
        assert!(connection.shares(&mut lanes, &parcel));
    }
    assert_eq!(connection.1.tables[0].slots(), PROJECTS);
}

#[test]
fn a_position_is_sent_only_when_it_changes() {
    let position = Position {
        incarnation: 1,
        step: 2,
    };
    let signed = Some(SignedPosition {
        position,
        signature: Signature([1; 64]),
    });
    let mut encoder = Encoder::default();
    let mut first_kind = |position| {
        let mut frames = Vec::new();
        encoder.push(&position, &Message::Recall(1), None, &mut frames);
        frames[HEAD - 1]
    };
    assert_eq!(
        [signed, signed, None].map(&mut first_kind),
        [POSITION, PLAIN, POSITION]
    );
}

/// Unpacks a frame that has these numbers and then these bytes, and returns the result's length.
fn unpacked(numbers: &[u64], bytes: &[u8]) -> Result<usize, Malformed> {
    let mut body = Vec::new();
    numbers.iter().for_each(|&it| put_number(it, &mut body));
    body.extend(bytes);
    let length = Decoder::default().unpack(&body)?.len();
    assert!(length <= MOST_EXPANSION * body.len());
    Ok(length)
}

/// Unpacks the shortest frame that claims `count` submissions, and has `bundles` of `size` each.
fn unpacked_bundles(count: usize, bundles: usize, size: usize) -> Result<usize, Malformed> {
    let bundle = [&[1][..], &vec![0; 64 + size]].concat();
    let with_hash = [&[3][..], &[0; 32], &bundle.repeat(bundles)[1..], &[0]].concat();
    unpacked(&[0, 0, count as u64, count as u64, 0], &with_hash)
}

#[test]
fn a_frame_may_not_claim_more_than_it_holds_or_unpack_beyond_the_limit() {
    for size in [1, MAX_BUNDLE] {
        let most = MAX_PACKET / SUBMISSION / size;
        let whole = |bundles| unpacked_bundles(bundles * size, bundles, size);
        assert_eq!(whole(most), Ok(4 + most * size * SUBMISSION));
        assert_eq!(whole(most + 1), Err(Malformed));
    }
    for count in [2, u32::MAX as usize, usize::MAX] {
        assert_eq!(unpacked_bundles(count, 1, 1), Err(Malformed));
    }
    assert_eq!(unpacked(&[0, u64::MAX], &[]), Err(Malformed));
    let too_long = vec![0; MAX_PACKET + 1];
    assert_eq!(
        unpacked(&[0, too_long.len() as u64], &too_long),
        Err(Malformed)
    );
}

#[test]
fn a_signature_covers_no_more_than_a_bundle_and_what_was_never_sent_cannot_be_left_out() {
    let size = MAX_BUNDLE + 1;
    assert_eq!(unpacked_bundles(size, 1, size), Err(Malformed));
    let one = |flags, bytes: usize| unpacked(&[0, 0, 1, 1, 0, flags], &vec![0; bytes + 1]);
    assert_eq!(one(3, 32 + 65), Ok(4 + SUBMISSION));
    assert_eq!([one(2, 32), one(1, 65)], [Err(Malformed), Err(Malformed)]);
    assert_eq!(
        [2, 3].map(|table| unpacked(&[table, 0], &[])),
        [Ok(0), Err(Malformed)]
    );
}

/// A few records, whose parcels repeat some hashes, signatures and epochs, and change others.
fn random_records(random: &mut StdRng) -> Vec<Record> {
    let record = |height| {
        let count = random.random_range(0..40);
        let mut few = || random.random_range(0..3u8);
        let list = Vec::from_iter((0..count).map(|_| {
            let project = u32::from(few()) * PROJECTS as u32 / 2;
            submission(project, few().into(), few().into(), Hash([few(); 32]))
        }));
        let record = match few() {
            0 => Record::Attendance(Epoch(7), true),
            _ => Record::Parcel(parcel(7, height, &list)),
        };
        record.in_era(few().into())
    };
    (0..4).map(record).collect()
}

#[test]
fn a_log_gives_back_its_records_whatever_forms_and_encoders_wrote_them() {
    for seed in 0..100 {
        let mut random = StdRng::seed_from_u64(seed);
        let (mut encoder, mut groups, mut written) = (LogEncoder::default(), vec![], vec![]);
        for _ in 0..10 {
            let records = random_records(&mut random);
            if random.random_ratio(1, 4) {
                encoder = LogEncoder::default();
            }
            groups.push(match random.random_ratio(1, 4) {
                true => encode(&records),
                false => encoder.group(&records),
            });
            written.extend(records);
        }
        assert_eq!(read_log(groups), Ok(written), "seed {seed}");
    }
}

#[test]
fn a_group_that_is_cut_or_changed_is_refused_or_read_but_never_panics() {
    let mut random = StdRng::seed_from_u64(1);
    for _ in 0..500 {
        let records = random_records(&mut random);
        let mut group = LogEncoder::default().group(&records);
        let at = random.random_range(0..group.len());
        if let Ok(read) = read_log([&group[..at]]) {
            assert!(read.len() < records.len() && records.starts_with(&read));
        }
        group[at] = random.random();
        if let Ok(read) = read_log([group]) {
            assert_eq!(read_log([LogEncoder::default().group(&read)]), Ok(read));
        }
    }
}

#[test]
fn a_log_keeps_a_parcel_that_is_too_long_for_a_short_list() {
    let list = vec![submission(0, 0, 0, Hash::ZERO); MAX_PACKET / SUBMISSION + 1];
    let records = vec![Record::Parcel(parcel(0, 0, &list))];
    assert!(read_log([LogEncoder::default().group(&records)]) == Ok(records));
}
