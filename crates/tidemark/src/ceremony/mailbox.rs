//! `tidemark ceremony mailbox`: serves one ceremony's folder, and chooses its dealings.
//!
//! It has no key, and operators check all that it says. It keeps only what a board admits: two
//! letters of each kind from each operator that the proposal names.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use axum::Router;
use axum::body::Bytes;
use axum::extract::State;
use axum::routing::{get, post};
use serde::{Deserialize, Serialize};
use serde_json::json;
use tidemark_ceremony::proposed::{Board, Refusal, Transcript};
use tidemark_client::Server;
use tidemark_http::{Json, Path, Ports, ServerLimits};
use tidemark_types::api::{Problem, RequestCode};
use tidemark_types::{Hash, RefusalCode, encode};
use tokio::sync::Mutex;

use super::folder::Folder;
use super::propose::checked;
use super::report::Ticker;
use crate::output::OutputArgs;

/// How often a mailbox or an operator looks for new letters.
pub const POLL: Duration = Duration::from_millis(500);

/// Pass a ceremony's files between the operators, until SIGTERM or Ctrl-C.
///
/// The mailbox also chooses which operators' dealings make the coin. It needs no key, and nobody has
/// to trust it. Keep only one for each proposal.
#[derive(clap::Args)]
pub struct Mailbox {
    /// The folder that `propose` made, or any operator's copy of it. Letters may also be copied
    /// into it by hand.
    dir: PathBuf,
    /// Where to listen for the operators.
    #[arg(long, value_name = "IP:PORT", default_value = "127.0.0.1:7404")]
    listen: SocketAddr,
    // Off by default, because operators then have nothing to call. Turn it on if all files travel by
    // hand, which then takes no port. See journal/ceremony-by-proposal.md.
    /// Serve nothing: choose among the dealings in the folder, if there are enough, and exit.
    #[arg(long, conflicts_with = "listen")]
    once: bool,
    #[command(flatten)]
    output: OutputArgs,
}

/// What a mailbox says that it holds.
#[derive(Serialize, Deserialize)]
pub struct Index {
    pub proposal: Hash,
    pub letters: BTreeSet<Hash>,
    pub choice: Option<Transcript>,
}

type Shared = Arc<Mutex<(Board, Folder)>>;

impl Mailbox {
    pub async fn run(self) -> Result<()> {
        let (folder, proposal) = Folder::open(&self.dir)?;
        let mut board = checked(proposal)?;
        board.choice = folder.read_choice()?;
        let shared = Arc::new(Mutex::new((board.clone(), folder)));
        let mut ticker = Ticker::new(&self.output);
        tend(&shared, &mut ticker).await?;
        if self.once {
            return Ok(());
        }

        let ports = Ports::open(self.listen, "--listen", None)?;
        let (address, hash) = (ports.addresses()?[0], board.hash());
        let text = format!(
            "Listening on {address}. Each operator runs: tidemark ceremony join URL --proposal {hash}"
        );
        self.output
            .show(&json!({ "listen": address, "proposal": hash }), text)?;
        let proposal = Json::of(board.proposal());
        let router = Router::new()
            .route("/v1/ceremony", get(index))
            .route("/v1/ceremony/proposal", get(|| async { proposal }))
            .route("/v1/ceremony/letters", post(take))
            .route("/v1/ceremony/letters/{hash}", get(give))
            .with_state(shared.clone());
        let patience = Server::time_for(board.most_letter_bytes());
        let limits = ServerLimits {
            request_timeout: patience,
            idle_timeout: patience,
            body_bytes: board.most_letter_bytes(),
            ..ServerLimits::default()
        };
        let keep_tending = async {
            loop {
                tokio::time::sleep(POLL).await;
                tend(&shared, &mut ticker).await?;
            }
        };
        let stop = tidemark_node::terminated();
        tokio::select! {
            () = tidemark_http::serve(ports, router, limits, drop, stop) => Ok(()),
            failure = keep_tending => failure,
        }
    }
}

/// Reads the letters that were put in the folder by hand, and chooses if there are enough dealings.
async fn tend(shared: &Shared, ticker: &mut Ticker<'_>) -> Result<()> {
    let (troubles, mut copy) = {
        let (board, folder) = &mut *shared.lock().await;
        let troubles = folder.read_letters(board)?;
        folder.write_letters(board)?;
        (troubles, board.clone())
    };
    // Proofs take seconds to check, and operators must be answered meanwhile.
    let choose = move || {
        copy.choose();
        copy.check_every_proof();
        copy
    };
    let copy = tokio::task::spawn_blocking(choose).await?;
    let (board, folder) = &mut *shared.lock().await;
    // The choice is on disk before anyone hears of it, or a restart could split the endorsements.
    folder.write_choice(&copy)?;
    board.choice.clone_from(&copy.choice);
    ticker.show(&copy, troubles)
}

async fn index(State(shared): State<Shared>) -> Json {
    let (board, _) = &*shared.lock().await;
    Json::of(&Index {
        proposal: board.hash(),
        letters: board.letters().map(|(hash, _)| hash).collect(),
        choice: board.choice.clone(),
    })
}

async fn give(
    State(shared): State<Shared>,
    Path(hash): Path<Hash>,
) -> tidemark_http::Result<Vec<u8>> {
    let (board, _) = &*shared.lock().await;
    let absent = || Problem::new(RequestCode::NotFound, "There is no such letter.");
    Ok(encode(board.letter(&hash).ok_or_else(absent)?))
}

async fn take(State(shared): State<Shared>, letter: Bytes) -> tidemark_http::Result<()> {
    let (board, folder) = &mut *shared.lock().await;
    board.admit(&letter).map_err(|why| {
        let message = format!("The letter is refused: {why}.");
        match why {
            Refusal::Malformed => Problem::new(RefusalCode::Malformed, message),
            Refusal::Unsigned => Problem::new(RequestCode::Unauthorized, message),
            Refusal::Surplus => Problem::new(RequestCode::Conflicting, message),
        }
    })?;
    // If this fails, `tend` soon fails too, and stops the mailbox with the reason.
    let unwritten = |_| {
        Problem::new(
            RequestCode::Unreadable,
            "The mailbox cannot write to its disk.",
        )
    };
    Ok(folder.write_letters(board).map_err(unwritten)?)
}
