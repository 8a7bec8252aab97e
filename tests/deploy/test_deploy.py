"""The Dockerfile, the compose file, the alerts and the dashboard.

No container is started. The compose file's services run as plain processes instead, with their own
commands and the image's environment. Each gets a loopback address in place of its host name.
"""

import json
import os
import random
import re
import shlex
import signal
import subprocess
import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack
from dataclasses import dataclass
from pathlib import Path
from urllib.request import urlopen

import pytest
import yaml

ROOT = Path(__file__).resolve().parents[2]
COMPOSE = ROOT / "deploy/compose"
SERVICES = yaml.safe_load((COMPOSE / "compose.yaml").read_text())["services"]
SERVERS = ["ash", "birch", "cedar", "elm", "anchor"]


def succeeds(*command: str | Path, stdin: str = "") -> None:
    done = subprocess.run(command, cwd=ROOT, input=stdin, capture_output=True, text=True)
    assert done.returncode == 0, done.stdout + done.stderr


def eventually(what: str, holds: Callable[[], bool]) -> None:
    deadline = time.monotonic() + 90
    while not holds():
        assert time.monotonic() < deadline, f"gave up waiting until {what}"
        time.sleep(0.2)


@dataclass
class Stack:
    volume: Path
    #: The loopback address that stands for each service's host name.
    addresses: dict[str, str]

    def resolve(self, text: str) -> str:
        """Replaces each `host:port` by that host's loopback address and the port."""
        hosts = "|".join(SERVERS)
        return re.sub(rf"\b({hosts})(?=:\d)", lambda host: self.addresses[host[1]], text)

    def start(self, name: str, *arguments: str) -> subprocess.Popen[str]:
        """Does what `docker compose run NAME ARGUMENTS` would do."""
        service, address = SERVICES[name], self.addresses[name]
        lines = re.findall(r"^ENV (.*)", (ROOT / "Dockerfile").read_text(), re.MULTILINE)
        settings = " ".join(lines).replace("/var/lib/tidemark", str(self.volume))
        settings = f"TIDEMARK_PEER_LISTEN=0.0.0.0:7400 {settings}".replace("0.0.0.0", address)
        environment = dict(setting.split("=") for setting in shlex.split(settings))
        environment["PATH"] = f"{Path(os.environ['TIDEMARK']).parent}:{os.defpath}"
        words = service.get("entrypoint", ["tidemark"]) + list(
            arguments or service.get("command", [])
        )
        return subprocess.Popen(
            [word.replace("/scripts", str(COMPOSE)) for word in words],
            cwd=self.volume,
            env=environment,
            stdout=subprocess.PIPE if name == "client" else subprocess.DEVNULL,
            text=True,
            start_new_session=True,
        )

    def client(self, *arguments: str) -> str:
        return self.start("client", *arguments).communicate(timeout=60)[0]


@pytest.fixture(scope="module")
def stack(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Stack]:
    subnet = f"127.{random.randrange(100, 250)}.{random.randrange(250)}"
    addresses = {name: f"{subnet}.{index}" for index, name in enumerate(SERVICES, start=1)}
    stack = Stack(tmp_path_factory.mktemp("volume"), addresses)
    assert stack.start("found").wait() == 0
    for file in [stack.volume / "mesh.json", *stack.volume.glob("*/validator.toml")]:
        file.write_text(stack.resolve(file.read_text()))

    with ExitStack() as running:
        for name in [*SERVERS, "snapshotters"]:
            process = running.enter_context(stack.start(name))
            running.callback(os.killpg, process.pid, signal.SIGKILL)
        eventually("all are ready", lambda: "4 of 4 validators are ready" in stack.client())
        yield stack


def test_the_dockerfile_passes_its_linter() -> None:
    succeeds("hadolint", "Dockerfile")


def test_the_compose_file_fits_its_schema_and_mounts_only_what_exists() -> None:
    succeeds("check-jsonschema", "--builtin-schema=vendor.compose-spec", COMPOSE / "compose.yaml")
    for service in SERVICES.values():
        sources = [volume.split(":")[0] for volume in service["volumes"]]
        assert all(source == "network" or (COMPOSE / source).exists() for source in sources)


def test_the_compose_services_anchor_their_snapshotters_results(stack: Stack) -> None:
    eventually("a result is anchored", lambda: "backed by 3 of 3" in stack.client("batch"))


def test_starting_again_keeps_the_network(stack: Stack) -> None:
    genesis = (stack.volume / "genesis.json").read_text()
    assert stack.start("found").wait() == 0
    assert (stack.volume / "genesis.json").read_text() == genesis


def test_prometheus_is_told_to_scrape_every_server_and_promtool_finds_no_fault(
    stack: Stack,
) -> None:
    (job,) = yaml.safe_load((COMPOSE / "prometheus.yml").read_text())["scrape_configs"]
    targets = job["static_configs"][0]["targets"]
    assert [target.split(":")[0] for target in targets] == SERVERS
    for target in targets:
        with urlopen(f"http://{stack.resolve(target)}/metrics", timeout=30) as reply:
            metrics = reply.read().decode()
        assert "next_epoch" in metrics
        succeeds("promtool", "check", "metrics", stdin=metrics)


def test_prometheus_accepts_its_settings_and_the_alerts(tmp_path: Path) -> None:
    for volume in SERVICES["prometheus"]["volumes"]:
        source, mount, _ = volume.split(":")
        (tmp_path / Path(mount).name).symlink_to(COMPOSE / source)
    succeeds("promtool", "check", "config", tmp_path / "prometheus.yml")


def test_each_alert_fires_when_it_should_and_not_before() -> None:
    succeeds("promtool", "test", "rules", "deploy/alerts.test.yml", "deploy/relay-alerts.test.yml")


def test_every_query_of_the_dashboard_is_valid(tmp_path: Path) -> None:
    panels = json.loads((ROOT / "deploy/dashboard.json").read_text())["panels"]
    queries = [target["expr"] for panel in panels for target in panel["targets"]]
    rules = [
        {"record": f"query_{index}", "expr": query.replace("$__rate_interval", "1m")}
        for index, query in enumerate(queries)
    ]
    (tmp_path / "rules.yml").write_text(yaml.dump({"groups": [{"name": "all", "rules": rules}]}))
    succeeds("promtool", "check", "rules", tmp_path / "rules.yml")
