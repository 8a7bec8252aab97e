//! Whom a validator believes when it is told that its gateway is strained.

use std::future::pending;
use std::sync::Arc;
use std::time::Duration;

use tidemark_http::{Reporter, STRAIN_HEADER, ServerLimits, Strain, finish, listen, serve};
use tidemark_lab::mesh::Mesh;
use tidemark_protocol::Sign;
use tidemark_types::Hash;
use tokio::time::sleep;

use super::{FIRST, http, settings, start, sum, until};
use crate::harness::clear_away;

async fn strained_seconds(mesh: &Mesh, sign: Sign) -> u64 {
    let series = format!("tidemark_strained_seconds_total{{sign=\"{sign:?}\"}}");
    sum(
        &mesh.get(FIRST, "/metrics").await.unwrap_or_default(),
        &series,
    )
}

#[tokio::test(flavor = "multi_thread")]
async fn a_validator_misses_its_gateway_and_hears_one_without_a_key_only_if_its_url_leads_there() {
    let (mesh, _) = start("gateway-strained", 1, 1).await;
    let config = settings(&mesh, 0);
    let real = mesh.gateways(FIRST).next().unwrap();
    // One that is killed before its first report cannot be missed, and so gets another life.
    let is_missed = async || {
        sleep(Duration::from_millis(500)).await;
        mesh.kill_gateway(real);
        sleep(Duration::from_secs(3)).await;
        let is_missed = strained_seconds(&mesh, Sign::NoGateway).await > 0;
        if !is_missed {
            mesh.launch_gateway(real).unwrap();
        }
        is_missed
    };
    until("the gateway is missed", is_missed).await;

    // Without its socket, a gateway is as good as on another machine.
    let strain = Arc::<Strain>::default();
    strain.note(Sign::Eviction);
    let gateway = Reporter::new(Hash([7; 32]), None, strain).unwrap();
    let (name, report) = (gateway.name(), gateway.report());
    drop(gateway);
    let is_believed = async || {
        let url = format!(
            "{}/livez",
            config.validator.to_string().trim_end_matches('/')
        );
        let reply = http().get(url).header(STRAIN_HEADER, &report).send();
        reply.await.unwrap().headers()[STRAIN_HEADER] == "1"
    };
    assert!(!is_believed().await);
    assert_eq!(strained_seconds(&mesh, Sign::GatewayRefusal).await, 0);

    let site = finish("gateway", Default::default()).named(name);
    let (port, limits) = (listen(config.listen).unwrap(), ServerLimits::default());
    tokio::spawn(serve(port, site, limits, drop, pending()));
    until("it is found", is_believed).await;
    let is_heard = async || strained_seconds(&mesh, Sign::GatewayRefusal).await > 0;
    until("its strain is counted", is_heard).await;
    clear_away(mesh);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_validator_that_starts_without_its_gateway_misses_it_until_its_url_answers() {
    let (mesh, _) = start("gateway-missing", 1, 1).await;
    mesh.kill(&[FIRST]);
    mesh.launch(FIRST).unwrap();
    mesh.gateways(FIRST).for_each(|it| mesh.kill_gateway(it));
    let missed = async || strained_seconds(&mesh, Sign::NoDoor).await;
    until("the gateway is missed", async || missed().await > 0).await;

    // Its operator does without gateways from now on.
    let site = finish("proxy", Default::default());
    let port = listen(settings(&mesh, 0).listen).unwrap();
    tokio::spawn(serve(port, site, ServerLimits::default(), drop, pending()));
    let has_calmed = async || {
        let before = missed().await;
        sleep(Duration::from_secs(2)).await;
        before > 0 && missed().await == before
    };
    until("it is no longer missed", has_calmed).await;
    clear_away(mesh);
}
