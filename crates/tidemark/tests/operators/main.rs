//! The program as `docs/operators.md` has people use it: each operator in a folder of their own.

mod clients;
mod committee;
mod deploy;
mod desk;
mod founding;
mod network;
mod settings;
