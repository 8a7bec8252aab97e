//! Makes sure that a summary which came in a file is that of the genesis which it names.

use tidemark_types::Summary;

use crate::canvass::Canvass;
use crate::{Client, Error, Server};

impl Client {
    /// Fails if the client began with a summary that is not the network's. Anyone can give one another timing,
    /// which would move our votes to other epochs, and work its hash out again.
    pub(crate) async fn confirm_summary(&self) -> Result<(), Error> {
        let judge = || Box::pin(self.judge_summary());
        let is_true =
            self.has_true_timing() || *self.is_summary_true.get_or_try_init(judge).await?;
        is_true.then_some(()).ok_or(Error::ForgedSummary)
    }

    /// Whether that is known to pass.
    pub(crate) fn has_true_timing(&self) -> bool {
        self.genesis().is_whole() || self.is_summary_true.get() == Some(&true)
    }

    /// Any f + 1 validators can confirm it, and a look-up has just called so many. Only the genesis can refute
    /// it. That is large, so it is not fetched while the validators are only busy or down.
    async fn judge_summary(&self) -> Result<bool, Error> {
        let (ours, validators) = (self.genesis().summary().hash(), self.shuffled_validators());
        let ask = |it| Server::get_json::<Summary>(it, "summary");
        let mut asking = Canvass::of(&validators, self.genesis(), ask);
        let enough = self.roster().committee().faults() + 1;
        let (mut same, mut other, mut errors) = (0, 0, Vec::new());
        while same < enough && other < enough {
            match asking.next(enough - same).await {
                Some(Ok(theirs)) if theirs.hash() == ours => same += 1,
                Some(Ok(_)) => other += 1,
                Some(Err(why)) => errors.push(why),
                None if validators.len() < self.roster().committee().quorum() => break,
                None => return Err(self.commonest(errors).unwrap_or(Error::SharedUrls)),
            }
        }
        Ok(same == enough || self.whole_genesis().await?.summary().hash() == ours)
    }
}
