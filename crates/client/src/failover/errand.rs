//! What failover needs of a request, and what it hears of the replies.

use std::time::Duration;

use futures_util::future::BoxFuture;
use tidemark_types::{ValidatorId, ValidatorSet};

/// A request that any validator can serve. In production it is a list of submissions, and the tests
/// implement it with a model of the mesh.
pub trait Errand {
    /// What one validator answers.
    type Reply: Send + 'static;

    /// Sends the unfinished part of the request to one validator. The future borrows nothing, so
    /// that it can outlive the request.
    fn ask(&mut self, ask: Ask) -> BoxFuture<'static, Self::Reply>;

    /// Checks a reply, and keeps what is good in it.
    #[allow(async_fn_in_trait)]
    async fn take(&mut self, validator: ValidatorId, reply: Self::Reply) -> ReplySummary;

    /// How much longer it is worth asking validators, after which this is called again. Zero means
    /// that the request is done.
    fn time_wanted(&mut self) -> Duration;

    /// How long it is until the last cutoff by which any of the request can be counted.
    fn time_to_cutoff(&self) -> Duration;

    /// Whether that cutoff has passed even if our clock is fast.
    fn is_surely_late(&self) -> bool {
        self.time_to_cutoff().is_zero()
    }

    /// Like [`ask`](Self::ask). The second future ends at the validator's first sign of life, which is the
    /// end of the handshake if the try needs one. Dropping both ends that handshake.
    fn watch(&mut self, ask: Ask) -> (BoxFuture<'static, Self::Reply>, BoxFuture<'static, ()>) {
        (self.ask(ask), self.ping(ask.validator))
    }

    /// Whether this validator answers its pings itself, and no proxy does.
    fn is_direct(&self, _validator: ValidatorId) -> bool {
        false
    }

    /// Notes the validator that a member of a crowd is at, and closes its connections to those that it has left.
    fn stay(&mut self, _at: ValidatorId, _left: ValidatorSet) {}

    /// Whether a try at this validator must still wait for a TLS handshake.
    fn needs_handshake(&self, _validator: ValidatorId) -> bool {
        false
    }

    /// How long its last ping took, if that is known. A request may share a ping that was already under way.
    fn round_trip(&self, _validator: ValidatorId) -> Option<Duration> {
        None
    }

    /// Pings a validator on the open connection, and ends when that has answered.
    fn ping(&self, _validator: ValidatorId) -> BoxFuture<'static, ()> {
        Box::pin(std::future::pending())
    }
}

/// Whom to ask, and how.
#[derive(Clone, Copy, Debug)]
pub struct Ask {
    /// The validator.
    pub validator: ValidatorId,
    /// The validators that the caller chose to ask at once, if it chose several.
    pub crowd: ValidatorSet,
    /// Whether this is a copy, sent while another validator may yet answer.
    pub is_copy: bool,
    /// The longest that it may queue there.
    pub wait: Duration,
}

/// A summary of one validator's reply. The default value stands for a validator that is down, or
/// that lied.
#[derive(Clone, Copy, Debug, Default)]
pub struct ReplySummary {
    /// It holds a verified receipt.
    pub receipt: bool,
    /// It refuses something as `busy`.
    pub busy: bool,
    /// It refuses something because its epoch has not begun.
    pub too_early: bool,
    /// It refuses something because the submitter has used its allowance there.
    pub over_quota: bool,
    /// It wants a bundle's votes signed alone, and may then take them.
    pub unbundle: bool,
    /// The validators that its refusal proves to have no quorum.
    pub refusers: ValidatorSet,
    /// The shortest retry time in its refusals.
    pub retry_after: Duration,
}
