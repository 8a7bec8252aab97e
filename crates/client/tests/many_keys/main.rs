//! One client that sends for many keys, against real HTTP servers.

mod confirming;
mod fates;
mod fleet;
mod history;
mod in_the_way;
mod light;
mod look_ups;
mod merging;
#[expect(dead_code, reason = "these tests need only a few kinds of server")]
#[path = "../hostile/mesh.rs"]
mod mesh;
mod outbox;
mod redeemed;
mod scores;
mod slow_links;
mod witnesses;
