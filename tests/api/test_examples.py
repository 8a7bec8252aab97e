"""The commands that the docs tell a newcomer to type, run as they are written."""

import json
import os
import re
import subprocess
from pathlib import Path

from conftest import Devnet

ROOT = Path(__file__).resolve().parents[2]


def run_examples(page: str, heading: str, devnet: Devnet) -> list[str]:
    """Runs each block of shell commands in one section of a page, and gives what each printed."""
    section = (ROOT / page).read_text().split(f"\n## {heading}\n")[1].split("\n## ")[0]
    program = Path(os.environ["TIDEMARK"])
    environment = {"API": devnet.validators[0], "PATH": f"{program.parent}:{os.environ['PATH']}"}
    (devnet.folder.parent / "receipt.json").unlink(missing_ok=True)
    return [
        subprocess.check_output(
            ["sh", "-ec", block], cwd=devnet.folder.parent, env=environment, text=True, timeout=60
        )
        for block in re.findall(r"```sh\n(.*?)```", section, re.DOTALL)
    ]


def test_the_api_pages_curl_commands_read_submit_and_stream(devnet: Devnet) -> None:
    result, verdict, history = run_examples("docs/api.md", "Try it with curl", devnet)
    assert json.loads(result)["result"]["project"] == 0
    assert verdict.startswith("Kept")
    lines = [json.loads(line) for line in history.split()]
    assert [line["batch"]["header"]["epoch"] for line in lines] == [0, 1]


def test_the_walk_throughs_commands_submit_verify_and_read(devnet: Devnet) -> None:
    (devnet.folder.parent / "README.md").write_text("any content")
    (printed,) = run_examples("docs/walkthrough.md", "See it for yourself", devnet)
    assert re.search(r"^Saved.*^Kept.*^Epoch \d+, project 7", printed, re.DOTALL | re.MULTILINE)
