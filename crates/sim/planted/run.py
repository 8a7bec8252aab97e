#!/usr/bin/env python3
"""Plants each bug of bugs.toml in a scratch copy of the repository, and runs the tests on it.

Prints a row of a table for each. Exits non-zero if any bug goes unnoticed or no longer applies.
"""

import argparse
import filecmp
import re
import shutil
import subprocess
import sys
import tomllib
from pathlib import Path
from typing import Any

HERE = Path(__file__).resolve().parent
ROOT = HERE.parents[2]

SIMULATOR = ["-p", "tidemark-sim", "--test", "sim"]
PROTOCOL = ["-p", "tidemark-protocol"]
# The simulator's seeds come first, to see how much they catch alone.
SUITES = [
    [*SIMULATOR, "thousands_of_seeds"],
    [*SIMULATOR, "scenarios"],
    [*SIMULATOR, "attacks"],
    PROTOCOL,
]


def copy_sources(scratch: Path) -> None:
    """Leaves unchanged files alone, so that cargo rebuilds only what it must."""
    listing = subprocess.check_output(["git", "ls-files", "-z"], cwd=ROOT, text=True)
    for name in filter(None, listing.split("\0")):
        source, copy = ROOT / name, scratch / name
        if source.is_file() and not (copy.exists() and filecmp.cmp(source, copy, shallow=False)):
            copy.parent.mkdir(parents=True, exist_ok=True)
            shutil.copyfile(source, copy)


def planted(bug: dict[str, Any]) -> dict[str, str]:
    """The bug's files with the bug in them, however they are formatted."""
    texts: dict[str, str] = {}
    for edit in [bug, *bug.get("also", [])]:
        file = edit["file"]
        pattern = r"\s*".join(map(re.escape, re.findall(r"\w+|\S", edit["right"])))
        text = texts.get(file) or (ROOT / file).read_text()
        texts[file], count = re.subn(pattern, edit["wrong"].replace("\\", r"\\"), text)
        if count != 1:
            sys.exit(f"{bug['name']}: `{edit['right']}` is in {file} {count} times, not once")
    return texts


def catcher(scratch: Path, bug: dict[str, Any]) -> str | None:
    """What failed first, or None."""
    aimed = [[*suite, bug["test"]] for suite in (SIMULATOR, PROTOCOL)] if "test" in bug else []
    for suite in aimed + SUITES:
        run = subprocess.run(["cargo", "test", *suite], cwd=scratch, capture_output=True, text=True)
        if seed := re.search(r"FAILED --trace (\d+) --validators (\d+) +([\w()]+):", run.stdout):
            if suite is SUITES[0]:
                return "seed {} (n = {}): `{}`".format(*seed.groups())
        if test := re.search(r"^test (?:\w+::)*(\w+) \.\.\. FAILED", run.stdout, re.MULTILINE):
            pace = re.search(r"^lag .* refused", run.stdout, re.MULTILINE)
            return f"`{test[1]}`" + (f": {pace[0]}" if pace and suite in aimed else "")
        if run.returncode != 0:
            sys.exit(f"the tests did not run:\n{run.stderr}")
    return None


def write_all(folder: Path, texts: dict[str, str]) -> None:
    for file, text in texts.items():
        (folder / file).write_text(text)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("names", nargs="*", help="plant only the bugs whose names contain these")
    parser.add_argument("--scratch", type=Path, default=ROOT / "target/planted")
    parser.add_argument(
        "--check", action="store_true", help="only see that every bug still applies"
    )
    args = parser.parse_args()

    bugs = tomllib.loads((HERE / "bugs.toml").read_text())["bug"]
    bugs = [bug for bug in bugs if any(name in bug["name"] for name in args.names or [""])]
    texts = [planted(bug) for bug in bugs]
    if args.check:
        return
    copy_sources(args.scratch)
    print("| planted bug | caught by |\n|---|---|")
    missed = 0
    for bug, files in zip(bugs, texts, strict=True):
        sound = {file: (args.scratch / file).read_text() for file in files}
        write_all(args.scratch, files)
        caught = catcher(args.scratch, bug)
        write_all(args.scratch, sound)
        missed += caught is None
        print(f"| {bug['name']} | {caught or '**nothing**'} |", flush=True)
    sys.exit(f"{missed} went unnoticed" if missed else None)


if __name__ == "__main__":
    main()
