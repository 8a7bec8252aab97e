//! Clients that submit continuously during a test, and a final check that their receipts were
//! honoured.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use tidemark_client::{Client, Options};
use tidemark_lab::workload::submitter_key;
use tidemark_types::{Claim, Epoch, FinalBatch, Hash, ProjectId, Receipt, SubmitterId};
use tokio::task::JoinSet;
use tokio::time::sleep;

use crate::rig::{Rig, SEED, until};

const SUBMITTERS: u32 = 8;
const PAUSE: Duration = Duration::from_millis(20);
/// A short patience, so that a client is never in a long backoff when the next fault comes.
const PATIENCE: Duration = Duration::from_millis(500);

pub struct Traffic {
    receipts: Arc<Mutex<Vec<Receipt>>>,
    clients: JoinSet<()>,
}

impl Traffic {
    pub fn start(rig: &Rig) -> Self {
        let mut traffic = Self {
            receipts: Arc::default(),
            clients: JoinSet::new(),
        };
        let options = Options {
            patience: PATIENCE,
            ..Options::default()
        };
        let client =
            Client::new(rig.client.genesis().clone(), &rig.mesh.directory, options).unwrap();
        for index in 1..=SUBMITTERS {
            let submitter =
                client.numbered_submitter(SubmitterId(index), submitter_key(SEED, index));
            let (client, receipts) = (client.clone(), traffic.receipts.clone());
            traffic.clients.spawn(async move {
                loop {
                    let hash = Hash(rand::random());
                    let submission =
                        submitter.sign_another(ProjectId(0), client.current_epoch(), hash);
                    let answers = submitter.submit(&[submission]).await;
                    receipts
                        .lock()
                        .unwrap()
                        .extend(answers.into_iter().flatten());
                    sleep(PAUSE).await;
                }
            });
        }
        traffic
    }

    /// The claims whose receipts rest on acks for this epoch or a later one.
    pub fn acked_from(&self, epoch: Epoch) -> Vec<Claim> {
        let acked = |r: &&Receipt| matches!(r, Receipt::Acked { .. }) && r.deadline() >= epoch;
        self.receipts
            .lock()
            .unwrap()
            .iter()
            .filter(acked)
            .map(|r| *r.claim())
            .collect()
    }

    /// Waits for a receipt that names an epoch which has yet to end, and returns that epoch.
    pub async fn expect_receipt(&self, rig: &Rig) -> Epoch {
        let now = rig.client.current_epoch();
        until("a receipt", async || {
            self.acked_from(now).first().map(|_| now)
        })
        .await
    }

    /// Stops the clients. Every validator must then have the anchor log's batches, and those must
    /// list each receipted submission in time, and nothing twice.
    pub async fn judge(mut self, rig: &Rig) {
        self.clients.shutdown().await;
        let receipts = std::mem::take(&mut *self.receipts.lock().unwrap());
        let last = receipts.iter().map(Receipt::deadline).max().unwrap();
        let mut listed = BTreeMap::new();
        for epoch in (0..=last.0).map(Epoch) {
            let anchor = rig.client.anchor();
            let hash = until("a batch", async || anchor.header(epoch).await.ok()?)
                .await
                .hash;
            for server in (0..4).map(|index| rig.server(index)) {
                let held = until("a copy", async || server.header(epoch).await.ok()?).await;
                assert_eq!(held.hash, hash);
            }
            let bytes = rig.server(0).batch_bytes(epoch).await.unwrap();
            let batch = FinalBatch::from_untrusted(rig.client.genesis(), &bytes).unwrap();
            for entry in batch.entries.iter() {
                assert_eq!(
                    listed.insert(entry.claim, epoch),
                    None,
                    "{entry:?} is listed twice"
                );
            }
        }
        for receipt in &receipts {
            let epoch = listed.get(receipt.claim());
            assert!(
                epoch.is_some_and(|&epoch| epoch <= receipt.deadline()),
                "{receipt:?} is broken"
            );
        }
        assert_eq!(rig.client.anchor().anchor_status().await.unwrap().rivals, 0);
        eprintln!("{} receipts were honoured in {last} epochs", receipts.len());
    }
}
