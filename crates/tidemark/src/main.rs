//! The `tidemark` program. It parses the command line, calls the other crates and prints their
//! results. No rule of the protocol is implemented here.

// A macro is in scope only in the modules that come after it.
#[macro_use]
mod notices;

mod amend;
mod batch;
mod blocking;
mod ceremony;
mod ceremony_files;
mod config;
mod found;
mod keys;
mod mesh;
mod moving;
mod output;
mod projects;
mod reading;
mod registry;
#[cfg(feature = "relay")]
mod relay;
mod rescue;
mod score;
mod serve;
mod status;
mod stderr;
mod submit;
mod succession;
mod upgrade;
mod verify;
mod vouch;
mod waiting;

use std::io::{ErrorKind, Write};
use std::process::ExitCode;

use clap::error::{ContextKind, ContextValue};
use clap::{CommandFactory, FromArgMatches, Parser};
use rustix::process::{DumpableBehavior, set_dumpable_behavior};
use tidemark_types::files::{holds_a_secret, without_secrets};

use crate::reading::or_cannot_tell;

/// We use jemalloc because it returns freed memory to the operating system. The system's allocator
/// would keep the memory that it took during a flood of clients.
#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

/// Tidemark collects signed hashes from many submitters, and publishes for each project the hash
/// that a majority of them agree on.
#[derive(Parser)]
#[command(name = "tidemark", version = tidemark_http::PROGRAM_VERSION)]
#[cfg_attr(
    feature = "lab",
    command(after_help = "To see it work, run: tidemark devnet")
)]
enum Command {
    #[cfg(feature = "lab")]
    Devnet(tidemark_lab::devnet::Args),

    Submit(submit::Submit),
    Verify(verify::Verify),
    Score(score::ScoreCommand),
    Projects(projects::ProjectsCommand),
    Agreed(projects::AgreedCommand),
    Batch(batch::BatchCommand),
    Status(status::StatusCommand),

    #[command(subcommand)]
    Registry(registry::RegistryCommand),

    Keygen(keys::Keygen),
    #[command(subcommand)]
    Ceremony(ceremony::Ceremony),
    Genesis(found::ShowGenesis),
    Init(serve::Init),
    Validator(serve::ValidatorCommand),
    Gateway(serve::Gateway),
    Upgrade(upgrade::Upgrade),
    Move(moving::MoveCommand),
    Observer(serve::ObserverCommand),
    Anchor(serve::Anchor),
    Vouch(vouch::Vouch),
    #[cfg(feature = "relay")]
    Relay(relay::RelayCommand),
    #[command(subcommand)]
    Rescue(rescue::RescueCommand),
    #[command(subcommand)]
    Amend(amend::Amend),

    #[cfg(feature = "lab")]
    Bench(tidemark_lab::bench::Args),
    #[cfg(feature = "lab")]
    Layout(tidemark_lab::layout::Args),
    #[cfg(feature = "lab")]
    Load(tidemark_lab::load::Args),
    #[cfg(feature = "lab")]
    Audit(tidemark_lab::audit::Args),
}

impl Command {
    fn run(self) -> anyhow::Result<ExitCode> {
        let success = |()| ExitCode::SUCCESS;
        match self {
            #[cfg(feature = "lab")]
            Self::Devnet(args) => args.run(),
            Self::Submit(args) => args.run(),
            Self::Verify(args) => mesh::block_on(args.run()),
            Self::Score(args) => or_cannot_tell(mesh::block_on(args.run())),
            Self::Projects(args) => or_cannot_tell(mesh::block_on(args.run())),
            Self::Agreed(args) => or_cannot_tell(mesh::block_on(args.run())),
            Self::Batch(args) => or_cannot_tell(mesh::block_on(args.run())),
            Self::Status(args) => mesh::block_on(args.run()),
            Self::Registry(command) => mesh::block_on(command.run()),
            Self::Keygen(args) => args.run().map(success),
            Self::Ceremony(command) => command.run(),
            Self::Genesis(args) => args.run().map(success),
            Self::Init(args) => args.run().map(success),
            Self::Validator(args) => args.run().map(success),
            Self::Gateway(args) => args.run().map(success),
            Self::Upgrade(args) => args.run().map(success),
            Self::Move(args) => args.run().map(success),
            Self::Observer(args) => args.run().map(success),
            Self::Anchor(args) => args.run().map(success),
            Self::Vouch(args) => args.run().map(success),
            #[cfg(feature = "relay")]
            Self::Relay(args) => mesh::block_on(args.run()).map(success),
            Self::Rescue(step) => mesh::block_on(step.run()).map(success),
            Self::Amend(step) => mesh::block_on(step.run()),
            #[cfg(feature = "lab")]
            Self::Bench(args) => args.run(),
            #[cfg(feature = "lab")]
            Self::Layout(args) => args.run(),
            #[cfg(feature = "lab")]
            Self::Load(args) => args.run(),
            #[cfg(feature = "lab")]
            Self::Audit(args) => args.run(),
        }
    }
}

/// Keeps the environment's values out of every command's help, since any of them may hold a secret.
fn discreet(command: clap::Command) -> clap::Command {
    command
        .mut_args(|it| it.hide_env_values(true))
        .mut_subcommands(discreet)
}

/// Takes a variable that is set but empty, as a template leaves one, for unset. But an empty
/// `TIDEMARK_NETWORK` stays an error, since without it a server's word is taken for the network.
fn without_empty_variables(command: clap::Command) -> clap::Command {
    let is_empty = |name: &std::ffi::OsStr| {
        name != "TIDEMARK_NETWORK" && std::env::var_os(name).is_some_and(|it| it.is_empty())
    };
    command
        .mut_args(|it| match it.get_env().is_some_and(is_empty) {
            true => it.env(None),
            false => it,
        })
        .mut_subcommands(without_empty_variables)
}

/// Parses the arguments, or exits. The parser's own error would quote the password in a URL.
fn parse() -> Command {
    let matches = without_empty_variables(discreet(Command::command())).try_get_matches();
    let command = matches.and_then(|it| Command::from_arg_matches(&it));
    command.unwrap_or_else(|mut error| {
        if !error.use_stderr() {
            error.exit();
        }
        // The path of a chain's endpoint is a secret too.
        if let Some(ContextValue::String(stray)) = error.get(ContextKind::InvalidArg)
            && let Some((scheme, rest)) = stray.split_once("://")
            && let Some((host, _)) = rest.rsplit('@').next().and_then(|it| it.split_once('/'))
        {
            let shown = ContextValue::String(format!("{scheme}://{host}/..."));
            error.insert(ContextKind::InvalidArg, shown);
        }
        eprint!("{}", without_secrets(&error.to_string()));
        std::process::exit(error.exit_code())
    })
}

fn main() -> ExitCode {
    // A core dump would hold our keys. A limit on its size would not do, since the kernel ignores
    // that when it pipes dumps to a program.
    set_dumpable_behavior(DumpableBehavior::NotDumpable)
        .expect("any process may give up its dumps");
    // The parser of arguments would quote the secret in its error, or a command might publish it.
    if std::env::args_os().any(|it| holds_a_secret(&it.to_string_lossy())) {
        eprintln!("error: an argument is a secret itself: give its file's path, or the public key");
        return ExitCode::FAILURE;
    }
    let code = parse().run().unwrap_or_else(|error| {
        // A broken pipe only means that a program such as `head` stopped reading our output, so no
        // error is printed for it.
        if !matches!(error.downcast_ref::<std::io::Error>(), Some(io) if io.kind() == ErrorKind::BrokenPipe) {
            // It may quote a file that someone else wrote, who must not steer the terminal.
            let line = without_secrets(&format!("error: {error:#}"));
            let line = line.replace(stderr::steers_a_terminal, " ") + "\n";
            let _ = stderr::Stderr.write_all(line.as_bytes());
        }
        match error.is::<output::NotYet>() {
            true => output::PENDING.into(),
            false => ExitCode::FAILURE,
        }
    });
    let _ = stderr::Stderr.flush();
    code
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_two_flags_clash_and_every_command_says_what_it_does() {
        Command::command().debug_assert();
        for command in Command::command().get_subcommands() {
            assert!(command.get_about().is_some(), "{}", command.get_name());
        }
    }
}
