//! Works out where the validators' APIs are, from the founders' URLs and the amendments.

use tidemark_types::{Council, Era, Genesis, Member};

/// The name and the URL of each of an era's validators whose URL is known.
pub fn named_urls<'a>(
    genesis: &'a Genesis,
    era: &'a Era,
    founders: &'a [String],
) -> impl Iterator<Item = (&'a String, &'a String)> {
    let council = era.membership.council();
    let url = move |it: &'a Member| Some((&it.name, url_of(genesis, council, it, founders)?));
    council.validators.iter().filter_map(url)
}

/// The URL of one member of a council, if it is known.
pub fn url_of<'a>(
    genesis: &Genesis,
    council: &'a Council,
    member: &Member,
    founders: &'a [String],
) -> Option<&'a String> {
    let founder = || {
        genesis
            .charter()
            .validators
            .iter()
            .position(|it| it == member)
    };
    let amended = council.contact(&member.name).map(|it| &it.api);
    amended.or_else(|| founders.get(founder()?))
}

/// The URLs that are known of the newest committee's validators.
pub fn validator_urls(genesis: &Genesis, founders: &[String]) -> Vec<String> {
    urls_of(genesis, genesis.newest(), founders)
}

/// The same for any era.
pub fn urls_of(genesis: &Genesis, era: &Era, founders: &[String]) -> Vec<String> {
    named_urls(genesis, era, founders)
        .map(|(_, url)| url.clone())
        .collect()
}
