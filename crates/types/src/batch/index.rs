//! An index by which a proof is made from a stored batch, without reading the rest of that batch.
//!
//! The entries and the results are cut into *stretches*, each of which is a subtree of its list's Merkle
//! tree. A proof needs one stretch of each list, or two if the claim would fall between them. The index
//! goes before the batch's [compact form](FinalBatch::to_bytes), in the same record of the archive:
//!
//! | part | holds |
//! |---|---|
//! | the head | [`MARK`], where the next two parts end, and the hash of the contents |
//! | the contents | the signed header, and a row for each stretch: its first item's key, and where its note is |
//! | the notes | for each stretch: its Merkle path, where its bytes are, and what is needed to decode them |
//!
//! The record's checksum covers only the whole, so each proof is verified before it is given out.

#[cfg(test)]
mod tests;

use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};

use super::compact::{self, ENTRY_STRETCH, Place};
use super::{Entry, FinalBatch, PAGE, Paged, ProjectResult, RangeProof, SignedHeader};
use crate::merkle::Tree;
use crate::{Claim, Hash, ProjectId, decode, encode};

/// No compact form begins so, since that would be its epoch.
const MARK: [u8; 8] = [0xff; 8];
const HEAD: usize = MARK.len() + size_of::<(Span, Hash)>();

/// The heights of the stretches' subtrees. Lower ones give quicker proofs, and a larger index.
const ENTRY_HEIGHT: usize = 7;
const RESULT_HEIGHT: usize = 4;
const _: () = assert!(ENTRY_STRETCH == PAGE << ENTRY_HEIGHT);
/// A batch with no more entries than this has no index, since it is nearly as quick to read whole.
const MOST_UNINDEXED: usize = 2 * ENTRY_STRETCH;

/// Reads some bytes of a record, or gives `None` if it cannot.
pub type ReadPart<'a> = &'a dyn Fn(Range<usize>) -> Option<Vec<u8>>;

/// Where some bytes start and end, within the notes or the compact form.
type Span = (u32, u32);

#[derive(BorshSerialize, BorshDeserialize)]
struct Contents {
    signed: SignedHeader,
    /// The rows are of one size, and are decoded only as a search meets them.
    entry_rows: Vec<u8>,
    result_rows: Vec<u8>,
}

#[derive(BorshSerialize, BorshDeserialize)]
struct Note<P> {
    path: Vec<Hash>,
    bytes: Span,
    place: P,
}

impl FinalBatch {
    /// The index to store before the compact form, and that form. A small batch's index is empty.
    pub fn to_indexed_bytes(&self) -> (Vec<u8>, Vec<u8>) {
        let mut bytes = encode(&(&self.signed, self.results.len() as u32));
        let mut result_starts = Vec::new();
        for stretch in self.results.chunks(PAGE << RESULT_HEIGHT) {
            result_starts.push((stretch[0].project, bytes.len(), ()));
            stretch.iter().for_each(|it| put(it, &mut bytes));
        }
        let results_end = bytes.len();
        let entry_starts = compact::write(&self.entries, &mut bytes);
        if self.entries.len() <= MOST_UNINDEXED {
            return (Vec::new(), bytes);
        }

        let mut notes = Vec::new();
        let entries = (&*self.entries.tree, ENTRY_HEIGHT);
        let results = (&self.results.tree, RESULT_HEIGHT);
        let contents = encode(&Contents {
            signed: SignedHeader::clone(&self.signed),
            entry_rows: rows(entries, &entry_starts, bytes.len(), &mut notes),
            result_rows: rows(results, &result_starts, results_end, &mut notes),
        });
        let notes_at = HEAD + contents.len();
        let head = encode(&(
            MARK,
            span(notes_at..notes_at + notes.len()),
            Hash::of(&contents),
        ));
        ([head, contents, notes].concat(), bytes)
    }

    /// The compact form in a record that may begin with an index.
    pub fn without_index(mut record: Vec<u8>) -> Vec<u8> {
        record.drain(..head_of(&record).map_or(0, |(notes, _)| notes.end.min(record.len())));
        record
    }
}

/// The rows of one list, given each stretch's first key, offset and place. It appends their notes.
fn rows(
    (tree, height): (&Tree, usize),
    starts: &[(impl BorshSerialize, usize, impl BorshSerialize)],
    end: usize,
    notes: &mut Vec<u8>,
) -> Vec<u8> {
    let mut rows = Vec::new();
    for (number, (first, start, place)) in starts.iter().enumerate() {
        let bytes = span(*start..starts.get(number + 1).map_or(end, |next| next.1));
        let (path, note_at) = (tree.path_above(height, number), notes.len());
        put(&Note { path, bytes, place }, notes);
        put(&(first, span(note_at..notes.len())), &mut rows);
    }
    rows
}

/// The signed header of the batch in a record, and its proofs for a claim's entry and result.
pub(crate) fn prove_from_record(
    read: ReadPart,
    claim: &Claim,
) -> Option<(SignedHeader, RangeProof<Entry>, RangeProof<ProjectResult>)> {
    let (notes, hash) = head_of(&read(0..HEAD)?)?;
    let contents = read(HEAD..notes.start).filter(|it| Hash::of(it) == hash)?;
    let contents: Contents = decode(&contents).ok()?;
    let record = IndexedRecord { read, notes };

    let expand_entries = |bytes: &[u8], place: Place| {
        let mut entries = Vec::with_capacity(ENTRY_STRETCH);
        compact::read_from(place, bytes, ENTRY_STRETCH, |it| entries.push(it))?;
        Some(entries)
    };
    let expand_results = |mut bytes: &[u8], ()| {
        let next = || (!bytes.is_empty()).then(|| ProjectResult::deserialize(&mut bytes).ok());
        std::iter::from_fn(next).collect()
    };
    let (batch, project) = (contents.signed, claim.project);
    let entries = (&contents.entry_rows[..], ENTRY_HEIGHT);
    let entries = record.prove::<Claim, _, _>(entries, claim, |it| it.claim, expand_entries)?;
    let results = (&contents.result_rows[..], RESULT_HEIGHT);
    let results =
        record.prove::<ProjectId, _, _>(results, &project, |it| it.project, expand_results)?;
    batch.header.entry(claim, &entries).ok()?;
    batch.header.result(project, &results).ok()?;
    Some((batch, entries, results))
}

struct IndexedRecord<'a> {
    read: ReadPart<'a>,
    notes: Range<usize>,
}

impl IndexedRecord<'_> {
    /// The pages that prove an item with this key to be in a list, or not to be.
    fn prove<K, T, P>(
        &self,
        (rows, height): (&[u8], usize),
        key: &K,
        key_of: impl Fn(&T) -> K,
        expand: impl Fn(&[u8], P) -> Option<Vec<T>>,
    ) -> Option<RangeProof<T>>
    where
        K: BorshSerialize + BorshDeserialize + Ord,
        T: BorshSerialize + Clone,
        P: BorshDeserialize,
    {
        let rows = Vec::from_iter(rows.chunks(encode(&(key, Span::default())).len()));
        let row = |bytes: &[u8]| decode::<(K, Span)>(bytes).ok();
        let first = rows.partition_point(|it| row(it).is_some_and(|(first, _)| first <= *key));
        let mut pages = Vec::new();
        for (number, bytes) in (0u32..).zip(rows).skip(first.saturating_sub(1)).take(2) {
            let note: Note<P> = decode(&self.part(self.notes.start, row(bytes)?.1)?).ok()?;
            let items = Paged::new(expand(&self.part(self.notes.end, note.bytes)?, note.place)?);
            for mut page in items.prove(|it| key_of(it).cmp(key)).0 {
                page.index = page.index.checked_add(number.checked_mul(1 << height)?)?;
                page.path.extend(&note.path);
                pages.push(page);
            }
            if key_of(items.last()?) >= *key {
                break;
            }
        }
        Some(RangeProof(pages))
    }

    fn part(&self, base: usize, (start, end): Span) -> Option<Vec<u8>> {
        (self.read)(base + start as usize..base + end as usize)
    }
}

/// If a record has an index, where its notes are and the hash of its contents. The compact form follows the notes.
fn head_of(record: &[u8]) -> Option<(Range<usize>, Hash)> {
    let ((start, end), hash): (Span, _) = decode(record.get(..HEAD)?.strip_prefix(&MARK)?).ok()?;
    Some((start as usize..end as usize, hash))
}

fn span(bytes: Range<usize>) -> Span {
    let short = |at| u32::try_from(at).expect("the limits keep a batch under 4 GiB");
    (short(bytes.start), short(bytes.end))
}

fn put(value: &impl BorshSerialize, out: &mut Vec<u8>) {
    value.serialize(out).expect("writing to memory cannot fail");
}
