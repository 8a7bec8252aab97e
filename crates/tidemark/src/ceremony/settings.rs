//! Writes a validator's genesis, `mesh.json` and `validator.toml`, from a proposal's addresses.

use std::collections::BTreeMap;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use axum::http::Uri;
use serde_json::json;
use tidemark_ceremony::proposed::Proposal;
use tidemark_client::Server;
use tidemark_types::files::{
    is_written, make_durable, read_genesis, read_text, write_genesis, write_new_network,
    write_whole,
};
use tidemark_types::{Charter, Contact};
use toml::{Table, Value};

use crate::ceremony_files::{read_json, write_json_whole};

/// Where those three files are.
pub struct Settings {
    pub config: PathBuf,
    pub genesis: PathBuf,
    pub mesh: PathBuf,
}

impl Settings {
    /// Fails if the genesis of another network is there. An empty coin stands for any.
    pub fn check_genesis(&self, charter: &Charter) -> Result<()> {
        if is_written(&self.genesis) {
            let mut found = read_genesis(&self.genesis)?.charter().clone();
            if charter.coin.is_empty() {
                found.coin.clear();
            }
            ensure!(
                found == *charter,
                "{} holds the genesis of another network than the proposal's: use another folder",
                self.genesis.display()
            );
        }
        Ok(())
    }

    /// Warns a new validator's operator of addresses in its files that are not the proposal's, since
    /// they will stay. Such a `mesh.json` is refused if the network has yet to be founded.
    pub fn check_addresses(&self, proposal: &Proposal, own_name: &str) -> Result<()> {
        let plain = |url: &str| {
            Server::at(url)
                .map(|it| it.place())
                .map_err(|_| url.to_owned())
        };
        if is_written(&self.mesh) {
            let mesh: serde_json::Value = read_json(&self.mesh, "a list of servers")?;
            let (urls, listed) = (urls_in(proposal), &mesh["validators"]);
            let founders = proposal.charter.validators.iter().enumerate();
            let found = |place, name| listed.get(name).unwrap_or(&listed[place]);
            let pairs = founders.map(|(place, it)| (found(place, &it.name), urls[&it.name]));
            let mut pairs = pairs.chain([(&mesh["anchor"], &proposal.anchor)]);
            if pairs.any(|(found, wanted)| found.as_str().map(plain) != Some(plain(wanted))) {
                let trouble = format!(
                    "{} has other URLs than the proposal: if it is from another network, move it away, and join again",
                    self.mesh.display()
                );
                ensure!(
                    proposal.succession.is_some() || is_written(&self.genesis),
                    trouble
                );
                eprintln!("warning: {trouble}");
            }
        }
        let settings: Table = self.config_text()?.parse()?;
        let peer = |name: &str| settings.get("peers")?.get(name);
        let peers = peers_in(proposal).into_iter().filter(|it| it.0 != own_name);
        let peers = peers.map(|(name, address)| (peer(&name), address, name));
        let log = (
            settings.get("anchor"),
            proposal.anchor.clone(),
            "the anchor log".into(),
        );
        for (found, wanted, name) in peers.chain([log]) {
            if found
                .and_then(Value::as_str)
                .is_some_and(|it| plain(it) != plain(&wanted))
            {
                let file = self.config.display();
                eprintln!(
                    "warning: {file} keeps its address for {name}, where the proposal has {wanted}"
                );
            }
        }
        Ok(())
    }

    fn config_text(&self) -> Result<String> {
        let text = is_written(&self.config).then(|| read_text(&self.config));
        Ok(text.transpose()?.unwrap_or_default())
    }

    /// Writes the genesis and `mesh.json`, unless they are there.
    pub fn write_public(&self, proposal: &Proposal, charter: &Charter) -> Result<()> {
        self.check_genesis(charter)?;
        if !is_written(&self.genesis) {
            if proposal.succession.is_none() {
                write_new_network(&self.genesis)?;
            }
            write_genesis(&self.genesis, charter)?;
        }
        make_durable(&self.genesis)?;
        if is_written(&self.mesh) {
            return Ok(make_durable(&self.mesh)?);
        }
        let mesh = json!({
            "genesis": as_seen_from(&self.mesh, &self.genesis)?,
            "validators": urls_in(proposal),
            "anchor": proposal.anchor,
        });
        write_json_whole(&self.mesh, &mesh)
    }

    /// Adds to a new validator's settings those that it lacks. All that its operator wrote stays.
    pub fn complete(&self, proposal: &Proposal, own: &Contact) -> Result<()> {
        let peers = peers_in(proposal);
        let has_ipv6 = peers
            .values()
            .chain([&own.peer])
            .any(|it| it.starts_with('['));
        let mut wanted = Table::new();
        let mut set = |name: &str, value: Value| wanted.insert(name.into(), value);
        set("anchor", proposal.anchor.clone().into());
        set("directory", as_seen_from(&self.config, &self.mesh)?.into());
        set("peer_listen", listener(&own.peer.parse()?, has_ipv6).into());
        // Any other URL must be a proxy's, and says nothing of the port behind it.
        let api: Uri = own.api.parse()?;
        if api.scheme_str() == Some("http") && api.port().is_some() && api.path() == "/" {
            set("api_listen", listener(&api, own.api.contains('[')).into());
        }
        if proposal.succession.is_some() {
            set("newcomer", true.into());
        }
        set("peers", peers.into());

        let old = self.config_text()?;
        let new = with_missing(&old, wanted)?;
        if new != old {
            write_whole(&self.config, new.as_bytes())?;
        }
        Ok(make_durable(&self.config)?)
    }
}

/// Each founder's URL, by its name. One that the operators sign comes before the proposer's word.
fn urls_in(proposal: &Proposal) -> BTreeMap<&String, &String> {
    let Some(succession) = &proposal.succession else {
        let contacts = proposal.enrolments.iter().map(|it| &it.contact);
        return contacts.map(|it| (&it.name, &it.api)).collect();
    };
    let names = proposal.charter.validators.iter().map(|it| &it.name);
    let signed = |name| succession.next.contact(name).map(|it| &it.api);
    let told = names.zip(&succession.urls);
    told.map(|(name, url)| (name, signed(name).unwrap_or(url)))
        .collect()
}

fn peers_in(proposal: &Proposal) -> BTreeMap<String, String> {
    match &proposal.succession {
        Some(succession) => succession.peers.clone(),
        None => {
            let contacts = proposal.enrolments.iter().map(|it| it.contact.clone());
            contacts.map(|it| (it.name, it.peer)).collect()
        }
    }
}

/// What an operator must still set up so that this URL leads to its validator, as a line of advice.
pub fn tls_advice(api: &str) -> Result<String> {
    let url: Uri = api.parse()?;
    if url.scheme_str() != Some("https") {
        return Ok(String::new());
    }
    Ok(format!(
        "\nClients will call {api}, which takes a proxy, or `[tls]` with a certificate, its key and listen = \"{}\".",
        listener(&url, api.contains('['))
    ))
}

/// Adds settings to a file's text. Plain ones go first, since at the end they would fall in a table.
fn with_missing(text: &str, wanted: Table) -> Result<String> {
    let present: Table = text.parse()?;
    let missing = wanted
        .into_iter()
        .filter(|(name, _)| !present.contains_key(name));
    let (tables, plain): (Table, Table) = missing.partition(|(_, value)| value.is_table());
    let gap = if tables.is_empty() { "" } else { "\n" };
    Ok(format!("{plain}{text}{gap}{tables}"))
}

/// Where to listen so as to be reached at this address, which may be a router's.
fn listener(address: &Uri, has_ipv6: bool) -> String {
    let host = address.host().unwrap_or_default().trim_matches(['[', ']']);
    let ip = match host.parse::<IpAddr>() {
        Ok(ip) if ip.is_loopback() => ip,
        _ if host == "localhost" => Ipv4Addr::LOCALHOST.into(),
        _ if has_ipv6 => Ipv6Addr::UNSPECIFIED.into(),
        _ => Ipv4Addr::UNSPECIFIED.into(),
    };
    // Only an https URL comes here without a port.
    SocketAddr::new(ip, address.port_u16().unwrap_or(443)).to_string()
}

/// How one file names another: from its own folder if the other is inside that, and else in full.
fn as_seen_from(file: &Path, other: &Path) -> Result<String> {
    let (file, other) = (std::path::absolute(file)?, std::path::absolute(other)?);
    let path = other
        .strip_prefix(file.with_file_name(""))
        .unwrap_or(&other);
    let text = path
        .to_str()
        .with_context(|| format!("{} is not UTF-8", path.display()))?;
    Ok(text.into())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn what_an_operator_wrote_stays_and_what_it_lacks_is_added() {
        let wanted = || {
            "anchor = 'new'\nnewcomer = true\n[peers]\nash = 'a:1'"
                .parse()
                .unwrap()
        };
        let whole = with_missing("anchor = 'mine' # no line end", wanted()).unwrap();
        assert_eq!(
            whole,
            "newcomer = true\nanchor = 'mine' # no line end\n[peers]\nash = \"a:1\"\n"
        );
        assert_eq!(with_missing(&whole, wanted()).unwrap(), whole);
        assert_eq!(
            with_missing("[peers]\nash = 'b:2'\n", wanted()).unwrap(),
            "anchor = \"new\"\nnewcomer = true\n[peers]\nash = 'b:2'\n"
        );
    }

    #[test]
    fn a_validator_listens_beyond_its_machine_only_if_its_address_is_there() {
        let at = |address: &str, has_ipv6| listener(&address.parse().unwrap(), has_ipv6);
        assert_eq!(at("ash.example.org:7400", false), "0.0.0.0:7400");
        assert_eq!(at("192.0.2.7:7400", true), "[::]:7400");
        assert_eq!(at("http://localhost:1", false), "127.0.0.1:1");
        assert_eq!(at("[::1]:1", true), "[::1]:1");
    }
}
