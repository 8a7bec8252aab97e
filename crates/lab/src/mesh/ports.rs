//! Reserves a block of ports for one mesh, so that no other mesh on this machine takes a
//! validator's port while it is down.

use std::net::{Ipv4Addr, SocketAddr, TcpListener, UdpSocket};

use anyhow::{Context, Result};

use super::Node;
use crate::links::Uplinks;

/// Below the ephemeral ports of any common system, so that no outgoing connection takes one of
/// ours.
const FIRST: u16 = 10_100;
const BLOCKS: u16 = 80;
/// Room for the claim, the anchor log and two ports for each of 100 validators.
const BLOCK: u16 = 250;

/// A block of loopback ports. Listening on the first claims them all, and the operating system
/// ends the claim however this process ends.
pub struct Ports {
    first: u16,
    _claim: TcpListener,
}

impl Ports {
    /// Claims the lowest block that is wholly free.
    pub fn claim() -> Result<Self> {
        let bind = |port| TcpListener::bind((Ipv4Addr::LOCALHOST, port));
        let claim = |first| {
            let claim = bind(first).ok()?;
            let is_free =
                |port| bind(port).is_ok() && UdpSocket::bind((Ipv4Addr::LOCALHOST, port)).is_ok();
            let free = (first + 1..first + BLOCK).all(is_free);
            free.then_some(Self {
                first,
                _claim: claim,
            })
        };
        (0..BLOCKS)
            .find_map(|block| claim(FIRST + block * BLOCK))
            .with_context(|| {
                format!(
                    "no {BLOCK} ports in a row are free from {FIRST} on; stop some other meshes"
                )
            })
    }

    /// Where the anchor log listens.
    pub fn anchor(&self) -> SocketAddr {
        self.at(1)
    }

    /// Where an Ethereum node listens.
    pub fn chain(&self) -> SocketAddr {
        self.at(2)
    }

    /// Where a server listens for TLS. A validator's peers use only UDP, so that number is free.
    pub fn tls(&self, node: Node) -> SocketAddr {
        match node {
            Node::Anchor => self.at(3),
            Node::Validator(validator) => self.peer(validator),
        }
    }

    /// Where a validator serves clients.
    pub fn api(&self, validator: usize) -> SocketAddr {
        self.at(10 + validator)
    }

    /// Where a validator listens once its gateways have taken that address.
    pub fn behind_gateways(&self, validator: usize) -> SocketAddr {
        self.within_machine(validator, 1)
    }

    /// Where one of its gateways serves its metrics.
    pub fn gateway_metrics(&self, validator: usize, gateway: usize) -> SocketAddr {
        self.within_machine(validator, 2 + gateway as u8)
    }

    fn within_machine(&self, validator: usize, host: u8) -> SocketAddr {
        let [a, b, c, _] = Uplinks::WITHIN_A_MACHINE.octets();
        ([a, b, c, host], self.api(validator).port()).into()
    }

    /// Where a validator listens for its peers.
    pub fn peer(&self, validator: usize) -> SocketAddr {
        self.at(130 + validator)
    }

    fn at(&self, offset: usize) -> SocketAddr {
        assert!(
            offset < usize::from(BLOCK),
            "too many validators for a block of ports"
        );
        (Ipv4Addr::LOCALHOST, self.first + offset as u16).into()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn two_meshes_get_different_ports_though_neither_listens_yet() {
        let (one, other) = (Ports::claim().unwrap(), Ports::claim().unwrap());
        assert_ne!(one.anchor(), other.anchor());
    }
}
