"""Schemathesis makes requests from each server's own description, valid and not.

Any status of 500 or more fails, and so does any reply that the description does not allow.
The requests are drawn from a fixed seed. To try others, set SCHEMA_SEED. Some also hold keys,
hashes or numbers from the devnet's replies, which differ from run to run.
"""

import json
import os
import subprocess
import sys
from pathlib import Path
from typing import Any

import pytest
import schemathesis

from conftest import Devnet
from fuzz_hooks import LONGEST_WAIT, PATIENCE

CHECKS = (
    "not_a_server_error,status_code_conformance,"
    "content_type_conformance,response_schema_conformance"
)


def fuzz(url: str, folder: Path, parameters: dict[str, object], examples: int) -> None:
    config = folder / "schemathesis.toml"
    hooks = json.dumps(str(Path(__file__).with_name("fuzz_hooks.py")))
    paths = "".join(f'"path.{k}" = {json.dumps(v)}\n' for k, v in parameters.items())
    config.write_text(f"hooks = {hooks}\n[parameters]\n{paths}")
    command = [sys.executable, "-m", "schemathesis.cli", "--config-file", str(config), "run"]
    # The stream never ends, so a fuzzer cannot read it. The anchor log's own tests do.
    options = ["--checks", CHECKS, "--max-examples", str(examples), "--exclude-path", "/v1/stream"]
    options += ["--seed", os.environ.get("SCHEMA_SEED", "1"), "--generation-database", "none"]
    subprocess.run([*command, f"{url}/openapi.json", *options], cwd=folder, check=True)


@pytest.fixture(params=["validator", "anchor log"])
def url(request: pytest.FixtureRequest, devnet: Devnet) -> str:
    if request.param == "anchor log" and devnet.has_gateways:
        pytest.skip("the anchor log has no gateway")
    return devnet.validators[0] if request.param == "validator" else devnet.anchor


def test_no_request_gets_a_server_error_or_an_undescribed_reply(
    url: str, devnet: Devnet, tmp_path: Path
) -> None:
    # A gateway passes most requests on, so a few of each show whether it does that right.
    fuzz(url, tmp_path, {}, examples=10 if devnet.has_gateways else 100)


def test_replies_about_a_real_submission_match_the_description(
    url: str, devnet: Devnet, tmp_path: Path
) -> None:
    entries = devnet.get(f"/v1/batches/{devnet.busy_epoch()}/entries")["entries"]
    fuzz(url, tmp_path, next(e["claim"] for e in entries if e["listing"] == "counted"), examples=5)


def test_a_wait_ends_with_its_batch_or_at_the_limit_and_gets_a_described_reply(
    devnet: Devnet,
) -> None:
    """The fuzzer seldom makes a request that is sound enough to wait, so here are some."""
    schema = schemathesis.openapi.from_url(f"{devnet.validators[0]}/openapi.json")
    claim = devnet.get(f"/v1/batches/{devnet.busy_epoch()}/entries")["entries"][0]["claim"]

    def seconds_until(epoch: int) -> float:
        body: Any = {"claims": [claim], "wait_for": epoch}
        case = schema["/v1/outcomes"]["POST"].Case(body=body, media_type="application/json")
        response = case.call_and_validate()
        assert response.status_code == 200
        return float(response.elapsed)

    assert seconds_until(0) < PATIENCE
    soon = devnet.get("/v1/status")["next"] + 1
    assert seconds_until(soon) < PATIENCE
    assert devnet.get("/v1/status")["next"] > soon
    assert LONGEST_WAIT <= seconds_until(2**64 - 1) < LONGEST_WAIT + PATIENCE
