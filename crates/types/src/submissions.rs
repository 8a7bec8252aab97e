//! The list of submissions in a parcel, in a quarter of the memory that a `Vec<Submission>` takes.
//!
//! A bundle's submitter and signature are stored once. When the parcel joins a lane, its snapshots
//! give way to their numbers in the epoch's [catalogue](Catalogue). A vote in a bundle of three then
//! takes 28 bytes, in place of 112. The list is encoded, compared and printed as the plain one is.

#[cfg(test)]
mod tests;

use std::ops::Range;
use std::sync::Arc;
use std::{fmt, io};

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::bundle::may_follow;
use crate::{
    Bundle, Catalogue, Limits, Signature, Snapshot, SnapshotList, Submission, SubmitterId,
};

/// A list of submissions, whether or not they are valid, that is split into its [bundles](Bundle).
#[derive(Clone)]
pub struct Submissions {
    heads: Arc<[BundleHead]>,
    snapshots: Snapshots,
}

/// What the submissions of one bundle share.
#[derive(Clone, Copy)]
struct BundleHead {
    signature: Signature,
    submitter: SubmitterId,
    /// The index after that of the bundle's last submission.
    end: u32,
}

/// Each submission's snapshot.
#[derive(Clone)]
enum Snapshots {
    Whole(Vec<Snapshot>),
    Numbered(SnapshotList, Box<[u32]>),
}

/// One bundle of a list, read in place.
#[derive(Clone, Copy)]
pub struct BundleView<'a> {
    list: &'a Submissions,
    head: &'a BundleHead,
    start: u32,
}

impl Submissions {
    /// How many submissions there are.
    #[inline]
    pub fn len(&self) -> usize {
        self.heads.last().map_or(0, |last| last.end as usize)
    }

    /// Whether there are none.
    pub fn is_empty(&self) -> bool {
        self.heads.is_empty()
    }

    /// The submissions, in order.
    #[inline]
    pub fn iter(&self) -> impl Iterator<Item = Submission> + Clone {
        self.bundles().flat_map(BundleView::iter)
    }

    /// The submissions, expanded to their full size.
    pub fn to_vec(&self) -> Vec<Submission> {
        self.iter().collect()
    }

    /// Changes the list as if it were a plain one, which copies all of it.
    pub fn edit(&mut self, change: impl FnOnce(&mut Vec<Submission>)) {
        let mut plain = self.to_vec();
        change(&mut plain);
        *self = plain.into();
    }

    /// The submission at an index. Panics if there is none.
    pub fn at(&self, index: u32) -> Submission {
        self.bundle_around(index).submission(index)
    }

    /// The snapshot of the submission at an index. Panics if there is none.
    #[inline]
    pub fn snapshot(&self, index: u32) -> &Snapshot {
        match &self.snapshots {
            Snapshots::Whole(snapshots) => &snapshots[index as usize],
            Snapshots::Numbered(list, numbers) => list.get(numbers[index as usize]),
        }
    }

    /// The bundles, as [`bundles`](crate::bundles) would split the plain list.
    #[inline]
    pub fn bundles(&self) -> impl ExactSizeIterator<Item = BundleView<'_>> + Clone {
        (0..self.heads.len() as u32).map(|number| self.bundle(number))
    }

    /// The bundle that this many others come before. Panics if there is none.
    #[inline]
    pub fn bundle(&self, number: u32) -> BundleView<'_> {
        let (earlier, rest) = self.heads.split_at(number as usize);
        BundleView {
            list: self,
            head: &rest[0],
            start: earlier.last().map_or(0, |it| it.end),
        }
    }

    /// The bundle that holds the submission at an index. Panics if there is none.
    pub fn bundle_around(&self, index: u32) -> BundleView<'_> {
        self.bundle(self.heads.partition_point(|it| it.end <= index) as u32)
    }

    /// An equal list, whose snapshots are stored in the catalogue. The two share their signatures.
    pub fn numbered(&self, catalogue: &mut Catalogue) -> Self {
        let numbers = catalogue.numbers((0..self.len() as u32).map(|it| self.snapshot(it)));
        Self {
            heads: self.heads.clone(),
            snapshots: Snapshots::Numbered(catalogue.list().clone(), numbers),
        }
    }

    /// If the list is [numbered](Self::numbered), the catalogue's snapshots and each submission's number.
    pub fn numbers(&self) -> Option<(&SnapshotList, &[u32])> {
        match &self.snapshots {
            Snapshots::Whole(_) => None,
            Snapshots::Numbered(list, numbers) => Some((list, numbers)),
        }
    }
}

impl<'a> BundleView<'a> {
    /// The submitter of all its claims.
    #[inline]
    pub fn submitter(self) -> SubmitterId {
        self.head.submitter
    }

    /// The signature that all its submissions repeat.
    #[inline]
    pub fn signature(self) -> &'a Signature {
        &self.head.signature
    }

    /// The indexes of its submissions in the list. There is at least one.
    #[inline]
    pub fn indexes(self) -> Range<u32> {
        self.start..self.head.end
    }

    /// Its claims' snapshots.
    #[inline]
    pub fn snapshots(self) -> impl Iterator<Item = &'a Snapshot> + Clone {
        self.indexes().map(move |index| self.list.snapshot(index))
    }

    /// Its submissions.
    #[inline]
    pub fn iter(self) -> impl Iterator<Item = Submission> + Clone {
        self.indexes().map(move |index| self.submission(index))
    }

    /// A copy that borrows nothing.
    pub fn to_bundle(self) -> Bundle<Vec<Submission>> {
        Bundle::already_split(self.iter().collect())
    }

    #[inline]
    fn submission(self, index: u32) -> Submission {
        Submission {
            claim: self.list.snapshot(index).claimed_by(self.head.submitter),
            signature: self.head.signature,
        }
    }
}

struct Builder {
    heads: Vec<BundleHead>,
    snapshots: Vec<Snapshot>,
    /// The index at which the last bundle begins.
    start: usize,
}

impl Builder {
    fn with_capacity(submissions: usize) -> Self {
        Self {
            heads: Vec::with_capacity(submissions),
            snapshots: Vec::with_capacity(submissions),
            start: 0,
        }
    }

    #[inline]
    fn push(&mut self, Submission { claim, signature }: &Submission) {
        let index = self.snapshots.len();
        self.snapshots.push(claim.into());
        let is_continued = |head: &&mut BundleHead| {
            let first = self.snapshots[self.start].claimed_by(head.submitter);
            may_follow(&first, index - self.start, claim) && head.signature == *signature
        };
        if let Some(head) = self.heads.last_mut().filter(is_continued) {
            head.end += 1;
        } else {
            self.start = index;
            self.heads.push(BundleHead {
                signature: *signature,
                submitter: claim.submitter,
                end: u32::try_from(index + 1).expect("no list comes near 2^32 submissions"),
            });
        }
    }

    fn finish(self) -> Submissions {
        Submissions {
            heads: self.heads.into(),
            snapshots: Snapshots::Whole(self.snapshots),
        }
    }
}

impl FromIterator<Submission> for Submissions {
    fn from_iter<I: IntoIterator<Item = Submission>>(submissions: I) -> Self {
        let submissions = submissions.into_iter();
        let mut builder = Builder::with_capacity(submissions.size_hint().0);
        submissions.for_each(|it| builder.push(&it));
        builder.finish()
    }
}

impl From<&[Submission]> for Submissions {
    fn from(submissions: &[Submission]) -> Self {
        submissions.iter().copied().collect()
    }
}

impl From<Vec<Submission>> for Submissions {
    fn from(submissions: Vec<Submission>) -> Self {
        submissions[..].into()
    }
}

impl Default for Submissions {
    fn default() -> Self {
        Builder::with_capacity(0).finish()
    }
}

impl PartialEq for Submissions {
    fn eq(&self, other: &Self) -> bool {
        self.iter().eq(other.iter())
    }
}

impl Eq for Submissions {}

impl fmt::Debug for Submissions {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_list().entries(self.iter()).finish()
    }
}

impl BorshSerialize for Submissions {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        BorshSerialize::serialize(&(self.len() as u32), writer)?;
        (self.iter()).try_for_each(|it| BorshSerialize::serialize(&it, writer))
    }
}

impl BorshDeserialize for Submissions {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let count = u32::deserialize_reader(reader)?;
        let mut builder = Builder::with_capacity(count.min(Limits::LARGEST_PARCEL) as usize);
        for _ in 0..count {
            builder.push(&Submission::deserialize_reader(reader)?);
        }
        Ok(builder.finish())
    }
}

impl Serialize for Submissions {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        Serialize::serialize(&self.to_vec(), serializer)
    }
}

impl<'de> Deserialize<'de> for Submissions {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        <Vec<Submission> as Deserialize>::deserialize(deserializer).map(Self::from)
    }
}
