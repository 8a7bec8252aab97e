//! Scripted runs that show which votes count after an outage, in an overload, with slow agreements, and in an upgrade.

mod mesh;
mod outages;
mod overloads;
mod signed_refusals;
mod slow_agreements;
mod upgrades;
