"""A network whose servers reach each other only over TLS, and renew their certificates."""

import os
import random
import signal
import ssl
import subprocess
from collections.abc import Iterator
from contextlib import ExitStack
from dataclasses import dataclass
from pathlib import Path

import pytest
from test_deploy import eventually

HOST = f"127.{random.randrange(10, 100)}.{random.randrange(250)}.1"
#: Each server's port for TLS. Its plain one is 1,000 lower.
PORTS = {"anchor": 8400, "observer": 8410} | {f"validator-{i}": 8402 + 2 * i for i in range(4)}


def certify(folder: Path) -> str:
    subprocess.run([Path(__file__).with_name("certificate.sh"), HOST], cwd=folder, check=True)
    return (folder / "fullchain.pem").read_text()


@dataclass
class Network:
    folder: Path
    servers: dict[str, subprocess.Popen[bytes]]

    def start(self, name: str, line: str) -> subprocess.Popen[bytes]:
        with (self.folder / name / "log").open("a") as log:
            return subprocess.Popen(
                [os.environ["TIDEMARK"], *line.split()],
                cwd=self.folder / name,
                env={"SSL_CERT_FILE": self.folder / "trusted.pem"},
                stdout=log,
                stderr=log,
            )

    def hang_up(self, name: str, answer: str) -> None:
        self.servers[name].send_signal(signal.SIGHUP)
        eventually(answer, lambda: answer in (self.folder / name / "log").read_text())


@pytest.fixture(scope="module")
def network(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Network]:
    folder = tmp_path_factory.mktemp("tls") / "network"
    hosts = ",".join([HOST] * 4)
    layout = f"layout {folder} --hosts {hosts} --anchor {HOST} --listen {HOST} --scale 0.01"
    subprocess.run([os.environ["TIDEMARK"], *layout.split(), "--epoch-ms=1000"], check=True)
    (folder / "observer").mkdir()
    (folder / "trusted.pem").write_text("".join(certify(folder / name) for name in PORTS))
    for file in [folder / "mesh.json", *folder.glob("*/validator.toml")]:
        file.write_text(file.read_text().replace(f"http://{HOST}:7", f"https://{HOST}:8"))

    network = Network(folder, {})
    with ExitStack() as running:
        for name, port in PORTS.items():
            role = name.split("-")[0]
            line = f"{role} --tls-certificate fullchain.pem --tls-key privkey.pem"
            if role == "validator":
                assert network.start(name, "init").wait() == 0
            if role == "observer":
                line += f" --mesh ../mesh.json --api-listen {HOST}:{port - 1000}"
            server = network.start(name, f"{line} --tls-listen {HOST}:{port}")
            network.servers[name] = running.enter_context(server)
            running.callback(server.kill)
        eventually("a quorum is ready", lambda: network.start(".", "status").wait() == 0)
        eventually("a batch is anchored", lambda: network.start(".", "batch").wait() == 0)
        eventually("it observes", lambda: "observing" in (folder / "observer/log").read_text())
        yield network


@pytest.mark.parametrize("name", ["validator-0", "observer", "anchor"])
def test_sighup_takes_a_good_certificate_and_keeps_the_old_one_for_a_bad(
    network: Network, name: str
) -> None:
    home, address = network.folder / name, (HOST, PORTS[name])
    old, new = (home / "fullchain.pem").read_text(), certify(home)

    (home / "fullchain.pem").write_text(new[:200])
    network.hang_up(name, "stays in use: fullchain.pem does not hold whole certificates")
    assert ssl.get_server_certificate(address) == old

    (home / "fullchain.pem").write_text(new)
    network.hang_up(name, "reloaded the certificate")
    assert ssl.get_server_certificate(address) == new


@pytest.mark.parametrize("line", ["validator --config", "anchor --config", "observer --mesh"])
def test_sighup_does_not_kill_a_server_that_has_no_certificate_and_is_still_starting(
    tmp_path: Path, line: str
) -> None:
    os.mkfifo(tmp_path / "slow")
    server = Network(tmp_path, {}).start(".", f"{line} slow")
    with (tmp_path / "slow").open("wb", buffering=0) as slow:
        slow.write(b"nonsense")
        server.send_signal(signal.SIGHUP)
    assert server.wait(timeout=60) == 1
    assert "slow" in (tmp_path / "log").read_text()
