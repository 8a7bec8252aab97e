//! The part of `ceremony join` that concerns a running network: it signs the proposed amendment, as
//! `amend sign` does, and submits it once enough others have.

use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use tidemark_ceremony::proposed::{Board, Body, Letter, Succession};
use tidemark_client::{Client, Directory, Expiry, unix_ms};
use tidemark_node::Config;
use tidemark_types::{Epoch, SecretKey};

use super::councils::check_against_history;
use super::ready;
use super::ready::Bench;
use crate::mesh::await_settling;

pub struct Approver<'a> {
    client: Client,
    config: Config,
    succession: &'a Succession,
}

impl<'a> Approver<'a> {
    pub fn new(
        mesh: &Path,
        config: Config,
        board: &Board,
        succession: &'a Succession,
    ) -> Result<Self> {
        let client = Client::open(&Directory::load(mesh)?)?;
        ensure!(
            client.genesis().hash() == board.genesis().hash(),
            "{} is for another network than the proposal's",
            mesh.display()
        );
        Ok(Self {
            client,
            config,
            succession,
        })
    }

    /// The new era and its first epoch, if the amendment has been applied. Fails if it never can be.
    pub async fn applied(&self, board: &Board) -> Result<Option<(u64, Epoch)>> {
        self.client.find_committee().await;
        let (known, proposed) = (self.client.eras(), self.succession);
        let draft = proposed.amendment(proposed.next.coin.clone());
        if let Some(era) = known.numbered(draft.number) {
            // The same terms may have been proposed twice, so once we have a coin it must match too.
            let any_coin = || proposed.amendment(era.membership.council().coin.clone());
            let ours = board.amendment().map_or_else(any_coin, |it| it.amendment);
            if era.membership.editions().committee.hash == ours.hash() {
                await_settling(&self.client, &ours).await?;
                return Ok(Some((draft.number, era.first_epoch)));
            }
        }
        // Otherwise no server has told us of the council that it amends, and we ask again.
        if known.newest().number() >= proposed.follows.number {
            let expiry = self.client.check_expiry(&draft).await;
            let expiry = expiry.err().filter(|it| matches!(it, Expiry::Anchored(_)));
            self.check()
                .and_then(|()| expiry.map_or(Ok(()), |it| Err(it.into())))
                .context("the proposal does not fit the network")?;
        }
        Ok(None)
    }

    /// Checks the proposal against the network itself.
    fn check(&self) -> Result<()> {
        let (known, proposed) = (self.client.eras(), self.succession);
        let present = &known.newest().membership;
        present.apply(&proposed.amendment(proposed.next.coin.clone()))?;
        // Operators read the differences from this council, so a false one could hide a change.
        ensure!(
            *present.council() == proposed.present,
            "it misstates the present council"
        );
        check_against_history(&known, &proposed.next)
    }

    /// Returns our approval if that is due, and else submits the amendment if it is time. An error
    /// says what is in the way for now.
    pub async fn advance(&self, board: &Board, key: &SecretKey) -> Result<Option<Letter>> {
        let Some(signed) = board.amendment() else {
            return Ok(None);
        };
        self.check()
            .context("the proposal cannot be checked against the network")?;
        let (client, known) = (&self.client, self.client.eras());
        let present = &known.newest().membership;
        ensure!(
            client.current_epoch() <= signed.amendment.expires,
            "its time is up, but it may still be applied: waiting for an anchored batch to tell"
        );
        if !signed.is_signed_by(&key.public()) {
            let future = present.apply(&signed.amendment)?;
            if future.validator_with(&key.public()).is_some() {
                let readiness = ready::check(client, &self.config, key, &future);
                readiness.await.context("not approved yet")?;
            }
            let signature = signed.amendment.sign(present, [key]).signatures[0].signature;
            return Ok(Some(Letter::new(
                board.hash(),
                key,
                Body::Approval(signature),
            )));
        }
        present
            .judge(&signed, client.current_epoch())
            .context("not submitted yet")?;
        let bench = Bench::of(client, &signed).await?;
        if let Some(warning) = bench.warning()
            && !board.may_go_on_without(bench.count(), unix_ms())
        {
            bail!("not submitted yet: {warning}");
        }
        client.amend(&signed).await.context("not applied yet")?;
        Ok(None)
    }
}
