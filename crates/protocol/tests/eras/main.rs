//! Scripted runs in which lost disks, liars and pruning meet a handover or a rescue.

mod floors;
mod handovers;
mod outages;
mod rescues;
mod world;
