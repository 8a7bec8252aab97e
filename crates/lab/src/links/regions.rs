//! The directory that each region's clients go by, which leads through their own links.

use anyhow::{Context, Result};
use tidemark_client::Directory;

use super::{LinkEnd, Links};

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
            let target = base
                .strip_prefix("http://")
                .and_then(|address| address.parse().ok());
            let target = target.with_context(|| format!("a link can't lead to {base}"))?;
            let near_end = links.route(LinkEnd::Clients(region), LinkEnd::Validator(index), target);
            Ok(format!("http://{}", near_end.context(NO_LINK)?))
        };
        let validators = directory.validators.iter().enumerate().map(reach);
        Ok(Directory {
            validators: validators.collect::<Result<_>>()?,
            ..directory.clone()
        })
    };
    (0..regions).map(seen_from).collect()
}
