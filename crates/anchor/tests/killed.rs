//! Tests the anchor log across a kill. This is a separate test program, because a child process
//! briefly inherits the locks and ports of any test that runs beside it.

#[allow(dead_code, reason = "the other tests use the rest")]
#[path = "anchor_log/fixture.rs"]
mod fixture;

use std::env;
use std::process::{Child, Command, Stdio};
use std::time::Duration;

use fixture::Network;
use tidemark_anchor::Config;
use tidemark_types::api::BatchReply;
use tidemark_types::encode;

/// If this variable is set to a configuration, the test below runs as the anchor log that its
/// parent will kill.
const VICTIM: &str = "TIDEMARK_TEST_VICTIM";

struct Victim(Child);

impl Victim {
    fn start(config: &Config) -> Self {
        let mut command = Command::new(env::current_exe().unwrap());
        command.env(VICTIM, serde_json::to_string(config).unwrap());
        Self(command.stdout(Stdio::null()).spawn().unwrap())
    }
}

impl Drop for Victim {
    fn drop(&mut self) {
        self.0.kill().unwrap();
        self.0.wait().unwrap();
    }
}

#[tokio::test]
async fn killed_at_any_instant_the_log_keeps_all_that_it_confirmed() {
    if let Ok(config) = env::var(VICTIM) {
        let (config, at_most) = (
            serde_json::from_str(&config).unwrap(),
            Duration::from_secs(120),
        );
        return tidemark_anchor::run(&config, tokio::time::sleep(at_most))
            .await
            .unwrap();
    }
    let network = Network::new(4);
    let chain = network.chain(3000, 50);
    let mut confirmed = 0;
    for round in 0..30 {
        let victim = Victim::start(&network.config);
        let log = network.client().await;
        let next = log.next().await;
        assert!(
            next >= confirmed,
            "{confirmed} were confirmed, and {next} are left"
        );
        let offer = async {
            for offers in chain[next as usize..].chunks(3).take(33) {
                let Ok(reply) = log.post(encode(&offers)).await else {
                    return;
                };
                confirmed = reply.unwrap();
            }
        };
        let kill = async {
            tokio::time::sleep(Duration::from_millis(round)).await;
            drop(victim);
        };
        tokio::join!(offer, kill);
    }

    let (log, _running) = network.start().await;
    assert!(confirmed > 0 && log.next().await >= confirmed);
    for (epoch, offer) in (0..log.next().await).zip(chain) {
        let expected = BatchReply::new(offer.batch, Some(offer.results));
        assert_eq!(log.get(&format!("/v1/batches/{epoch}")).await, Ok(expected));
    }
}
