//! Tests of both chores over a real archive, as validator 0 of 7. The tests play the other six.

use std::collections::BTreeMap;
use std::fs;
use std::ops::Range;
use std::sync::LazyLock;

use tempfile::TempDir;
use tidemark_ceremony::CeremonyCoin;
use tidemark_client::SignatureParts;
use tidemark_store::{Folder, Label};
use tidemark_types::attestation::{SignaturePart, Statement};
use tidemark_types::*;

use super::gathering::combine;
use super::signing::Signer;
use super::sweep::Sweep;
use super::*;
use crate::history::History;

/// The validators' keys, and two coins that they share.
static SECRETS: LazyLock<(Vec<SecretKey>, [CeremonyCoin; 2])> = LazyLock::new(|| {
    let keys = |seeds: Range<u8>| {
        let mut keys = Vec::from_iter(seeds.map(|seed| SecretKey::from_seed([seed; 32])));
        keys.sort_by_key(SecretKey::public);
        keys
    };
    // The same keys would make the same coin again.
    let coins = [0..7, 7..14].map(|seeds| tidemark_ceremony::in_memory(&keys(seeds)));
    (keys(0..7), coins)
});

fn secret(coin: usize, validator: usize) -> Vec<u8> {
    SECRETS.1[coin].shares[validator].clone()
}

/// A server's URL, and its parts.
type Answer = (String, BTreeMap<Epoch, SignaturePart>);

struct Desk {
    history: Arc<History>,
    folder: (Folder, TempDir),
}

impl Desk {
    fn new() -> Self {
        let member = |key: &SecretKey| Member {
            name: key.public().to_string(),
            key: key.public(),
        };
        let genesis = Genesis::new(Charter {
            start_ms: 0,
            epoch_ms: 1000,
            limits: Limits::for_submitters(0),
            validators: SECRETS.0.iter().map(member).collect(),
            coin: SECRETS.1[0].public.clone(),
            projects: 1,
            submitters: Vec::new(),
            described: Vec::new(),
            assignments: Vec::new(),
            registrar: None,
        });
        Self::open(&genesis.unwrap(), TempDir::new().unwrap())
    }

    fn open(genesis: &Genesis, scratch: TempDir) -> Self {
        let label = Label {
            format: "test",
            genesis: genesis.hash().0,
            key: Some(SECRETS.0[0].public().0),
        };
        let folder = Folder::open(scratch.path(), label).unwrap();
        Self {
            history: Arc::new(History::open(&folder, genesis, None).unwrap()),
            folder: (folder, scratch),
        }
    }

    fn restart(self) -> Self {
        let genesis = Genesis::new(self.history.genesis().charter().clone()).unwrap();
        drop((self.history, self.folder.0));
        Self::open(&genesis, self.folder.1)
    }

    /// Six batches, of which the second hands over to the other coin from epoch 4.
    fn with_a_handover() -> Self {
        Self::with_a_handover_from(0)
    }

    /// The same, with or without the first batch.
    fn with_a_handover_from(first: u64) -> Self {
        let desk = Self::new();
        (first..1).for_each(|it| desk.finalize(it..1, |_| {}));
        desk.finalize(1..2, |header| {
            header.schedule.open[2].editions.committee = Edition {
                number: 1,
                hash: Hash::of(b"an amendment"),
            };
            header.handover = Some(Arc::new(Council {
                coin: SECRETS.1[1].public.clone(),
                ..desk.history.genesis().council().clone()
            }));
        });
        desk.finalize(2..6, |_| {});
        desk
    }

    fn finalize(&self, epochs: Range<u64>, change: impl Fn(&mut BatchHeader)) {
        let eras = self.history.genesis();
        let batch = |epoch: Epoch| {
            let (results, entries) = (Paged::new(Vec::new()), Entries::default());
            let era = &eras.at(epoch).membership;
            let mut header = BatchHeader {
                epoch,
                previous: Hash::ZERO,
                results: results.commitment(),
                entries: entries.commitment(),
                totals: Totals::default(),
                digests: era.committee().everyone(),
                schedule: Schedule::at_genesis(era),
                handover: None,
            };
            for terms in &mut header.schedule.open {
                terms.epoch.0 += epoch.next().0;
            }
            change(&mut header);
            let sign = |key: &SecretKey| key.sign(era, Domain::Batch, &header.hash());
            let signatures = era.committee().members().zip(SECRETS.0.iter().map(sign));
            let quorum = Quorum::gather(era, &signatures.collect()).unwrap();
            let batch = Batch {
                header,
                results,
                entries,
            };
            Arc::new(batch.with_signatures(quorum))
        };
        let batches = Vec::from_iter(epochs.map(Epoch).map(batch));
        let first = Handover::Batch(batches[0].signed.clone());
        self.history.handovers.add(&first).unwrap();
        self.history.append(&batches).unwrap();
    }

    fn header(&self, epoch: u64) -> BatchHeader {
        header(&self.history, Epoch(epoch)).unwrap().header
    }

    fn anchor_through(&self, epoch: u64) {
        (self.history).note_anchored(Epoch(epoch), self.header(epoch).hash());
    }

    fn rescue_after(&self, epoch: u64) {
        let rescue = Rescue::after(&self.history.genesis(), Some(self.header(epoch)));
        let signatures = Vec::new();
        let handover = Handover::Rescue(Arc::new(SignedRescue { rescue, signatures }));
        self.history.handovers.add(&handover).unwrap();
    }

    fn signer(&self, coins: &[usize]) -> Signer<'_> {
        Signer::new(&self.history, coins.iter().map(|&coin| secret(coin, 0)))
    }

    /// Signs all that it can with our shares of these coins, and returns whether there was anything.
    fn sign(&self, coins: &[usize]) -> bool {
        let (signer, mut sweep) = (self.signer(coins), Sweep::default());
        let rounds = std::iter::repeat_with(|| signer.sign_some(&mut sweep).unwrap());
        rounds.take_while(|has_signed| *has_signed).count() > 0
    }

    fn statement(&self, epoch: u64) -> Statement {
        Statement::of(&self.history.genesis(), &self.header(epoch)).unwrap()
    }

    /// A validator's shares for these epochs, by the first coin.
    fn answer(&self, validator: usize, epochs: Range<u64>) -> Answer {
        let attesters = attestation::Attesters::of(&self.history.genesis()).unwrap();
        let attester = attesters.attester(&secret(0, validator)).unwrap();
        let share = |epoch| (Epoch(epoch), attester.sign(&self.statement(epoch)));
        (validator.to_string(), epochs.map(share).collect())
    }

    fn combine(&self, epochs: Range<u64>, answers: impl IntoIterator<Item = Answer>) {
        let epochs = Vec::from_iter(epochs.map(Epoch));
        let mut parts = SignatureParts::default();
        parts.answers.extend(answers);
        combine(&self.history, &epochs, &mut parts).unwrap();
    }

    /// A letter for each slot: whole, share, unsigned, gap or empty. Each signature is verified.
    fn slots(&self) -> String {
        let (eras, slots) = (self.history.genesis(), &self.history.attestations);
        let letter = |(epoch, slot): (Epoch, _)| match slot {
            Some(Slot::Signed(part)) => {
                let attesters = attesters(&eras, epoch).unwrap();
                attesters.check(&self.statement(epoch.0), &part).unwrap();
                if part.is_whole() { 'W' } else { 's' }
            }
            Some(Slot::Unsigned) => 'u',
            Some(Slot::Gap) => 'g',
            None => '.',
        };
        let all = slots.read(&eras, 0..self.history.next().0).unwrap();
        all.into_iter().map(letter).collect()
    }
}

#[test]
fn only_agreed_batches_that_the_log_holds_are_signed_and_each_only_once() {
    let desk = Desk::new();
    desk.finalize(0..1, |header| header.digests = ValidatorSet::EMPTY);
    desk.finalize(1..5, |_| {});
    assert!(!desk.sign(&[0]));
    desk.anchor_through(2);
    assert!(desk.sign(&[0]));
    assert_eq!(desk.slots(), "gss..");
    assert!(!desk.restart().sign(&[0]));
}

#[test]
fn a_long_backlog_is_signed_and_so_are_damaged_slots_and_those_from_before_the_share_came() {
    let desk = Desk::new();
    desk.finalize(0..150, |_| {});
    desk.anchor_through(149);
    desk.sign(&[]);
    assert_eq!(desk.slots(), "u".repeat(150));
    desk.sign(&[0]);
    let file = desk.folder.0.path().join("attestations");
    let mut bytes = fs::read(&file).unwrap();
    bytes[64 + 30] ^= 1;
    fs::write(file, &bytes[..bytes.len() - 1]).unwrap();
    assert_eq!(desk.slots(), format!("s.{}.", "s".repeat(147)));
    desk.sign(&[0]);
    assert_eq!(desk.slots(), "s".repeat(150));
}

/// Here the rescue even gives up batches that were anchored.
#[test]
fn a_replaced_batch_is_neither_signed_nor_gathered_and_its_replacement_is() {
    let desk = Desk::new();
    desk.finalize(0..4, |_| {});
    desk.anchor_through(2);
    desk.sign(&[0]);
    desk.rescue_after(1);
    desk.sign(&[0]);
    desk.combine(0..3, (1..7).map(|it| desk.answer(it, 0..3)));
    assert_eq!(desk.slots(), "WW..");

    let desk = desk.restart();
    desk.finalize(2..4, |header| header.totals.late = 1);
    desk.anchor_through(3);
    desk.sign(&[0]);
    assert_eq!(desk.slots(), "WWss");
}

#[test]
fn liars_spoil_no_signature_and_each_is_dropped_at_its_first_lie() {
    let desk = Desk::new();
    desk.finalize(0..3, |_| {});
    desk.anchor_through(2);
    desk.sign(&[0]);
    let mut liars = [1, 2].map(|it| desk.answer(it, 0..3));
    let lies = [
        |it| it,
        |it: SignaturePart| SignaturePart::whole(it.signature),
    ];
    for ((_, parts), lie) in liars.iter_mut().zip(lies) {
        parts.insert(Epoch(0), lie(parts[&Epoch(1)]));
    }
    // The last epoch would need the liars' shares, which are good.
    let honest = [(3, 3), (4, 3), (5, 3), (6, 2)].map(|(it, end)| desk.answer(it, 0..end));
    desk.combine(0..3, liars.into_iter().chain(honest));
    assert_eq!(desk.slots(), "WWs");
}

#[test]
fn a_retired_coin_signs_nothing_of_the_next_era() {
    let desk = Desk::with_a_handover();
    desk.anchor_through(5);
    desk.sign(&[0]);
    desk.combine(0..6, (1..7).map(|it| desk.answer(it, 0..6)));
    assert_eq!(desk.slots(), "WWWWuu");
}

#[test]
fn a_share_is_finished_only_once_every_attestation_of_its_key_is_whole() {
    let desk = Desk::with_a_handover();
    let finished = |desk: &Desk| desk.signer(&[0, 1]).finished();
    desk.anchor_through(2);
    desk.sign(&[0, 1]);
    desk.anchor_through(5);
    assert!(finished(&desk).is_empty());
    desk.sign(&[0, 1]);
    assert!(finished(&desk).is_empty());
    desk.combine(1..2, (1..5).map(|it| desk.answer(it, 1..2)));
    assert!(finished(&desk).is_empty());

    // Even without the secret, the shares that it made complete a bare quorum.
    let desk = desk.restart();
    desk.sign(&[1]);
    desk.combine(0..4, (1..5).map(|it| desk.answer(it, 0..4)));
    assert_eq!(desk.slots(), "WWWWss");
    assert_eq!(finished(&desk), [secret(0, 0)]);
}

#[test]
fn a_batch_that_we_do_not_keep_holds_a_share_back_too() {
    let desk = Desk::with_a_handover_from(1);
    desk.history.keep_from(Epoch(1));
    desk.anchor_through(5);
    desk.sign(&[0, 1]);
    desk.combine(1..4, (1..5).map(|it| desk.answer(it, 1..4)));
    assert_eq!(desk.slots(), ".WWWss");
    assert!(desk.signer(&[0, 1]).finished().is_empty());
}

#[test]
fn a_backlog_is_signed_although_it_was_deleted_first() {
    let desk = Desk::new();
    // The skip begins another volume.
    desk.finalize(0..3, |_| {});
    desk.finalize(4..6, |_| {});
    desk.history.keep_from(Epoch(4));
    desk.history.drop_unwanted().unwrap();
    assert_eq!(desk.history.bytes(Epoch(0)), None);
    desk.anchor_through(5);
    desk.sign(&[0]);
    assert_eq!(desk.slots(), "sss.ss");
}

/// A chore may take a slot for empty just before another fills it.
#[test]
fn a_signature_is_never_overwritten_with_less() {
    let desk = Desk::new();
    desk.finalize(0..2, |_| {});
    desk.anchor_through(1);
    desk.sign(&[0]);
    desk.combine(0..1, (1..5).map(|it| desk.answer(it, 0..1)));
    let share = Slot::Signed(desk.answer(0, 0..1).1[&Epoch(0)]);
    let less = [(0, Slot::Unsigned), (0, share), (1, Slot::Unsigned)];
    let less = less.map(|(epoch, slot)| (Epoch(epoch), slot));
    let written = (desk.history.attestations).write(&desk.history.genesis(), &less);
    assert_eq!((written.unwrap(), &*desk.slots()), (false, "Ws"));
}

#[test]
fn a_restart_awaits_the_others_again_only_if_the_disk_is_old_or_damaged() {
    let desk = Desk::with_a_handover();
    let (eras, slots) = (desk.history.genesis(), &desk.history.attestations);
    slots.write(&eras, &[(Epoch(0), Slot::Unsigned)]).unwrap();
    assert!(!desk.history.status().complete);
    slots
        .remember_sought(desk.history.retired_before())
        .unwrap();

    let desk = desk.restart();
    assert!(desk.history.status().complete);
    desk.history.distrust();
    desk.history.check_some();
    assert!(!desk.history.status().complete);
}

#[tokio::test]
async fn the_newest_batch_is_attested_from_the_peers_shares_past_two_liars_but_only_once_it_is_anchored()
 {
    let desk = Desk::new();
    desk.finalize(0..2, |_| {});
    let newest = &desk.history.attestations.newest;
    assert!(prompt::Round::begin(&desk.history, &desk.signer(&[0])).is_none());
    assert_eq!(*newest.ours.borrow(), None);

    desk.anchor_through(0);
    let round = prompt::Round::begin(&desk.history, &desk.signer(&[0])).unwrap();
    let share = |validator, epoch| desk.answer(validator, 0..2).1[&Epoch(epoch)].signature;
    assert_eq!(*newest.ours.borrow(), Some((Epoch(0), share(0, 0))));
    let send = async {
        for peer in 1..7 {
            let signed = share(peer.into(), u64::from(peer < 3));
            newest.hear((0, ValidatorId(peer)), (Epoch(0), signed));
            tokio::task::yield_now().await;
        }
    };
    let (whole, ()) = tokio::join!(round.combine(&desk.history), send);
    let settlement = api::Settlement::Attested(whole);
    settlement
        .verify(&desk.history.genesis(), &desk.header(0))
        .unwrap();
}
