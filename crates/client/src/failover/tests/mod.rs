//! The failover against a model of the mesh, in paused time and with seeded draws.

mod crowds;
mod liars;
mod mesh;
