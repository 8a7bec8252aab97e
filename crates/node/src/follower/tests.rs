use axum::Router;
use axum::extract::Path;
use axum::routing::get;
use tidemark_types::api::BatchReply;
use tidemark_types::*;

use super::*;

/// The first epoch that the follower lacks.
const NEXT: Epoch = Epoch(10);

struct Network {
    genesis: Genesis,
    keys: Vec<SecretKey>,
}

impl Network {
    /// A network with a `late_window` of 4, whose clock has reached this epoch.
    fn at(epoch: u64) -> Self {
        let mut keys: Vec<_> = (0..4)
            .map(|seed| SecretKey::from_seed([seed; 32]))
            .collect();
        keys.sort_by_key(SecretKey::public);
        let member = |key: &SecretKey| Member {
            name: key.public().to_string(),
            key: key.public(),
        };
        let charter = Charter {
            start_ms: unix_ms() - epoch * 60_000,
            epoch_ms: 60_000,
            limits: Limits::for_submitters(0),
            validators: keys.iter().map(member).collect(),
            coin: Vec::new(),
            projects: 1,
            submitters: Vec::new(),
            described: Vec::new(),
            assignments: Vec::new(),
            registrar: None,
        };
        Self {
            genesis: Genesis::new(charter).unwrap(),
            keys,
        }
    }

    fn signed(&self, epoch: u64) -> BatchReply {
        let header = BatchHeader {
            epoch: Epoch(epoch),
            previous: Hash::ZERO,
            results: Paged::<ProjectResult>::new(Vec::new()).commitment(),
            entries: Entries::default().commitment(),
            totals: Totals::default(),
            digests: ValidatorSet::EMPTY,
            schedule: Schedule::at_genesis(&self.genesis),
            handover: None,
        };
        let (genesis, hash) = (&self.genesis, header.hash());
        let signatures = self
            .keys
            .iter()
            .map(|key| key.sign(genesis, Domain::Batch, &hash));
        let signatures = genesis.committee().members().zip(signatures).collect();
        let batch = SignedHeader {
            header,
            signatures: Quorum::gather(genesis, &signatures).unwrap(),
        };
        BatchReply {
            epoch: Epoch(epoch),
            hash,
            batch,
            results: None,
        }
    }

    /// The epoch that the follower chooses to fetch, from a server that gives `header` for any
    /// epoch, and `latest` as its last.
    async fn advice(&self, header: BatchReply, latest: BatchReply) -> Option<Epoch> {
        let server = Self::server(header, latest);
        epoch_to_fetch(&self.genesis, NEXT, &server).await.ok()
    }

    fn server(header: BatchReply, latest: BatchReply) -> Server {
        let answer = async move |Path(epoch): Path<String>| {
            serde_json::to_string(if epoch == "latest" { &latest } else { &header }).unwrap()
        };
        let router = Router::new().route("/v1/batches/{epoch}", get(answer));
        let listener = tidemark_http::listen(([127, 0, 0, 1], 0).into()).unwrap();
        let server = Server::at(&format!("http://{}", listener.local_addr().unwrap())).unwrap();
        let (limits, never) = (
            tidemark_http::ServerLimits::default(),
            std::future::pending(),
        );
        tokio::spawn(tidemark_http::serve(listener, router, limits, drop, never));
        server
    }
}

#[tokio::test]
async fn a_liar_cannot_make_a_newcomer_skip_by_giving_a_later_batch_than_was_asked_for() {
    let network = Network::at(12);
    assert_eq!(
        network.advice(network.signed(10), network.signed(11)).await,
        Some(NEXT)
    );
    assert_eq!(
        network.advice(network.signed(11), network.signed(11)).await,
        None
    );
}

#[tokio::test]
async fn a_skip_lands_a_late_window_before_a_batch_that_a_quorum_has_signed() {
    let network = Network::at(200);
    assert_eq!(
        network
            .advice(network.signed(10), network.signed(199))
            .await,
        Some(Epoch(196))
    );

    let mut invented = network.signed(202);
    invented.batch.signatures = network.signed(199).batch.signatures;
    assert_eq!(network.advice(network.signed(199), invented).await, None);
}

#[tokio::test]
async fn a_newcomer_refuses_a_batch_if_the_anchor_log_proves_that_it_has_another() {
    let network = Network::at(12);
    let real = network.signed(10).batch;
    let mut replaced = real.clone();
    replaced.header.totals.late = 1;
    let takes = async |given, anchored: BatchReply| {
        let log = Network::server(anchored.clone(), anchored);
        let fetching = async { Some(FinalBatch::hollow(given, Vec::new())) };
        unless_replaced(&network.genesis, &log, NEXT, fetching)
            .await
            .is_ok()
    };
    assert!(takes(real.clone(), network.signed(10)).await);
    assert!(!takes(replaced.clone(), network.signed(10)).await);

    // The log is not trusted either.
    let forged = BatchReply {
        hash: replaced.header.hash(),
        batch: replaced,
        ..network.signed(10)
    };
    assert!(takes(real.clone(), forged).await);
    assert!(takes(real, network.signed(11)).await);
}
