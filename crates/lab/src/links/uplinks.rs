//! Limits what each validator sends, with the kernel's traffic control.
//!
//! The whole run has a network namespace to itself, whose loopback carries 1,500-byte packets. Each
//! validator has one queue there, which drops what does not fit, as a router does. So TCP and QUIC meet
//! a real bottleneck, and share it as they would in the field.

use std::io::Write;
use std::net::Ipv4Addr;
use std::os::unix::process::CommandExt;
use std::process::Command;
use std::{env, fs};

use anyhow::{Context, Result, ensure};

/// Set in a process that is in its own namespace. The value names the namespace that it left.
const LEFT: &str = "TIDEMARK_BENCH_LEFT_NETWORK";
/// A validator's queue holds what takes this long to send.
const QUEUE_MS: u64 = 100;
const NEEDS: &str = "--uplink-mbit needs `unshare`, iproute2 and permission to make a namespace";

/// A rate for every validator's uplink. It exists only in a process with a network of its own.
#[derive(Clone, Copy, Debug)]
pub struct Uplinks {
    mbit: u32,
}

impl Uplinks {
    /// The first of 256 loopback addresses whose packets pass no uplink, such as those from a validator
    /// to its gateways.
    pub(crate) const WITHIN_A_MACHINE: Ipv4Addr = Ipv4Addr::new(127, 0, 4, 0);

    /// Starts this program again, with the same arguments, in a new network namespace. It returns
    /// in that second start, so call it before doing anything else.
    pub(crate) fn enter(mbit: u32) -> Result<Self> {
        let here = fs::read_link("/proc/self/ns/net").context(NEEDS)?;
        if env::var_os(LEFT).is_none_or(|left| left == here) {
            let mut unshare = Command::new("unshare");
            unshare.args(["--net", "--map-root-user"]).env(LEFT, here);
            let error = unshare
                .arg(env::current_exe()?)
                .args(env::args_os().skip(1))
                .exec();
            return Err(error).context(NEEDS);
        }
        run("ip", "link set lo up mtu 1500")?;
        Ok(Self { mbit })
    }

    /// The loopback address by which this validator must call other servers. It picks the source
    /// ports of its calls itself, so only their destination can show whose they are.
    pub(crate) fn outbound_address(validator: usize) -> Ipv4Addr {
        Ipv4Addr::new(127, 1, validator as u8, 1)
    }

    /// Makes the queues, given the ports on which each validator listens.
    pub(crate) fn limit(self, ports: impl Iterator<Item = [u16; 2]>) -> Result<()> {
        let Self { mbit } = self;
        let bytes_per_ms = u64::from(mbit) * 125;
        let (burst, queue) = (bytes_per_ms + 1500, bytes_per_ms * QUEUE_MS + (64 << 10));
        let mut script = tempfile::NamedTempFile::new()?;
        // What no validator sent goes by the direct queue, which must drop nothing.
        writeln!(
            script,
            "qdisc add dev lo root handle 1: htb direct_qlen 1000000
             filter add dev lo parent 1: protocol ip prio 1 u32 match ip src {}/24 flowid 1:0",
            Self::WITHIN_A_MACHINE
        )?;
        for (validator, ports) in ports.enumerate() {
            let (class, outbound) = (validator + 1, Self::outbound_address(validator));
            writeln!(
                script,
                "class add dev lo parent 1: classid 1:{class} htb rate {mbit}mbit burst {burst} cburst {burst} quantum 65536
                 qdisc add dev lo parent 1:{class} bfifo limit {queue}
                 filter add dev lo parent 1: protocol ip prio 3 u32 match ip dst {outbound} flowid 1:{class}"
            )?;
            for port in ports {
                writeln!(
                    script,
                    "filter add dev lo parent 1: protocol ip prio 2 u32 match ip sport {port} 0xffff flowid 1:{class}"
                )?;
            }
        }
        output(Command::new("tc").arg("-batch").arg(script.path())).map(drop)
    }

    /// The kernel's report of what each queue has sent and dropped. Validator i has class i + 1.
    pub(crate) fn statistics(self) -> Result<Vec<u8>> {
        run("tc", "-statistics class show dev lo")
    }
}

fn run(program: &str, arguments: &str) -> Result<Vec<u8>> {
    output(Command::new(program).args(arguments.split(' ')))
}

fn output(command: &mut Command) -> Result<Vec<u8>> {
    let output = command.output().context(NEEDS)?;
    let complaint = String::from_utf8_lossy(&output.stderr);
    ensure!(
        output.status.success(),
        "can't limit the uplinks: {complaint}"
    );
    Ok(output.stdout)
}
