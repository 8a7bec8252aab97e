//! The failover against a model of the mesh, in paused time and with seeded draws.

mod calls;
mod crests;
mod crowds;
mod liars;
mod many_clients;
mod members;
mod mesh;
mod recovery;
mod spreading;
mod storms;
