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

HERE = Path(__file__).resolve().parent
ROOT = HERE.parents[2]

# The simulator's seeds come first, to see how much they catch alone.
SUITES = [
    ["-p", "tidemark-sim", "--test", "sim", "thousands_of_seeds"],
    ["-p", "tidemark-sim", "--test", "sim", "scenarios"],
    ["-p", "tidemark-protocol"],
]


def copy_sources(scratch):
    """Leaves unchanged files alone, so that cargo rebuilds only what it must."""
    listing = subprocess.check_output(["git", "ls-files", "-z"], cwd=ROOT, text=True)
    for name in filter(None, listing.split("\0")):
        source, copy = ROOT / name, scratch / name
        if source.is_file() and not (copy.exists() and filecmp.cmp(source, copy, shallow=False)):
            copy.parent.mkdir(parents=True, exist_ok=True)
            shutil.copyfile(source, copy)


def planted(bug):
    """The bug's file with the bug in it. White space is ignored, so formatting does not matter."""
    pattern = r"\s*".join(map(re.escape, bug["right"].split()))
    text, count = re.subn(pattern, lambda _: bug["wrong"], (ROOT / bug["file"]).read_text())
    if count != 1:
        sys.exit(f"{bug['name']}: `right` is in {bug['file']} {count} times, not once")
    return text


def catcher(scratch):
    """What failed first, or None."""
    for suite in SUITES:
        run = subprocess.run(["cargo", "test", *suite], cwd=scratch, capture_output=True, text=True)
        if seed := re.search(r"FAILED --trace (\d+) --validators (\d+) +([\w()]+):", run.stdout):
            if suite is SUITES[0]:
                return "seed {} (n = {}): `{}`".format(*seed.groups())
        if test := re.search(r"^test (?:\w+::)*(\w+) \.\.\. FAILED", run.stdout, re.MULTILINE):
            return f"`{test[1]}`"
        if run.returncode != 0:
            sys.exit(f"the tests did not run:\n{run.stderr}")
    return None


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("names", nargs="*", help="plant only the bugs whose names contain these")
    parser.add_argument("--scratch", type=Path, default=ROOT / "target/planted")
    parser.add_argument("--check", action="store_true", help="only see that every bug still applies")
    args = parser.parse_args()

    bugs = tomllib.loads((HERE / "bugs.toml").read_text())["bug"]
    bugs = [bug for bug in bugs if any(name in bug["name"] for name in args.names or [""])]
    texts = [planted(bug) for bug in bugs]
    if args.check:
        return
    copy_sources(args.scratch)
    print("| planted bug | caught by |\n|---|---|")
    missed = 0
    for bug, text in zip(bugs, texts):
        file = args.scratch / bug["file"]
        sound = file.read_text()
        file.write_text(text)
        caught = catcher(args.scratch)
        file.write_text(sound)
        missed += caught is None
        print(f"| {bug['name']} | {caught or '**nothing**'} |", flush=True)
    sys.exit(f"{missed} went unnoticed" if missed else None)


if __name__ == "__main__":
    main()
