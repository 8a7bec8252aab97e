"""Schemathesis makes requests from each server's own description, valid and not.

Any status of 500 or more fails, and so does any reply that the description does not allow.
"""

import json
import subprocess
import sys
from pathlib import Path

import pytest

from conftest import Devnet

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
    subprocess.run([*command, f"{url}/openapi.json", *options], cwd=folder, check=True)


@pytest.fixture(params=["validator", "anchor log"])
def url(request: pytest.FixtureRequest, devnet: Devnet) -> str:
    return devnet.validators[0] if request.param == "validator" else devnet.anchor


def test_no_request_gets_a_server_error_or_an_undescribed_reply(url: str, tmp_path: Path) -> None:
    fuzz(url, tmp_path, {}, examples=100)


def test_replies_about_a_real_submission_match_the_description(
    url: str, devnet: Devnet, tmp_path: Path
) -> None:
    entries = devnet.get(f"/v1/batches/{devnet.busy_epoch()}/entries")["entries"]
    fuzz(url, tmp_path, next(e["claim"] for e in entries if e["listing"] == "counted"), examples=5)
