//! Why a step of a ceremony fails, and whose file is to blame.

use tidemark_types::GenesisError;

/// Why a step cannot be taken.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each message is the documentation")]
pub enum Error {
    #[error("{0:?} cannot be a name; use 1 to 32 lower-case letters, digits and hyphens")]
    Name(String),
    #[error(transparent)]
    Size(#[from] GenesisError),
    #[error("{0} is listed twice, or has the key of another validator")]
    Repeated(String),
    #[error("{0}'s enrolment is missing, or is not as they signed it")]
    Enrolment(String),
    #[error("it brings a coin or named projects of its own")]
    Smuggled,
    #[error("with its coin, the council would take more than 32 KiB: shorten its addresses")]
    TooLarge,
    #[error("this key is on none of the cards")]
    Stranger,
    #[error("your card was made with another secret")]
    OtherSecret,
    #[error("{}", .0.iter().map(Blame::to_string).collect::<Vec<_>>().join("; "))]
    Blame(Vec<Blame>),
}

/// One operator's file, and what is wrong with it.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("{name}'s {file} {fault}")]
pub struct Blame {
    /// The operator.
    pub name: String,
    /// The kind of file.
    pub file: &'static str,
    /// What is wrong.
    pub fault: FileProblem,
}

/// What can be wrong with a file.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each message is the documentation")]
pub enum FileProblem {
    #[error("is missing")]
    Missing,
    #[error("is damaged, or was not signed by them")]
    Unsigned,
    #[error("was made from a different set of cards")]
    OtherRoster,
    #[error("repeats the name or the key of another")]
    Repeated,
    #[error("is signed by them, but what it holds is wrong")]
    Wrong,
}
