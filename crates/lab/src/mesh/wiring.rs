//! Writes each process's configuration with the addresses of the others: either their own ports, or
//! the simulated links that lead to them.

use std::io;
use std::net::SocketAddr;

use anyhow::{Context, Result};
use tidemark_client::Directory;

use super::network::{Addresses, Network};
use super::ports::Ports;
use crate::links::{Conditions, LinkEnd, Links, NO_LINK, seen_from_regions};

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
