//! Batches: what the mesh decided about one epoch.
//!
//! A batch has a signed header, a result for each project, and an entry for each submission. The
//! header holds the Merkle roots of the two lists, so one result or entry can be proved by itself.

mod compact;
mod entries;
mod header;
mod index;
mod paged;
mod parts;
mod rows;
mod trouble;

use std::io;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
pub(crate) use compact::MOST_ENTRY_BYTES;
pub use entries::{Entries, EntriesBuilder, EntryRow};
pub use header::{Bar, BatchHeader, Schedule, SignedHeader, Terms, Totals};
pub use index::ReadPart;
pub(crate) use index::prove_from_record;
pub use paged::{Commitment, PAGE, Page, Paged, RangeProof};
pub use rows::{Entry, Listing, ProjectResult};
pub use trouble::{Cause, Trouble};

use crate::{Claim, Epoch, Genesis, Invalid, ProjectId, Quorum};

/// A batch that has yet to be signed.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Batch {
    /// The header.
    pub header: BatchHeader,
    /// A result for each project that had a submitter on time.
    pub results: Paged<ProjectResult>,
    /// Every submission that no earlier batch lists.
    pub entries: Entries,
}

/// A batch that a quorum has signed.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct FinalBatch {
    /// The header and its signatures.
    pub signed: Arc<SignedHeader>,
    /// A result for each project that had a submitter on time.
    pub results: Paged<ProjectResult>,
    /// Every submission that no earlier batch lists; empty if the batch [is
    /// hollow](Self::is_hollow).
    pub entries: Entries,
}

impl Entries {
    /// The entries alone, as in a batch's [compact form](FinalBatch::to_bytes).
    pub fn to_bytes(&self) -> Vec<u8> {
        let mut bytes = Vec::new();
        compact::write(self, &mut bytes);
        bytes
    }
}

/// On their own, entries are encoded as their number and their compact form. Decode only trusted bytes.
impl BorshSerialize for Entries {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        (self.len(), self.to_bytes()).serialize(writer)
    }
}

impl BorshDeserialize for Entries {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (count, bytes) = <(usize, Vec<u8>)>::deserialize_reader(reader)?;
        compact::read(&bytes, count).ok_or(io::ErrorKind::InvalidData.into())
    }
}

impl Batch {
    /// Makes the batch final.
    pub fn with_signatures(self, signatures: Quorum) -> FinalBatch {
        let signed = Arc::new(SignedHeader {
            header: self.header,
            signatures,
        });
        FinalBatch {
            signed,
            results: self.results,
            entries: self.entries,
        }
    }
}

impl FinalBatch {
    /// A batch without its entries, made from what the anchor log keeps. A validator stores one
    /// only after a rescue.
    pub fn hollow(signed: SignedHeader, results: Vec<ProjectResult>) -> Self {
        Self {
            signed: Arc::new(signed),
            results: Paged::new(results),
            entries: Entries::default(),
        }
    }

    /// Whether the batch lacks the entries that its header counts. They were lost when more than f
    /// validators lost their disks.
    pub fn is_hollow(&self) -> bool {
        self.entries.is_empty() && self.header().entries.count > 0
    }

    /// The header.
    pub fn header(&self) -> &BatchHeader {
        &self.signed.header
    }

    /// The epoch.
    pub fn epoch(&self) -> Epoch {
        self.header().epoch
    }

    /// Whether the batch lists this claim.
    pub fn lists(&self, claim: &Claim) -> bool {
        self.entries.position(claim).is_ok()
    }

    /// Proves that the batch lists a claim, or that it does not. A hollow batch can do neither.
    pub fn prove_entry(&self, claim: &Claim) -> Option<RangeProof<Entry>> {
        (!self.is_hollow()).then(|| self.entries.prove(claim))
    }

    /// Proves a project's result, or that it has none.
    pub fn prove_result(&self, project: ProjectId) -> RangeProof<ProjectResult> {
        self.results.prove(|result| result.project.cmp(&project))
    }

    /// The compact form: the signed header, the results, and the entries at about three bytes each.
    pub fn to_bytes(&self) -> Vec<u8> {
        self.to_indexed_bytes().1
    }

    /// Reads just the epoch from the compact form, checking nothing.
    pub fn epoch_of(mut bytes: &[u8]) -> Option<Epoch> {
        Epoch::deserialize(&mut bytes).ok()
    }

    /// Reads just the signed header from the start of the compact form, checking nothing.
    pub fn header_of(mut bytes: &[u8]) -> Result<SignedHeader, Invalid> {
        SignedHeader::deserialize(&mut bytes).map_err(|_| Invalid::Encoding)
    }

    /// Reads just the signed header and the results from the compact form, checking nothing.
    pub fn outline(mut bytes: &[u8]) -> Result<(SignedHeader, Vec<ProjectResult>), Invalid> {
        BorshDeserialize::deserialize(&mut bytes).map_err(|_| Invalid::Encoding)
    }

    /// Whether this is the compact form of a hollow batch. It expands no entries, and checks nothing.
    pub fn is_hollow_form(mut bytes: &[u8]) -> bool {
        let outline = <(SignedHeader, Vec<ProjectResult>)>::deserialize(&mut bytes);
        outline.is_ok_and(|(signed, _)| bytes.is_empty() && signed.header.entries.count > 0)
    }

    /// Decodes the compact form, and checks its contents against its header, but not the header's
    /// signatures. Use it only for a trusted source. The batch may be hollow.
    pub fn from_bytes(bytes: &[u8]) -> Result<Self, Invalid> {
        Self::read(bytes, |_| Ok(()))
    }

    /// Decodes the compact form from any source, and verifies both its signatures and its contents.
    /// The batch may be hollow.
    pub fn from_untrusted(genesis: &Genesis, bytes: &[u8]) -> Result<Self, Invalid> {
        Self::read(bytes, |signed| signed.verify(genesis))
    }

    /// Decodes the compact form. `check` runs on the header before the entries are expanded, so an
    /// attacker cannot make us allocate for many entries without a quorum's signatures.
    fn read(
        mut bytes: &[u8],
        check: impl FnOnce(&SignedHeader) -> Result<(), Invalid>,
    ) -> Result<Self, Invalid> {
        let (signed, results): (SignedHeader, _) =
            BorshDeserialize::deserialize(&mut bytes).map_err(|_| Invalid::Encoding)?;
        check(&signed)?;
        let entries =
            compact::read(bytes, signed.header.entries.count as usize).ok_or(Invalid::Encoding)?;
        let batch = Self {
            signed: Arc::new(signed),
            results: Paged::new(results),
            entries,
        };
        let whole = batch.is_hollow() || batch.entries.commitment() == batch.header().entries;
        (whole && batch.results.commitment() == batch.header().results)
            .then_some(batch)
            .ok_or(Invalid::Contents)
    }
}
