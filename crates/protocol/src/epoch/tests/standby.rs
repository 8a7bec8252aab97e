//! Tests of the votes that an outage refuses, and that are packed when it ends.

use tidemark_admission::{Sign, is_blameless};
use tidemark_types::RefusalCode;

use super::*;

/// More than are kept without a check.
const FLOOD: usize = 4608;

impl Scene {
    fn without_a_quorum() -> Self {
        let mut scene = Self::idle(Limits {
            submitter_quota: 8,
            ..Limits::for_submitters(400_000)
        });
        scene.desk.note_outage(&scene.cx);
        scene
    }

    /// Sends a request while there is no quorum. Returns how many of its submissions are refused free of charge.
    fn refuse(&mut self, request: Request) -> usize {
        let refusal = RefusalCode::NoQuorum.retry_after(1);
        let inputs = (&self.epochs, &self.ledger);
        (self.desk).admit(&mut self.cx, inputs, request, Some(refusal), true);
        while let Some(job) = self.cx.out.jobs.pop() {
            let JobResult::Submissions(job, verdicts) = job.run().0 else {
                panic!("only signatures are checked");
            };
            self.desk.on_checked(&mut self.cx, job, verdicts);
        }
        let answers = self.cx.out.replies.pop().expect("it is answered").answers;
        let codes = answers.iter().map(|it| it.as_ref().unwrap_err().code);
        assert!(codes.into_iter().all(|it| it == RefusalCode::NoQuorum));
        answers.iter().filter(|it| is_blameless(it)).count()
    }

    /// Sends forgeries in one submitter's name. Returns how many were free.
    fn forge(&mut self, submitter: u32, count: usize) -> usize {
        let vote = self.votes(submitter, 1, None).submissions[0];
        let numbers = Vec::from_iter(0..count as u32);
        let request = |numbers: &[u32]| {
            let mut request = self.votes(submitter, 0, None);
            request.submissions.extend(numbers.iter().map(|number| {
                let mut forgery = vote;
                forgery.signature.0[..4].copy_from_slice(&number.to_le_bytes());
                forgery
            }));
            self.refuse(request)
        };
        numbers.chunks(256).map(request).sum()
    }

    /// Whose submissions are packed once the quorum is back.
    fn packed_afterwards(&mut self) -> Vec<Ticket> {
        self.newly_packed();
        (0..40).for_each(|_| self.pass(40));
        let mut packed = self.newly_packed();
        packed.sort();
        packed
    }
}

#[test]
fn forgeries_take_no_places_on_standby_and_are_charged() {
    let mut scene = Scene::without_a_quorum();
    assert_eq!(scene.refuse(scene.votes(1, 1, None)), 1);
    assert!(scene.forge(0, 131_072 + 256) <= 4096);
    // The forgeries in its name do not use its allowance.
    for submitter in [0, 2] {
        assert_eq!(scene.refuse(scene.votes(submitter, 1, None)), 1);
    }
    assert_eq!(scene.packed_afterwards(), [0, 1, 2].map(Ticket));
    assert_eq!(scene.desk.waiting(), 3);
}

#[test]
fn a_registered_key_takes_only_its_allowance_and_may_repeat_itself_for_nothing() {
    let mut scene = Scene::without_a_quorum();
    scene.forge(0, FLOOD);
    for _ in 0..3 {
        assert_eq!(scene.refuse(scene.votes(1, 8, None)), 8);
    }
    assert_eq!(scene.refuse(scene.votes(1, 100, None)), 8);
}

#[test]
fn a_forgery_with_a_votes_signature_does_not_keep_that_vote_out() {
    let mut scene = Scene::without_a_quorum();
    let mut twin = scene.votes(1, 1, None);
    twin.submissions[0].claim.hash.0[0] ^= 1;
    scene.refuse(twin);
    assert_eq!(scene.refuse(scene.votes(1, 1, None)), 1);
    assert_eq!(scene.packed_afterwards(), [Ticket(1)]);
}

#[test]
fn a_vote_that_is_refused_just_before_its_epoch_is_packed_in_it() {
    let mut scene = Scene::without_a_quorum();
    scene.cx.unix_ms = scene.cx.genesis.start_ms(Epoch(1)) - 1_000;
    let mut early = scene.votes(1, 0, None);
    early.submissions = scene.network.bundle(&[claim(1, 1, 0)]);
    scene.refuse(early);
    scene.cx.unix_ms += 1_000;
    let Scene { cx, network, .. } = &scene;
    let coin = CoinKey::new(&cx.genesis, cx.me, &network.coin_shares[cx.me.index()]).unwrap();
    let terms = scene.ledger.schedule().open[1];
    let open = OpenEpoch::new(cx, terms, cx.genesis.registry().clone(), Arc::new(coin));
    scene.epochs = BTreeMap::from([(Epoch(1), open)]);
    assert_eq!(scene.packed_afterwards(), [Ticket(1)]);
}

#[test]
fn a_validator_whose_epochs_have_all_ended_says_busy_only_if_it_is_strained() {
    for (is_strained, code) in [(false, RefusalCode::Recovering), (true, RefusalCode::Busy)] {
        let mut scene = Scene::idle(Limits::for_submitters(20));
        scene.pass(12_000);
        (0..10).for_each(|_| scene.pass(80));
        if is_strained {
            let now = scene.cx.now;
            (scene.desk).note_strain(&mut scene.cx, Sign::Threads, now);
        }
        let mut vote = scene.votes(1, 0, None);
        vote.submissions = scene.network.bundle(&[claim(1, 1, 0)]);
        assert_eq!(scene.offer_request(vote), None);
        scene.pass(80);
        let answer = scene.cx.out.replies.pop().unwrap().answers.remove(0);
        assert_eq!(answer.unwrap_err().code, code);
    }
}
