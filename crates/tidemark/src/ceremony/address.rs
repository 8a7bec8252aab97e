//! Checks the addresses that operators give each other, since a signed slip is costly to correct.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::num::NonZeroU16;

use anyhow::{Result, ensure};
use tidemark_client::{Client, Server, printable};
use tidemark_types::files::without_secrets;
use tidemark_types::{Committee, Contact, Council, GenesisError};

/// Accepts a `HOST:PORT` that another validator could call.
pub fn peer(text: &str) -> Result<String> {
    let is_label = |label: &str| {
        let is_plain = |it: u8| it.is_ascii_alphanumeric() || b"-_".contains(&it);
        (1..=63).contains(&label.len()) && label.bytes().all(is_plain)
    };
    let is_named = |(host, port): (&str, &str)| {
        host.len() <= 254
            && host
                .strip_suffix('.')
                .unwrap_or(host)
                .split('.')
                .all(is_label)
            && host.contains(char::is_alphabetic)
            && port.parse::<NonZeroU16>().is_ok()
    };
    let can_be_called = match text.parse::<SocketAddr>() {
        Ok(address) => address.port() != 0 && !address.ip().is_unspecified(),
        Err(_) => text.rsplit_once(':').is_some_and(is_named),
    };
    ensure!(
        can_be_called,
        "{} is not a HOST:PORT that others can call",
        printable(&without_secrets(text))
    );
    Ok(text.into())
}

/// The server at a URL that holds no password.
pub fn public_server(text: &str) -> Result<Server> {
    let server = Server::at(text)?;
    ensure!(
        server.given_url().authorization().is_none(),
        "this URL will be published: give {} without its user and password",
        printable(&server.given_url().to_string())
    );
    Ok(server)
}

/// Accepts a server's base URL that is fit to be published.
pub fn url(text: &str) -> Result<String> {
    let (host, port, _) = public_server(text)?.place();
    ensure!(
        text.bytes().all(|it| it.is_ascii_graphic()) && peer(&format!("{host}:{port}")).is_ok(),
        "{} is not a URL that others can call",
        without_secrets(text).escape_default()
    );
    Ok(text.into())
}

/// Checks the contacts that are not among the `old`, and that they share no address with another.
pub fn contacts(all: &[Contact], old: &[Contact]) -> Result<()> {
    ensure!(
        all.len() <= *Committee::SIZES.end(),
        GenesisError::Size(all.len())
    );
    let place = |it: &Contact| Server::at(&it.api).ok().map(|it| it.place());
    for new in all.iter().filter(|it| !old.contains(it)) {
        peer(&new.peer)?;
        url(&new.api)?;
        for other in all.iter().filter(|it| it.name != new.name) {
            ensure!(
                !new.peer.eq_ignore_ascii_case(&other.peer) && place(new) != place(other),
                "{} and {} have the same address",
                printable(&new.name),
                printable(&other.name)
            );
        }
    }
    Ok(())
}

/// The same for a change of council. It has no contact for a founder that never moved, whose URL and
/// peer address may be among these, by name.
pub fn amended(
    present: &Council,
    next: &Council,
    urls: &BTreeMap<String, String>,
    peers: &BTreeMap<String, String>,
) -> Result<()> {
    let names = next.validators.iter().map(|it| &it.name);
    let unmoved = names
        .filter(|it| next.contact(it).is_none())
        .map(|name| Contact {
            name: name.clone(),
            peer: peers.get(name).cloned().unwrap_or_default(),
            api: urls.get(name).cloned().unwrap_or_default(),
        });
    let unmoved = Vec::from_iter(unmoved);
    let [old, all] = [present, next].map(|it| [&it.contacts[..], &unmoved].concat());
    contacts(&all, &old)
}

/// The URL that a client has for each founder, by name.
pub fn of_founders(client: &Client) -> BTreeMap<String, String> {
    let founders = client.founders();
    let urls = founders.validators();
    urls.map(|(it, server)| (it.name.clone(), server.url().into()))
        .collect()
}

#[cfg(test)]
mod tests {
    #[test]
    fn a_url_that_nobody_could_call_is_refused() {
        for good in [
            "https://ash.example.org/mesh/",
            "http://[::1]:7401",
            "http://[::1]",
        ] {
            super::url(good).unwrap();
        }
        for bad in [
            "a:74011",
            "a:x",
            "a:0",
            "0.0.0.0:1",
            "[::]",
            "a/#peers",
            "a/\u{85}",
        ] {
            assert!(super::url(&format!("http://{bad}")).is_err(), "{bad}");
        }
    }

    #[test]
    fn two_validators_cannot_be_given_one_address() {
        let contact = |[name, peer, api]: [&str; 3]| super::Contact {
            name: name.into(),
            peer: peer.into(),
            api: api.into(),
        };
        let with = |peer, api| [["ash", "a:1", "https://a"], ["elm", peer, api]].map(contact);
        super::contacts(&with("a:2", "https://a/elm"), &[]).unwrap();
        for both in [with("A:1", "https://e"), with("e:1", "https://A:443/")] {
            assert!(super::contacts(&both, &[]).is_err());
            // A network that has made this slip can still be amended.
            super::contacts(&both, &both).unwrap();
        }
    }

    #[test]
    fn an_address_that_nobody_could_call_is_refused() {
        for good in [
            "ash:7400",
            "ash.example.org.:1",
            "192.0.2.7:7400",
            "[2001:db8::1]:7400",
        ] {
            super::peer(good).unwrap();
        }
        let ports = ["ash", "ash:", "ash:0", "ash:65536", "192.0.2.7:0"];
        let hosts = [
            ":1",
            "0.0.0.0:1",
            "[::]:1",
            "::1:1",
            "a b:1",
            "a..b:1",
            "http://a:1",
            "1.2.3.456:1",
        ];
        for bad in ports.iter().chain(&hosts) {
            assert!(super::peer(bad).is_err(), "{bad}");
        }
    }
}
