//! A wave in which every client opens a new connection to validator 0, and submits three claims. It
//! measures what TLS handshakes cost. `journal/tls.md` says how to lay out the network.
//!
//! ```sh
//! cargo run --release --example fresh_wave MESH_JSON CLIENTS SPREAD_MS
//! ```

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Result, bail};
use tidemark_client::{Client, Directory, Options, Server, unix_ms};
use tidemark_lab::workload::{DEFAULT_SEED, content_hash, submitter_key};
use tidemark_types::api::{CompactReply, SubmitRequest};
use tidemark_types::{ProjectId, Receipt, SubmitterId, decode, encode};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

/// The time that is left for signing, before the wave begins.
const HEAD_START_MS: u64 = 4000;

/// How long a client waits after a failure. It asks no other validator.
const PAUSE: Duration = Duration::from_secs(1);

async fn submit(server: &Server, request: &SubmitRequest) -> Result<Vec<Receipt>> {
    let reply: CompactReply = decode(&server.post("submissions", encode(request)).await?)?;
    let answers = reply.into_answers(&request.submissions)?;
    Ok(answers.into_iter().collect::<Result<_, _>>()?)
}

#[tokio::main(worker_threads = 8)]
async fn main() -> Result<()> {
    let [_, mesh, clients, spread_ms] = &Vec::from_iter(std::env::args())[..] else {
        bail!("give a mesh.json, the number of clients, and the wave's length in milliseconds");
    };
    let (clients, spread_ms): (u32, u64) = (clients.parse()?, spread_ms.parse()?);
    let directory = Directory::load(mesh.as_ref())?;
    let client = Client::open(&directory)?;
    let genesis = client.genesis();
    let epoch = genesis.epoch_at(unix_ms() + HEAD_START_MS + spread_ms);
    // The cutoff falls in the middle of the wave, so the validator votes while it shakes hands.
    let start_ms = genesis.start_ms(epoch.next()) - spread_ms / 2;

    let mut wave = JoinSet::new();
    for index in 0..clients {
        let server = Server::at(&directory.validators[0])?;
        let submitter =
            client.numbered_submitter(SubmitterId(index), submitter_key(DEFAULT_SEED, index));
        let projects = (0..3).map(|it| ProjectId((3 * index + it) % 100));
        let signed = projects.map(|it| submitter.sign(it, epoch, content_hash(it, epoch, 0)));
        let request = SubmitRequest {
            submissions: signed.collect::<Result<_, _>>()?,
            sole: true,
        };
        let due_ms = start_ms + spread_ms * u64::from(index) / u64::from(clients);
        wave.spawn(async move {
            sleep(Duration::from_millis(due_ms.saturating_sub(unix_ms()))).await;
            let mut failures = Vec::new();
            let persist = async {
                loop {
                    match submit(&server, &request).await {
                        Ok(receipts) => return (unix_ms().saturating_sub(due_ms), receipts),
                        Err(error) => failures.push(error.to_string()),
                    }
                    sleep(PAUSE).await;
                }
            };
            let saved = timeout(Options::default().patience, persist).await.ok();
            // The server is handed back, so that its connection stays open.
            (saved, failures, server)
        });
    }
    let (mut waits, mut errors) = (Vec::new(), BTreeMap::<_, u32>::new());
    for (saved, failures, _) in wave.join_all().await {
        for failure in failures {
            *errors.entry(failure).or_default() += 1;
        }
        if let Some((wait_ms, receipts)) = saved {
            receipts.iter().try_for_each(Receipt::verify_inclusion)?;
            waits.push(wait_ms);
        }
    }
    waits.sort_unstable();
    print!("epoch {epoch}: {} of {clients} receipted", waits.len());
    for share in [50, 99, 100] {
        if let Some(ms) = waits.get(waits.len().saturating_sub(1) * share / 100) {
            print!(", p{share} {ms} ms");
        }
    }
    println!("\nfailed tries: {errors:#?}");
    Ok(())
}
