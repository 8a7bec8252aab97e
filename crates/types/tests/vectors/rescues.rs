//! What a reader makes of rescues: whom it believes, and what is valid afterwards.

use serde_json::{Value, json};
use tidemark_types::*;

use crate::chain::{Chain, keys};

/// The number of the era that a network's first rescue begins.
pub const R: u64 = Rescue::STRIDE;
const VALID: &str = "valid";
const REPLACED: &str = "replaced";
const INVALID: &str = "invalid";

/// A reader that starts from the genesis, with a record of all that it is told and shown.
pub struct Reader {
    pub genesis: Genesis,
    told: Vec<Value>,
    shown: Vec<Value>,
}

impl Reader {
    pub fn new() -> Self {
        Self {
            genesis: Chain::new().0,
            told: Vec::new(),
            shown: Vec::new(),
        }
    }

    pub fn log_tells(mut self, handovers: &[&Handover]) -> Self {
        let handovers = Vec::from_iter(handovers.iter().copied().cloned());
        self.genesis.believe(&handovers, Teller::Log);
        self.told
            .push(json!({ "from_log": true, "handovers": handovers, "latest": null }));
        self
    }

    pub fn other_tells(mut self, handovers: &[&Handover], latest: Option<SignedHeader>) -> Self {
        let handovers = Vec::from_iter(handovers.iter().copied().cloned());
        self.genesis
            .believe(&handovers, Teller::Other(latest.as_ref()));
        self.told
            .push(json!({ "from_log": false, "handovers": handovers, "latest": latest }));
        self
    }

    /// Insists on the number and the first epoch of each era after era 0.
    #[track_caller]
    pub fn knows(self, eras: &[(u64, u64)]) -> Self {
        let known = self.genesis.eras()[1..].iter();
        let known: Vec<_> = known.map(|it| (it.number(), it.first_epoch.0)).collect();
        assert_eq!(known, eras);
        self
    }

    #[track_caller]
    fn batch(self, batch: SignedHeader, verdict: &str) -> Self {
        let outcome = batch.verify(&self.genesis);
        self.record(json!({ "batch": batch, "verdict": verdict }), outcome)
    }

    #[track_caller]
    fn receipt(self, receipt: Receipt, verdict: &str) -> Self {
        let outcome = receipt.verify(&self.genesis);
        self.record(json!({ "receipt": receipt, "verdict": verdict }), outcome)
    }

    #[track_caller]
    fn record(mut self, shown: Value, outcome: Result<(), Invalid>) -> Self {
        let verdict = match outcome {
            Ok(()) => VALID,
            Err(Invalid::Replaced) => REPLACED,
            Err(_) => INVALID,
        };
        assert_eq!(shown["verdict"], verdict);
        self.shown.push(shown);
        self
    }

    fn case(self, why: &str) -> Value {
        let era = |era: &std::sync::Arc<Era>| {
            let Edition { number, hash } = era.membership.editions().committee;
            json!({ "number": number, "first_epoch": era.first_epoch, "hash": hash })
        };
        let eras: Vec<_> = self.genesis.eras().iter().map(era).collect();
        json!({ "why": why, "told": self.told, "eras": eras, "shown": self.shown })
    }
}

/// The rescue, with its signed record changed.
pub fn doctored(rescue: &Handover, edit: impl FnOnce(&mut SignedRescue)) -> Handover {
    let Handover::Rescue(signed) = rescue else {
        panic!("it is a batch");
    };
    let mut signed = SignedRescue::clone(signed);
    edit(&mut signed);
    Handover::Rescue(signed.into())
}

pub fn records() -> Vec<Value> {
    let chain = Chain::new();
    let case = |last| {
        let SignedRescue { rescue, signatures } = chain.approved(chain.record(last));
        let mut case = crate::hashed(&rescue, rescue.hash());
        case["signatures"] = json!(signatures);
        case
    };
    vec![case(None), case(Some(chain.header(9)))]
}

pub fn vectors() -> Vec<Value> {
    [plain(), twice(), around_handovers()].concat()
}

/// The anchor log ends with batch 9, which leaves the epochs 10 to 12 open.
fn plain() -> Vec<Value> {
    let (old, mut new, mut rival) = (Chain::new(), Chain::new(), Chain::new());
    let (rescue, not_taken) = (new.rescue_after(9), rival.rescue_after(8));
    let refused = |why, edit: &dyn Fn(&mut SignedRescue)| {
        let reader = Reader::new().log_tells(&[&doctored(&rescue, edit)]);
        reader.knows(&[]).case(why)
    };
    let unproved = |why, latest| {
        let reader = Reader::new().other_tells(&[&rescue], latest);
        reader.knows(&[]).case(why)
    };
    let stranger = SecretKey::from_seed([0xff; 32]);
    vec![
        (Reader::new().log_tells(&[&rescue]).knows(&[(R, 10)]))
            .batch(old.batch(9), VALID)
            .batch(old.batch(10), REPLACED)
            .batch(new.batch(10), VALID)
            .batch(rival.batch(10), INVALID)
            .receipt(old.receipt(12), VALID)
            .receipt(new.receipt(12), INVALID)
            .receipt(old.receipt(13), REPLACED)
            .receipt(new.receipt(13), VALID)
            .case("a rescue from the anchor log"),
        (Reader::new().batch(old.batch(10), VALID))
            .batch(new.batch(10), INVALID)
            .case("a reader who has not heard of it"),
        (Reader::new().other_tells(&[&rescue], Some(new.batch(10))))
            .knows(&[(R, 10)])
            .case("from a validator, with a header of its era"),
        unproved("from a validator, with no header", None),
        unproved("with a header from before it", Some(old.batch(9))),
        unproved("with a header that it replaced", Some(old.batch(10))),
        unproved("with a header of a rival", Some(rival.batch(10))),
        (Reader::new().log_tells(&[&rescue, &rescue, &not_taken]))
            .knows(&[(R, 10)])
            .case("the same again, and then a rival"),
        refused("too few sign", &|it| it.signatures.truncate(2)),
        refused("one signs twice", &|it| {
            it.signatures.push(it.signatures[0])
        }),
        refused("a stranger signs too", &|it| {
            it.signatures.push(it.rescue.approve(&old.0, &stranger))
        }),
        refused("its last header was changed", &|it| {
            it.rescue.last = Some(old.header(8))
        }),
        refused("it skips a number", &|it| {
            it.rescue.era += R;
            *it = old.approved(it.rescue.clone());
        }),
    ]
}

fn twice() -> Vec<Value> {
    let (old, mut once, mut empty) = (Chain::new(), Chain::new(), Chain::new());
    let first = once.rescue_after(9);
    let mut twice = once.clone();
    let second = twice.rescue_after(10);
    vec![
        (Reader::new().log_tells(&[&first, &second]))
            .knows(&[(R, 10), (2 * R, 11)])
            .batch(once.batch(10), VALID)
            .batch(once.batch(11), REPLACED)
            .batch(old.batch(11), REPLACED)
            .receipt(old.receipt(12), VALID)
            .receipt(once.receipt(13), VALID)
            .receipt(once.receipt(14), REPLACED)
            .case("a second rescue reopens epochs of two eras"),
        (Reader::new().other_tells(&[&first, &second], None))
            .knows(&[(R, 10)])
            .case("a second rescue proves only the first"),
        (Reader::new().log_tells(&[&empty.rescue(None)]))
            .knows(&[(R, 0)])
            .batch(old.batch(0), REPLACED)
            .receipt(old.receipt(2), VALID)
            .receipt(empty.receipt(3), VALID)
            .case("a rescue of an empty log"),
    ]
}

/// Batch 10 hands over to four new validators, whose era begins with epoch 13.
fn around_handovers() -> Vec<Value> {
    let (old, mut handed) = (Chain::new(), Chain::new());
    let announced = handed.hand_over(10);
    let (mut during, mut instead) = (handed.clone(), Chain::new());
    let renewing = during.rescue(Some(announced.header.clone()));
    let (replacing, handover) = (instead.rescue_after(9), Handover::Batch(announced.clone()));
    let mut later = instead.clone();
    let afterwards = Handover::Batch(later.hand_over(20));
    let signed_only_by = |why, era: &Era| {
        let keys = keys(era.membership.council());
        let is_theirs = |it: &Approval| keys.iter().any(|key| key.public() == it.key);
        let short = doctored(&renewing, |it| it.signatures.retain(is_theirs));
        let reader = Reader::new().log_tells(&[&handover, &short]);
        reader.knows(&[(1, 13)]).case(why)
    };
    let misled = || Reader::new().other_tells(&[&handover], None);
    vec![
        (Reader::new().log_tells(&[&handover, &renewing]))
            .knows(&[(1, 13), (R, 11), (R + 1, 13)])
            .batch(handed.batch(12), REPLACED)
            .batch(during.batch(12), VALID)
            .batch(handed.batch(13), REPLACED)
            .batch(during.batch(13), VALID)
            .receipt(handed.receipt(12), VALID)
            .receipt(handed.receipt(13), VALID)
            .receipt(handed.receipt(14), REPLACED)
            .receipt(during.receipt(14), VALID)
            .case("a rescue during a handover"),
        signed_only_by("only the old committee signs it", old.0.newest()),
        signed_only_by("only the new committee signs it", handed.0.newest()),
        (misled().knows(&[(1, 13)]).log_tells(&[&replacing]))
            .knows(&[(R, 10)])
            .batch(SignedHeader::clone(&announced), REPLACED)
            .batch(handed.batch(13), INVALID)
            .batch(instead.batch(11), VALID)
            .batch(instead.batch(13), VALID)
            .receipt(handed.receipt(13), INVALID)
            .case("a rescue that replaces a handover"),
        (misled().other_tells(&[&replacing], Some(instead.batch(10))))
            .knows(&[(1, 13)])
            .case("only the log can make a reader drop an era"),
        (Reader::new().log_tells(&[&replacing, &handover]))
            .knows(&[(R, 10)])
            .case("the replaced handover is shown again"),
        (Reader::new().other_tells(&[&replacing, &afterwards], None))
            .knows(&[(R, 10), (R + 1, 23)])
            .batch(later.batch(23), VALID)
            .batch(old.batch(23), REPLACED)
            .case("a later handover proves a rescue"),
    ]
}
