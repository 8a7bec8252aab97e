//! Checks that the alerts, dashboard, units and settings in `deploy/` match the program.

use std::collections::BTreeSet;

use crate::desk::{Desk, error_of};
use crate::network::{Network, get};

const ALERTS: &str = include_str!("../../../../deploy/alerts.yml");
const ALERT_TESTS: &str = include_str!("../../../../deploy/alerts.test.yml");
const DASHBOARD: &str = include_str!("../../../../deploy/dashboard.json");
const GUIDE: &str = include_str!("../../../../docs/operators.md");

fn words<'a>(text: &'a str, prefix: &str) -> BTreeSet<&'a str> {
    let words = text.split(|c: char| !c.is_ascii_alphanumeric() && c != '_');
    words
        .filter(|word| word.starts_with(prefix) && word.len() > prefix.len())
        .collect()
}

#[test]
fn alerts_dashboard_and_guide_use_only_series_that_a_sound_mesh_serves_after_one_epoch() {
    let network = Network::founded();
    let _processes = network.start();
    network
        .outsider
        .run("submit --block-time NOW --key 0.key --project 0 --file mesh.json --wait");
    let scrape = |server| get(server, "/metrics").unwrap();
    let scraped = scrape(network.ports.api(0)) + &scrape(network.ports.anchor());
    // A series must be there before its first event, or `increase` would miss that event.
    let samples: Vec<_> = scraped
        .lines()
        .filter(|line| !line.starts_with('#'))
        .collect();
    let samples = samples.join("\n");
    let served = words(&samples, "tidemark_");

    serde_json::from_str::<serde_json::Value>(DASHBOARD).unwrap();
    for text in [ALERTS, DASHBOARD, GUIDE] {
        let used = words(text, "tidemark_");
        assert!(!used.is_empty());
        assert_eq!(used.difference(&served).collect::<Vec<_>>(), [&""; 0]);
    }
    for (selector, _) in ALERTS
        .split_whitespace()
        .filter_map(|word| word.split_once('}'))
    {
        if let Some(start) = selector.find("tidemark_") {
            assert!(
                samples.contains(&selector[start..]),
                "nothing matches {selector}}}"
            );
        }
    }
}

#[test]
fn the_guide_explains_exactly_the_alerts_that_exist() {
    assert_eq!(words(ALERTS, "Tidemark"), words(GUIDE, "Tidemark"));
}

#[test]
fn every_alert_has_a_case_in_which_it_fires() {
    assert_eq!(words(ALERTS, "Tidemark"), words(ALERT_TESTS, "Tidemark"));
}

#[test]
fn each_unit_starts_a_command_that_accepts_its_example_settings() {
    let root = tempfile::tempdir().unwrap();
    let desk = Desk::new(root.path(), "etc");
    let deploy = concat!(env!("CARGO_MANIFEST_DIR"), "/../../deploy");
    for role in ["validator", "anchor"] {
        let read = |file: String| std::fs::read_to_string(format!("{deploy}/{file}")).unwrap();
        desk.write(&format!("{role}.toml"), read(format!("{role}.toml")));
        let unit = read(format!("tidemark-{role}.service"));
        let line = unit
            .lines()
            .find_map(|line| line.strip_prefix("ExecStart=/usr/local/bin/tidemark"));
        let home = format!("{}/", setting(&unit, "ReadWritePaths"));
        let error = error_of(&mut desk.command(&line.unwrap().replace(&home, "")));
        assert!(
            error.contains("genesis.json"),
            "it should get as far as the genesis: {error}"
        );
    }
}

fn setting<'a>(unit: &'a str, name: &str) -> &'a str {
    let value = |line: &'a str| line.strip_prefix(name)?.strip_prefix('=');
    unit.lines().find_map(value).expect(name)
}

#[test]
fn the_units_share_no_user_and_no_folder_and_neither_dumps_core() {
    let units = [
        include_str!("../../../../deploy/tidemark-validator.service"),
        include_str!("../../../../deploy/tidemark-anchor.service"),
    ];
    for name in ["User", "StateDirectory", "ReadWritePaths"] {
        assert_ne!(setting(units[0], name), setting(units[1], name));
    }
    assert_eq!(units.map(|it| setting(it, "LimitCORE")), ["0"; 2]);
}

/// Linux drops a signal for a container's first process unless that catches it, and a server does
/// so only once it has started.
#[test]
fn no_server_is_a_containers_first_process() {
    const COMPOSE: &str = include_str!("../../../../deploy/compose/compose.yaml");
    let mut parts = COMPOSE.split("\n\n");
    let server = parts.find(|it| it.starts_with("x-server:")).unwrap();
    assert!(server.contains("init: true"));
    let detached = Vec::from_iter(GUIDE.lines().filter(|it| it.contains("run --detach")));
    assert!(!detached.is_empty() && detached.iter().all(|it| it.contains("--init")));
}
