//! What `tidemark amend` and `tidemark ceremony` both need to check, describe and sign a change of
//! committee.

pub mod approver;
pub mod councils;
pub mod limits;
pub mod ready;
pub mod report;
