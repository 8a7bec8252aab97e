//! Makes the headers, receipts, handovers and rescues of a network whose every key we hold.

use std::sync::Arc;

use tidemark_types::merkle::Tree;
use tidemark_types::*;

use crate::network;

/// One branch of the network's history. A clone can go on differently.
#[derive(Clone)]
pub struct Chain(pub Genesis);

/// The keys of a council's validators, in order.
pub fn keys(council: &Council) -> Vec<SecretKey> {
    let all = (0..=u8::MAX).map(|seed| SecretKey::from_seed([seed; 32]));
    let is_member = |key: &SecretKey| council.validators.iter().any(|it| it.key == key.public());
    let mut keys: Vec<_> = all.filter(is_member).collect();
    keys.sort_by_key(SecretKey::public);
    keys
}

fn quorum(era: &Membership, domain: Domain, hash: Hash) -> Quorum {
    let sign = |key: SecretKey| key.sign(era, domain, &hash);
    let signatures = keys(era.council()).into_iter().map(sign);
    Quorum::gather(era, &era.committee().members().zip(signatures).collect()).unwrap()
}

impl Chain {
    pub fn new() -> Self {
        Self(network::genesis())
    }

    /// An empty batch, after which the next three epochs are open.
    pub fn header(&self, epoch: u64) -> BatchHeader {
        let terms = |epoch| Terms {
            epoch: Epoch(epoch),
            barred: ValidatorSet::EMPTY,
            editions: self.0.at(Epoch(epoch)).membership.editions(),
        };
        let nothing = Paged::<ProjectResult>::new(Vec::new()).commitment();
        BatchHeader {
            epoch: Epoch(epoch),
            previous: Hash::of(b"the batch before"),
            results: nothing,
            entries: nothing,
            totals: Totals::default(),
            digests: self.0.committee().everyone(),
            schedule: Schedule {
                agreements: epoch + 1,
                floor: Epoch(epoch).minus(1),
                open: (epoch + 1..=epoch + 3).map(terms).collect(),
                ..Schedule::at_genesis(&self.0)
            },
            handover: None,
        }
    }

    pub fn sign(&self, header: BatchHeader) -> SignedHeader {
        let era = &self.0.at(header.epoch).membership;
        SignedHeader {
            signatures: quorum(era, Domain::Batch, header.hash()),
            header,
        }
    }

    pub fn batch(&self, epoch: u64) -> SignedHeader {
        self.sign(self.header(epoch))
    }

    /// A receipt that is given in the era to which the epoch now belongs.
    pub fn receipt(&self, epoch: u64) -> Receipt {
        let claim = Claim {
            epoch: Epoch(epoch),
            ..network::claim(1, 0, "a")
        };
        let submission = claim.sign(&self.0, &network::submitter(0));
        let header = ParcelHeader {
            epoch: claim.epoch,
            lane: ValidatorId(0),
            height: Height(0),
            previous: Hash::ZERO,
            count: 1,
            root: Tree::new([&submission]).root(),
            shown: None,
            closes: false,
        };
        let era = &self.0.at(claim.epoch).membership;
        let acked = quorum(era, Domain::Ack, header.hash());
        let acks = Acks {
            signers: acked.signers,
            signatures: acked.signatures,
            checkers: acked.signers,
        };
        Receipt::Acked {
            submission,
            index: 0,
            path: Vec::new(),
            parcel: Arc::new(AckedParcel { header, acks }),
        }
    }

    /// Has the batch of `epoch` replace all four validators, from three epochs later.
    pub fn hand_over(&mut self, epoch: u64) -> Arc<SignedHeader> {
        let present = &self.0.newest().membership;
        let member = |place| {
            let seed = 0xb0 + 4 * self.0.eras().len() as u8 + place;
            Member {
                name: format!("{seed:x}"),
                key: SecretKey::from_seed([seed; 32]).public(),
            }
        };
        let mut council = Council {
            validators: (0..4).map(member).collect(),
            ..present.council().clone()
        };
        council.validators.sort_by_key(|member| member.key);
        self.hand_over_to(council, epoch)
    }

    /// Has the batch of `epoch` put this council in office, from three epochs later.
    pub fn hand_over_to(&mut self, council: Council, epoch: u64) -> Arc<SignedHeader> {
        let present = &self.0.newest().membership;
        let amendment = present.draft(Change::Committee(council.clone()), Epoch(epoch));
        let mut header = BatchHeader {
            handover: Some(Arc::new(council)),
            ..self.header(epoch)
        };
        header.schedule.open[2].editions.committee = Edition {
            number: amendment.number,
            hash: amendment.hash(),
        };
        let signed = self.sign(header);
        assert_eq!(self.0.follow(&signed), Ok(true));
        Arc::new(signed)
    }

    /// Has three validators of each era that is at work after `last` sign a rescue.
    pub fn approved(&self, rescue: Rescue) -> SignedRescue {
        let eras = [self.0.at(rescue.first_epoch()), self.0.newest()];
        let signers = eras.map(|era| keys(era.membership.council()).into_iter().take(3));
        let approve = |key| rescue.approve(&self.0, &key);
        let mut signatures: Vec<_> = signers.into_iter().flatten().map(approve).collect();
        signatures.sort_by_key(|it| it.key);
        signatures.dedup();
        SignedRescue { rescue, signatures }
    }

    /// A rescue of the older kind, which readers must still follow. `redemptions.rs` has the present kind.
    pub fn record(&self, last: Option<BatchHeader>) -> Rescue {
        Rescue {
            redeemable: false,
            ..Rescue::after(&self.0, last)
        }
    }

    /// Rescues the mesh, with this as the anchor log's last header.
    pub fn rescue(&mut self, last: Option<BatchHeader>) -> Handover {
        let handover = Handover::Rescue(self.approved(self.record(last)).into());
        assert_eq!(self.0.restore(&handover), Ok(true));
        handover
    }

    pub fn rescue_after(&mut self, epoch: u64) -> Handover {
        self.rescue(Some(self.header(epoch)))
    }
}
