//! Changes a running mesh's committee by a real amendment, playing the part of every operator.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use tidemark_client::Client;
use tidemark_types::api::{State, Status};
use tidemark_types::files::{read_key, write_secret};
use tidemark_types::{Change, Contact, Council, Member, SecretKey};
use tokio::task::spawn_blocking;
use tokio::time::{Instant, sleep};

use super::network::url;
use super::{LONGEST_START, Mesh, Node, POLL};

/// How many epochs an amendment has in which to be applied and to take effect.
const PATIENCE_EPOCHS: u32 = 25;

impl Mesh {
    /// Replaces these validators with new processes, which have new keys and empty disks. From then
    /// on, each of these indexes refers to its new process.
    pub async fn replace(&self, places: &[usize]) -> Result<()> {
        let holder = |&place: &usize| self.holder(Node::Validator(place));
        let leavers: Vec<_> = places.iter().map(holder).collect();
        let newcomers = places.iter().map(|&place| self.take_newcomer(place));
        let newcomers = newcomers.collect::<Result<Vec<_>>>()?;
        self.amend(&leavers, &newcomers, |_| {}).await?;
        self.kill(&leavers);
        self.holders
            .lock()
            .extend(places.iter().copied().zip(newcomers));
        Ok(())
    }

    /// The next of the [newcomers](super::MeshSetup::newcomers) for this index that has not been
    /// started yet.
    pub fn take_newcomer(&self, place: usize) -> Result<Node> {
        let mut started = self.started_newcomers.lock();
        let planned = (self.network.size()..).zip(&self.setup.newcomers);
        let mut planned = planned.filter(|(_, planned)| **planned == place);
        let (index, _) = planned
            .find(|(index, _)| started.insert(*index))
            .context("no newcomer")?;
        Ok(Node::Validator(index))
    }

    /// Starts the newcomers, amends the council, and waits until the new committee has signed a
    /// batch.
    pub async fn amend(
        &self,
        leavers: &[Node],
        newcomers: &[Node],
        change: impl FnOnce(&mut Council),
    ) -> Result<()> {
        let client = self.client()?;
        self.init(newcomers.iter().copied()).await?;
        newcomers.iter().try_for_each(|&node| self.launch(node))?;
        client.refresh().await;
        let known = client.eras();
        let present = &known.newest().membership;

        let mut next = present.council().clone();
        let mut keys = self.keys_of(&next)?;
        let stays = |name: &String| leavers.iter().all(|leaver| leaver.to_string() != *name);
        next.validators.retain(|member| stays(&member.name));
        next.contacts.retain(|contact| stays(&contact.name));
        for &node in newcomers {
            let (name, key) = (node.to_string(), self.key_of(&node.to_string())?);
            let Node::Validator(index) = node else {
                unreachable!("a newcomer is a validator")
            };
            let (peer, api) = (
                self.ports.peer(index).to_string(),
                url(self.ports.api(index)),
            );
            next.validators.push(Member {
                name: name.clone(),
                key: key.public(),
            });
            next.contacts.push(Contact { name, peer, api });
            keys.push(key);
        }
        next.validators.sort_by_key(|member| member.key);
        if next.validators != present.council().validators {
            next.coin = self.hold_ceremony(&next).await?;
        }
        change(&mut next);
        for &node in newcomers {
            self.until_caught_up(&client, node).await?;
        }

        let expires = client.current_epoch().plus(PATIENCE_EPOCHS);
        client
            .amend(
                &present
                    .draft(Change::Committee(next), expires)
                    .sign(present, &keys),
            )
            .await?;
        loop {
            let latest = client.anchor().latest_header().await.ok().flatten();
            if latest
                .is_some_and(|it| client.eras().at(it.epoch).number() > known.newest().number())
            {
                return Ok(());
            }
            ensure!(
                client.current_epoch() <= expires,
                "the new committee has signed no batch"
            );
            sleep(POLL).await;
        }
    }

    /// Gives each validator of a council its share of a new coin, and returns the coin's public
    /// key.
    async fn hold_ceremony(&self, council: &Council) -> Result<Vec<u8>> {
        let keys = self.keys_of(council)?;
        let coin = spawn_blocking(move || tidemark_ceremony::in_memory(&keys)).await?;
        let file = tidemark_node::Config::default().share_of(&coin.public);
        for (member, share) in council.validators.iter().zip(&coin.shares) {
            write_secret(&self.network.folder.join(&member.name).join(&file), share)?;
        }
        Ok(coin.public)
    }

    async fn until_caught_up(&self, client: &Client, node: Node) -> Result<()> {
        let deadline = Instant::now() + LONGEST_START;
        loop {
            let status = self.get(node, "/v1/status").await.ok();
            let status = status.and_then(|json| serde_json::from_str::<Status>(&json).ok());
            let last = client.current_epoch().minus(1);
            if status.is_some_and(|it| it.state == State::Observing && it.next >= last) {
                return Ok(());
            }
            ensure!(
                Instant::now() < deadline,
                "{node} has not caught up: {}",
                self.last_words(node)
            );
            sleep(Duration::from_millis(250)).await;
        }
    }

    fn keys_of(&self, council: &Council) -> Result<Vec<SecretKey>> {
        council
            .validators
            .iter()
            .map(|member| self.key_of(&member.name))
            .collect()
    }

    fn key_of(&self, name: &str) -> Result<SecretKey> {
        Ok(read_key(
            &self
                .network
                .folder
                .join(name)
                .join(tidemark_node::Config::default().key),
        )?)
    }
}
