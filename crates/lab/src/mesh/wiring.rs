//! Writes each process's configuration with the addresses of the others: either their own ports, or
//! the simulated links that lead to them.

use std::io;
use std::net::SocketAddr;

use anyhow::{Context, Result};
use tidemark_client::Directory;

use super::network::{Addresses, Network, url};
use super::ports::Ports;
use crate::links::{Conditions, LinkEnd, Links};

const NO_LINK: &str = "can't open a link; is the limit on open files too low?";

pub(super) struct Wiring {
    pub directory: Directory,
    pub regions: Vec<Directory>,
    pub links: Option<Links>,
}

pub(super) fn wire(
    network: &Network,
    ports: &Ports,
    conditions: Option<Conditions>,
    newcomers: &[usize],
) -> Result<Wiring> {
    let regions = conditions
        .as_ref()
        .map_or(1, |conditions| conditions.round_trips.regions());
    let links = conditions.map(Links::start).transpose()?;
    let opened = |address: io::Result<SocketAddr>| -> Result<String> {
        Ok(address.context(NO_LINK)?.to_string())
    };
    let route = |from, to, target| {
        opened(
            links
                .as_ref()
                .map_or(Ok(target), |links| links.route(from, to, target)),
        )
    };
    let route_peers = |from, to, target| {
        opened(
            links
                .as_ref()
                .map_or(Ok(target), |links| links.route_peers(from, to, target)),
        )
    };
    let validators = 0..network.size();

    network.configure_anchor(ports.anchor())?;
    let places: Vec<_> = validators
        .clone()
        .chain(newcomers.iter().copied())
        .collect();
    for (index, &place) in places.iter().enumerate() {
        let here = LinkEnd::Validator(place);
        let reach = |peer: usize| Ok((peer, route_peers(place, places[peer], ports.peer(peer))?));
        let others = (0..places.len()).filter(|&peer| places[peer] != place);
        let addresses = Addresses {
            publishes_directory: true,
            peer_listen: ports.peer(index),
            api_listen: ports.api(index),
            peers: others.map(reach).collect::<Result<_>>()?,
            anchor: route(here, LinkEnd::Anchor, ports.anchor())?,
        };
        network.configure_validator(index, addresses)?;
    }

    let apis: Vec<_> = validators
        .clone()
        .map(|index| ports.api(index).to_string())
        .collect();
    let directory = network.publish(&apis, &ports.anchor().to_string())?;
    let regions = match &links {
        Some(links) => seen_from_regions(&directory, links, regions)?,
        None => vec![directory.clone()],
    };
    Ok(Wiring {
        directory,
        regions,
        links,
    })
}

/// Opens a link from each region's clients to each validator, and returns each region's URLs. The
/// anchor log's reader is taken to be next to the log, so only the validators' URLs differ.
pub(crate) fn seen_from_regions(
    directory: &Directory,
    links: &Links,
    regions: usize,
) -> Result<Vec<Directory>> {
    let seen_from = |region| {
        let reach = |(index, base): (usize, &String)| {
            let target = base
                .strip_prefix("http://")
                .and_then(|address| address.parse().ok());
            let target = target.with_context(|| format!("a link can't lead to {base}"))?;
            let near_end = links.route(LinkEnd::Clients(region), LinkEnd::Validator(index), target);
            Ok(url(near_end.context(NO_LINK)?))
        };
        let validators = directory.validators.iter().enumerate().map(reach);
        Ok(Directory {
            validators: validators.collect::<Result<_>>()?,
            ..directory.clone()
        })
    };
    (0..regions).map(seen_from).collect()
}
