//! Checks the addresses that operators give each other, since a signed slip is costly to correct.

use std::net::SocketAddr;
use std::num::NonZeroU16;

use anyhow::{Result, ensure};
use tidemark_client::{Server, printable};
use tidemark_types::files::without_secrets;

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

/// Accepts a server's base URL that is fit to be published.
pub fn url(text: &str) -> Result<String> {
    let url = Server::at(text)?.given_url().clone();
    ensure!(
        url.authorization().is_none(),
        "this URL will be published: give {} without its user and password",
        printable(&url.to_string())
    );
    Ok(text.into())
}

#[cfg(test)]
mod tests {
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
