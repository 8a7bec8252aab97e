//! What real processes do when their disks are full, failing, damaged or lost.

mod damage;
mod failing;
mod handovers;
mod history;
mod invented;
mod large;
mod observer;
mod platter;
mod replaced;
mod rescue;
mod rig;
mod traffic;
mod withholder;
