//! Tells each process where the others are: at their own ports, or at the near end of a link.

use std::net::SocketAddr;

use anyhow::{Context, Result};
use tidemark_client::Directory;

use super::network::{Addresses, Network, url};
use super::ports::Ports;
use crate::links::{Conditions, Links, Place};

pub(super) struct Wiring {
    pub directory: Directory,
    pub regions: Vec<Directory>,
    pub links: Option<Links>,
}

pub(super) fn wire(
    network: &Network,
    ports: &Ports,
    conditions: Option<Conditions>,
) -> Result<Wiring> {
    let regions = conditions.as_ref().map_or(1, |conditions| conditions.round_trips.regions());
    let links = conditions.map(Links::start).transpose()?;
    let route = |from, to, target: SocketAddr| -> Result<String> {
        let address = links.as_ref().map_or(Ok(target), |links| links.route(from, to, target));
        Ok(address.context("can't open a link; is the limit on open files too low?")?.to_string())
    };
    let validators = 0..network.size();

    network.configure_anchor(ports.anchor())?;
    for index in validators.clone() {
        let here = Place::Validator(index);
        let reach = |peer| Ok((peer, route(here, Place::Validator(peer), ports.peer(peer))?));
        let others = validators.clone().filter(|&peer| peer != index);
        let addresses = Addresses {
            peer_listen: ports.peer(index),
            api_listen: ports.api(index),
            peers: others.map(reach).collect::<Result<_>>()?,
            anchor: route(here, Place::Anchor, ports.anchor())?,
        };
        network.configure_validator(index, addresses)?;
    }

    let apis: Vec<_> = validators.clone().map(|index| ports.api(index).to_string()).collect();
    let directory = network.publish(&apis, &ports.anchor().to_string())?;
    // The reader of the anchor log sits beside it, so only the way to the validators differs.
    let seen_from = |region| {
        let reach = |to| route(Place::Clients(region), Place::Validator(to), ports.api(to));
        let validators = validators.clone().map(|to| reach(to).map(url)).collect::<Result<_>>()?;
        Ok(Directory { validators, ..directory.clone() })
    };
    let regions = (0..regions).map(seen_from).collect::<Result<_>>()?;
    Ok(Wiring { directory, regions, links })
}
