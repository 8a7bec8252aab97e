//! Scripted runs that show which votes count after an outage, with slow agreements, and in an upgrade.

mod mesh;
mod outages;
mod slow_agreements;
mod upgrades;
