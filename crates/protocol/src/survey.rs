//! What the shell tells the protocol about a proposed committee.

use tidemark_types::PublicKey;

/// What the shell has found out about the members of a proposed committee.
#[derive(Clone, Debug, Default)]
pub struct Survey {
    /// Those whose status shows that they could take their seats.
    pub ready: Vec<PublicKey>,
    /// Those that gave no status, but have signed the amendment.
    pub silent_signers: Vec<PublicKey>,
}
