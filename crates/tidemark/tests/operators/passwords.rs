//! A password in a server's URL is sent to that server, and shown nowhere.

use std::sync::{Arc, Mutex};

use axum::http::{HeaderMap, StatusCode, header::AUTHORIZATION};
use tidemark_client::Directory;

use crate::desk::eventually;
use crate::network::{Network, get, stand_in, whole_reply};

const LOGIN: &str = "http://Aladdin:open%20sesame@";
const HEADER: &str = "Basic QWxhZGRpbjpvcGVuIHNlc2FtZQ==";

#[track_caller]
fn assert_hidden(text: &str) {
    assert!(!text.is_empty() && !text.contains("sesame"), "{text}");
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

    // This stands where the anchor log should, and refuses everything.
    let heard = Arc::new(Mutex::new(Vec::new()));
    let noted = heard.clone();
    let proxy = axum::Router::new().fallback(move |headers: HeaderMap| async move {
        noted
            .lock()
            .unwrap()
            .push(headers.get(AUTHORIZATION).is_some_and(|it| it == HEADER));
        StatusCode::BAD_GATEWAY
    });
    let _proxy = stand_in(ports.anchor(), proxy);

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
