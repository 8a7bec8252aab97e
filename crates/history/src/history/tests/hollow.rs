//! Tests of entries that come back after they were given up.

use super::*;

/// Ten batches, and a rescue after them. Each but batch 3 has one entry, with this hash.
fn rescued(hash: u8) -> Shelf {
    let mut shelf = Shelf::with_chain_of(10);
    let mut previous = shelf.genesis.hash();
    for batch in &mut shelf.chain {
        let batch = Arc::make_mut(batch);
        let claim = Claim {
            project: ProjectId(0),
            epoch: batch.epoch(),
            submitter: SubmitterId(0),
            hash: Hash([hash; 32]),
        };
        let listing = Listing::Counted;
        let entry = (batch.epoch() != Epoch(3)).then_some(Entry { claim, listing });
        batch.entries = Entries::from_iter(entry);
        let header = &mut Arc::make_mut(&mut batch.signed).header;
        (header.previous, header.entries) = (previous, batch.entries.commitment());
        previous = header.hash();
    }
    let history = shelf.open(None);
    history.handovers.add(&shelf.rescue_after(9)).unwrap();
    shelf
}

impl Shelf {
    fn hollow(&self, epoch: usize) -> OldBatch {
        let signed = SignedHeader::clone(&self.chain[epoch].signed);
        OldBatch::from(&FinalBatch::hollow(signed, Vec::new()))
    }

    fn whole(&self, epochs: Range<usize>) -> Vec<Vec<u8>> {
        Vec::from_iter(self.chain[epochs].iter().map(|it| it.to_bytes()))
    }

    /// Fills the archive with batches 0 and 1 whole, and the rest hollow.
    fn give_up(&self) -> History {
        let (history, mut run) = (self.open(None), self.copies(0..2));
        run.extend((2..10).map(|epoch| self.hollow(epoch)));
        history.restore(&run).unwrap();
        history
    }
}

fn given_up(history: &History) -> Vec<(u64, u64)> {
    Vec::from_iter(history.given_up().iter().map(|it| (it.start.0, it.end.0)))
}

#[test]
fn entries_come_back_in_any_order_and_a_restart_forgets_neither_them_nor_the_rest() {
    let shelf = rescued(1);
    drop(shelf.give_up());
    let history = shelf.open(None);
    assert_eq!(given_up(&history), [(2, 10)]);
    assert!(history.status().complete);
    assert_eq!(history.take_entries(&shelf.whole(7..9)), 2);
    assert_eq!(history.take_entries(&shelf.whole(0..5)), 3);
    for history in [&history, &shelf.open(None)] {
        assert_eq!(given_up(history), [(5, 7), (9, 10)]);
        for (epoch, batch) in shelf.chain.iter().enumerate() {
            let is_back = history.batch(batch.epoch()).unwrap() == *batch;
            assert_eq!(is_back, ![5, 6, 9].contains(&epoch), "batch {epoch}");
        }
    }
    assert_eq!(history.take_entries(&shelf.whole(0..10)), 3);
    assert_eq!(given_up(&shelf.open(None)), []);
    assert_eq!(history.latest(), shelf.chain[8..]);
}

#[test]
fn only_the_entries_that_the_archives_own_header_commits_to_come_back() {
    let (shelf, rival) = (rescued(1), rescued(2));
    let history = shelf.give_up();
    let [mut swapped, mut resigned] = [(); 2].map(|()| FinalBatch::clone(&shelf.chain[5]));
    swapped.entries = rival.chain[5].entries.clone();
    let lies = [
        swapped.to_bytes(),
        rival.chain[5].to_bytes(),
        shelf.hollow(5).bytes,
        vec![5],
    ];
    for lie in lies {
        assert_eq!(history.take_entries(&[lie]), 0);
    }
    assert_eq!(given_up(&history), [(2, 10)]);

    Arc::make_mut(&mut resigned.signed).signatures.signers = ValidatorSet(1);
    assert_eq!(history.take_entries(&[resigned.to_bytes()]), 1);
    assert_eq!(history.batch(Epoch(5)).unwrap(), shelf.chain[5]);
}

#[test]
fn a_copy_that_is_torn_or_damaged_leaves_its_batch_hollow_and_is_wanted_again() {
    for is_torn in [true, false] {
        let shelf = rescued(1);
        shelf.give_up().take_entries(&shelf.whole(2..10));
        let path = shelf.folder.path().join("entries-000000000002.records");
        let mut bytes = fs::read(&path).unwrap();
        let last = bytes.pop().unwrap();
        bytes.extend((!is_torn).then_some(!last));
        fs::write(&path, bytes).unwrap();

        let history = shelf.open(None);
        assert_eq!(history.bytes(Epoch(9)), Some(shelf.hollow(9).bytes));
        assert_eq!(given_up(&history), [(9, 10)]);
        assert_eq!(history.take_entries(&shelf.whole(2..10)), 1);
        assert_eq!(shelf.open(None).latest(), shelf.chain[8..]);
    }
}

/// Nobody asks a server for what it wants itself.
#[test]
fn entries_that_are_back_are_not_wanted_again_when_their_hollow_batch_is_mended() {
    let shelf = rescued(1);
    let history = shelf.give_up();
    history.take_entries(&shelf.whole(2..10));
    let (path, hollow) = (shelf.folder.path().join("batches.records"), shelf.hollow(5));
    let mut bytes = fs::read(&path).unwrap();
    let place = bytes
        .windows(hollow.bytes.len())
        .position(|it| it == hollow.bytes);
    bytes[place.unwrap()] ^= 1;
    fs::write(path, bytes).unwrap();
    assert_eq!(history.bytes(Epoch(5)), None);
    history.restore(&[hollow]).unwrap();
    assert_eq!(history.batch(Epoch(5)).unwrap(), shelf.chain[5]);
    assert_eq!(given_up(&history), []);
}

#[test]
fn a_copy_is_not_read_in_place_of_another_batch_of_its_epoch() {
    let (shelf, rival) = (rescued(1), rescued(2));
    drop(shelf.give_up());
    rival.give_up().take_entries(&rival.whole(2..10));
    let name = "entries-000000000002.records";
    let [from, to] = [&rival, &shelf].map(|it| it.folder.path().join(name));
    fs::copy(from, to).unwrap();
    assert_eq!(
        shelf.open(None).bytes(Epoch(5)),
        Some(shelf.hollow(5).bytes)
    );
}

/// The note comes first, and a power cut may then lose the batches.
#[test]
fn a_batch_that_is_stored_whole_after_all_is_not_wanted() {
    let shelf = rescued(1);
    shelf.open(None).hollows.note(2..10, true);
    shelf.open(None).restore(&shelf.copies(0..10)).unwrap();
    assert_eq!(given_up(&shelf.open(None)), []);
}
