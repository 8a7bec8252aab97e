//! What real processes do when their disks are full, failing, damaged or lost.

mod damage;
mod failing;
mod invented;
mod large;
mod platter;
mod rescue;
mod rig;
mod traffic;
