//! Writes each process's configuration with the addresses of the others: either their own ports, or
//! the simulated links that lead to them.

use std::net::{Ipv4Addr, SocketAddr};

use anyhow::{Context, Result};
use tidemark_client::Directory;

use super::network::{Addresses, Network, Node};
use super::ports::Ports;
use super::{MeshSetup, TlsPort};
use crate::links::{LinkEnd, Links, NO_LINK, Uplinks, client_link_addresses, seen_from_regions};

pub(super) struct Wiring {
    pub directory: Directory,
    pub regions: Vec<Directory>,
    pub links: Option<Links>,
}

pub(super) fn wire(network: &Network, ports: &Ports, setup: &MeshSetup) -> Result<Wiring> {
    let MeshSetup {
        conditions,
        newcomers,
        uplinks,
        ..
    } = setup;
    let regions = conditions
        .as_ref()
        .map_or(1, |conditions| conditions.round_trips.regions());
    let links = conditions.clone().map(Links::start).transpose()?;
    // Under limited uplinks each validator calls the others by a loopback address of its own. The
    // mesh then has a namespace to itself, so they may listen on every address.
    let outbound =
        |place| uplinks.map_or(Ipv4Addr::LOCALHOST, |_| Uplinks::outbound_address(place));
    let listen = |address: SocketAddr| {
        uplinks.map_or(address, |_| (Ipv4Addr::UNSPECIFIED, address.port()).into())
    };
    let route = |place, to, target: SocketAddr| -> Result<String> {
        let near = outbound(place);
        let address = match (&links, to) {
            (None, _) => Ok((near, target.port()).into()),
            (Some(links), LinkEnd::Validator(peer)) => links.route_peers(near, place, peer, target),
            (Some(links), _) => {
                links.route((near, 0).into(), LinkEnd::Validator(place), to, target)
            }
        };
        Ok(address.context(NO_LINK)?.to_string())
    };
    let validators = 0..network.size();

    network.configure_anchor(listen(ports.anchor()))?;
    let places: Vec<_> = validators
        .clone()
        .chain(newcomers.iter().copied())
        .collect();
    for (index, &place) in places.iter().enumerate() {
        let reach = |peer: usize| {
            Ok((
                peer,
                route(place, LinkEnd::Validator(places[peer]), ports.peer(peer))?,
            ))
        };
        let others = (0..places.len()).filter(|&peer| places[peer] != place);
        let addresses = Addresses {
            publishes_directory: true,
            peer_listen: listen(ports.peer(index)),
            api_listen: ports.api(index),
            peers: others.map(reach).collect::<Result<_>>()?,
            anchor: route(place, LinkEnd::Anchor, ports.anchor())?,
        };
        network.configure_validator(index, addresses)?;
    }

    let apis: Vec<_> = validators
        .clone()
        .map(|index| ports.api(index).to_string())
        .collect();
    let mut directory = network.publish(&apis, &ports.anchor().to_string())?;
    if setup.tls {
        let port_of = |node| TlsPort {
            listen: ports.tls(node),
            host: Ipv4Addr::LOCALHOST.to_string(),
        };
        directory = network.serve_tls(port_of, client_link_addresses().map(|it| it.to_string()))?;
    }
    for index in (0..places.len()).filter(|_| setup.gateways > 0) {
        let metrics = (0..setup.gateways).map(|it| ports.gateway_metrics(index, it));
        network.add_gateways(
            Node::Validator(index),
            ports.behind_gateways(index),
            metrics,
        )?;
    }
    if let Some(uplinks) = uplinks {
        let listens_on = |index| [ports.peer(index).port(), ports.api(index).port()];
        uplinks.limit((0..places.len()).map(listens_on))?;
    }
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
