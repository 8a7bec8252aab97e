//! The directory that each region's clients go by, which leads through their own links.

use std::io;
use std::net::{Ipv4Addr, SocketAddr};
use std::path::Path;

use anyhow::{Context, Result};
use tidemark_client::Directory;

use super::{Conditions, LinkEnd, Links, RoundTrips};

pub(crate) const NO_LINK: &str = "can't open a link; is the limit on open files too low?";

/// Opens a link from each region's clients to each validator, and returns each region's URLs. The
/// anchor log's reader is taken to be next to the log, so only the validators' URLs differ.
pub(crate) fn seen_from_regions(
    directory: &Directory,
    links: &Links,
    regions: usize,
) -> Result<Vec<Directory>> {
    let seen_from = |region| {
        let reach = |(index, base): (usize, &String)| {
            let (scheme, target) = (base.split_once("://"))
                .and_then(|(scheme, address)| Some((scheme, address.parse().ok()?)))
                .with_context(|| format!("a link can't lead to {base}"))?;
            let (from, to) = (LinkEnd::Clients(region), LinkEnd::Validator(index));
            let near_end = on_a_free_port(|near| links.route(near, from, to, target));
            Ok(format!("{scheme}://{}", near_end.context(NO_LINK)?))
        };
        let validators = directory.validators.iter().enumerate().map(reach);
        Ok(Directory {
            validators: validators.collect::<Result<_>>()?,
            ..directory.clone()
        })
    };
    (0..regions).map(seen_from).collect()
}

/// Each region's directory by this table of round trips, and the links behind them, which run until
/// they are dropped. With no table, there is one region and no link.
pub(crate) fn by_region(
    directory: &Directory,
    table: Option<&Path>,
) -> Result<(Vec<Directory>, Option<Links>)> {
    let Some(round_trips) = table.map(RoundTrips::read).transpose()? else {
        return Ok((vec![directory.clone()], None));
    };
    let regions = round_trips.regions();
    let links = Links::start(Conditions {
        round_trips,
        ..Default::default()
    })?;
    Ok((seen_from_regions(directory, &links, regions)?, Some(links)))
}

/// The loopback addresses on which clients' links listen.
pub(crate) fn client_link_addresses() -> impl Iterator<Item = Ipv4Addr> {
    (1..=16).map(|last| Ipv4Addr::new(127, 0, 2, last))
}

/// A large load has tens of thousands of links. If the kernel chose their ports, it would have none
/// left for connections. So they take ports below its range, on several addresses.
fn on_a_free_port<T>(open: impl Fn(SocketAddr) -> io::Result<T>) -> io::Result<T> {
    let mut tries = (0..16)
        .flat_map(|_| client_link_addresses())
        .map(|address| open((address, rand::random_range(10_000..32_768)).into()));
    let is_taken = |error: &io::Error| error.kind() == io::ErrorKind::AddrInUse;
    (tries.find(|tried| !tried.as_ref().is_err_and(is_taken)))
        .unwrap_or(Err(io::ErrorKind::AddrInUse.into()))
}
