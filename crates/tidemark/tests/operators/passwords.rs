//! A password in a server's URL is sent to that server, and shown nowhere.

use std::net::SocketAddr;
use std::sync::{Arc, Mutex};

use axum::http::{HeaderMap, StatusCode, header::AUTHORIZATION};
use axum::routing;
use serde_json::json;
use tidemark_client::Directory;
use tidemark_types::api::Addresses;
use tidemark_types::files::read_genesis;
use tokio::runtime::Runtime;

use crate::desk::{Desk, eventually};
use crate::network::{Network, get, stand_in, whole_reply};

const LOGIN: &str = "http://Aladdin:open%20sesame@";
const HEADER: &str = "Basic QWxhZGRpbjpvcGVuIHNlc2FtZQ==";

#[track_caller]
fn assert_hidden(text: &str) {
    assert!(!text.is_empty() && !text.contains("sesame"), "{text}");
}

/// Stands where a server should, and notes whether each request had the password.
fn refusing_proxy(server: SocketAddr) -> (Runtime, Arc<Mutex<Vec<bool>>>) {
    let heard = Arc::new(Mutex::new(Vec::new()));
    let noted = heard.clone();
    let proxy = axum::Router::new().fallback(move |headers: HeaderMap| async move {
        noted
            .lock()
            .unwrap()
            .push(headers.get(AUTHORIZATION).is_some_and(|it| it == HEADER));
        StatusCode::BAD_GATEWAY
    });
    (stand_in(server, proxy), heard)
}

#[test]
fn validators_and_observers_send_a_password_and_neither_log_nor_publish_it() {
    let network = Network::founded();
    let (desk, ports) = (&network.operators[0], &network.ports);
    desk.write(
        "mesh.json",
        network.outsider.read("mesh.json").replace("http://", LOGIN),
    );
    desk.write(
        "validator.toml",
        desk.read("validator.toml").replace("http://", LOGIN),
    );

    let (_proxy, heard) = refusing_proxy(ports.anchor());

    let observer = format!("observer --refill-anchor-log --api-listen {}", ports.api(4));
    for (seat, line) in [(0, "validator --directory mesh.json"), (4, &observer)] {
        let before = heard.lock().unwrap().len();
        let _process = network.spawn(desk, &format!("{line} --log trace"));
        eventually("it calls the log", || {
            heard.lock().unwrap().len() > before + 3
        });
        eventually("it serves", || {
            get(ports.api(seat), "/v1/directory").is_some()
        });
        for route in ["/v1/directory", "/v1/status", "/metrics", "/readyz"] {
            assert_hidden(&whole_reply(ports.api(seat), route).unwrap());
        }
        eventually("it names the log", || {
            network.log(desk).contains("no answer from")
        });
        assert_hidden(&network.log(desk));
    }
    assert!(
        heard
            .lock()
            .unwrap()
            .iter()
            .all(|&has_password| has_password)
    );
}

#[test]
fn no_command_prints_a_password_even_one_in_the_wrong_place() {
    let network = Network::founded();
    let (desk, url) = (
        &network.outsider,
        format!("{LOGIN}{}", network.ports.anchor()),
    );
    desk.write(
        "mesh.json",
        desk.read("mesh.json").replace("http://", LOGIN),
    );
    desk.write("wrong.toml", format!("keep_epochs = '{url}'"));
    let spaced = url.replace("%20", " ");
    desk.write("spaced.toml", format!("keep_epochs = '{spaced}'"));
    let hash = "0".repeat(64);
    for line in [
        "status".into(),
        "status --json".into(),
        "batch".into(),
        "validator --config wrong.toml".into(),
        format!("batch --network {hash} --mesh {url}"),
        format!("batch --network {hash} --mesh {}", url.replace("%20", "/")),
        format!(
            "batch --network {hash} --mesh {}",
            url.replace("http://", "")
        ),
        format!("amend draft change.json --address ash=127.0.0.1:1,{url}"),
        format!("status {url}"),
        "relay https://chain.invalid/v3/sesame".into(),
        format!("status {}", url.replace("http://", "")),
        "validator --config spaced.toml".into(),
        format!(
            "batch --network {hash} --mesh http://{}?token=sesame",
            network.ports.anchor()
        ),
    ] {
        let output = desk.attempt(&line);
        assert_hidden(&String::from_utf8([output.stdout, output.stderr].concat()).unwrap());
    }
    assert!(desk.files_named("change.json").is_empty());
    for line in ["status --help", "validator --help"] {
        let settings = [("TIDEMARK_MESH", &url), ("TIDEMARK_ANCHOR", &url)];
        let help = desk.command(line).envs(settings).output().unwrap();
        assert_hidden(&String::from_utf8(help.stdout).unwrap());
    }
    assert_hidden(&format!(
        "{:?}",
        Directory::load(&desk.folder.join("mesh.json")).unwrap()
    ));
}

#[test]
fn an_observer_sends_its_password_also_to_the_addresses_of_its_last_start() {
    let network = Network::founded();
    let (desk, ports) = (&network.outsider, &network.ports);
    let mesh = Directory::load(&desk.folder.join("mesh.json")).unwrap();
    let hash = read_genesis(&mesh.genesis).unwrap().hash();
    let (server, own) = (ports.anchor(), ports.api(4));
    let line = format!("observer --mesh {LOGIN}{server} --network {hash} --api-listen {own}");
    let routes = axum::Router::new()
        .route("/v1/genesis", routing::get(desk.read("genesis.json")))
        .route(
            "/v1/directory",
            routing::get(json!(Addresses::from(mesh)).to_string()),
        );
    let first_start = (stand_in(server, routes), network.spawn(desk, &line));
    eventually("it serves", || get(own, "/v1/directory").is_some());
    drop(first_start);
    assert_hidden(&desk.read("observer-data/directory.json"));

    let (_proxy, heard) = refusing_proxy(server);
    let _observer = network.spawn(desk, &line);
    eventually("it calls the log", || heard.lock().unwrap().len() > 3);
    assert!(!heard.lock().unwrap().contains(&false));
}

/// Whoever is behind that password may have the last copy of a batch.
#[test]
fn a_rescue_that_was_saved_on_windows_asks_for_copies_with_the_password() {
    let network = Network::founded();
    let (desk, mut processes) = (&network.outsider, network.start());
    processes.truncate(1);
    let ash = &network.operators[0];
    // The first try anchors whatever is left, and so may be refused.
    ash.attempt("rescue sign rescue.json --accept-the-risk");
    ash.run("rescue sign rescue.json --accept-the-risk");
    desk.write(
        "rescue.json",
        format!("\u{feff}{}", ash.read("rescue.json")),
    );
    desk.write(
        "mesh.json",
        desk.read("mesh.json").replace("http://", LOGIN),
    );

    let (_proxy, heard) = refusing_proxy(network.ports.api(1));
    let output = desk.attempt("rescue submit rescue.json");
    let heard = heard.lock().unwrap();
    assert!(!heard.is_empty() && !heard.contains(&false), "{output:?}");
}

#[test]
fn no_commands_help_shows_the_value_of_any_setting() {
    let root = tempfile::tempdir().unwrap();
    let desk = Desk::new(root.path(), "anyone");
    let (mut commands, mut tried) = (vec![String::new()], Vec::new());
    while let Some(command) = commands.pop() {
        let line = format!("{command} --help");
        let plain = desk.run(&line);
        let names = plain.split("[env: ").skip(1);
        let names = Vec::from_iter(names.filter_map(|it| it.split(['=', ']']).next()));
        let settings = names.iter().map(|name| (name, format!("{LOGIN}host")));
        let help = desk.command(&line).envs(settings).output().unwrap();
        assert_eq!(String::from_utf8(help.stdout).unwrap(), plain);
        tried.extend(names.iter().map(|name| format!("{command} {name}")));

        let listed = plain.lines().skip_while(|it| *it != "Commands:").skip(1);
        let listed = listed.map_while(|it| it.strip_prefix("  ")?.split(' ').next());
        let listed = listed.filter(|it| !["", "help"].contains(it));
        commands.extend(listed.map(|it| format!("{command} {it}")));
    }
    assert!(tried.contains(&" ceremony join TIDEMARK_GENESIS".into()));
}

#[test]
fn no_error_shows_a_password_that_is_long_or_has_spaces_and_quotes() {
    let root = tempfile::tempdir().unwrap();
    let desk = Desk::new(root.path(), "anyone");
    for url in [
        "HTTP://me:sesame x@127.0.0.1:1",
        "http://me:sesame x'y@127.0.0.1:1",
        &format!("http://me:{}@127.0.0.1:1", "sesame".repeat(100)),
    ] {
        for line in ["status", "genesis", "ceremony enrol --peer"] {
            let output = desk.command(line).arg(url).output().unwrap();
            let error = String::from_utf8(output.stderr).unwrap();
            assert_hidden(&error);
            assert!(error.contains("127.0.0.1:1"), "{error}");
        }
    }
}
