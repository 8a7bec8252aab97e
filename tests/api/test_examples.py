"""The commands that the docs tell a newcomer to type, run as they are written."""

import json
import os
import re
import subprocess
from pathlib import Path

import requests

from conftest import Devnet, wait_for

ROOT = Path(__file__).resolve().parents[2]


def run_examples(page: str, heading: str, devnet: Devnet) -> list[str]:
    """Runs each block of shell commands in one section of a page, and gives what each printed."""
    section = (ROOT / page).read_text().split(f"\n## {heading}\n")[1].split("\n## ")[0]
    (devnet.folder.parent / "receipt.json").unlink(missing_ok=True)
    return run_blocks(section, devnet.folder.parent, devnet)


def run_blocks(section: str, folder: Path, devnet: Devnet) -> list[str]:
    program = Path(os.environ["TIDEMARK"])
    environment = {"API": devnet.validators[0], "PATH": f"{program.parent}:{os.environ['PATH']}"}
    return [
        subprocess.check_output(
            ["sh", "-ec", block], cwd=folder, env=environment, text=True, timeout=60
        )
        for block in re.findall(r"```sh\n(.*?)```", section, re.DOTALL)
    ]


def test_the_api_pages_curl_commands_submit(devnet: Devnet) -> None:
    (verdict,) = run_examples("docs/api.md", "Try it with curl", devnet)
    assert verdict.startswith("Kept")


def test_the_readers_guides_commands_list_search_verify_and_stream(devnet: Devnet) -> None:
    urls = [f"{it}/v1/projects/0/agreed?backers=3" for it in (devnet.anchor, devnet.validators[0])]
    wait_for(lambda: all(requests.get(url, timeout=30).ok for url in urls))
    guide = (ROOT / "docs/readers.md").read_text()
    projects, agreed, first, raw = run_blocks(guide, devnet.folder, devnet)
    assert re.match(r"Epoch \d+, project 0: \w{64}, backed by .*\nValid", agreed)
    assert first.startswith("Epoch 0, project 0")
    listed, last, latest, *history = map(json.loads, raw.split())
    voters = listed["projects"][0]["voters"]
    assert re.match(rf"Project 0 \(project-0\) is \w+: {voters} may vote", projects)
    assert last["result"]["hash"] and 3 <= last["result"]["backers"] <= voters
    assert latest["result"]["project"] == 0
    assert [line["batch"]["header"]["epoch"] for line in history] == [0, 1]


def test_the_walk_throughs_commands_submit_verify_and_read(devnet: Devnet) -> None:
    (devnet.folder.parent / "README.md").write_text("any content")
    (printed,) = run_examples("docs/walkthrough.md", "See it for yourself", devnet)
    assert re.search(r"^Saved.*^Kept.*^Epoch \d+, project 7", printed, re.DOTALL | re.MULTILINE)
