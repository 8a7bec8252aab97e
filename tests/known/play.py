"""Plays the bugs' scripts. An open bug's must fail as bugs.toml states, and a fixed one's pass."""

import argparse
import os
import re
import subprocess
import sys
import time
import tomllib
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

HERE = Path(__file__).resolve().parent
INTERPRETERS = {".py": sys.executable, ".js": "node", ".sh": "bash"}
#: The statuses with which a script gives its verdict. With any other, it could not judge.
GONE, SHOWS = 0, 1
#: Each script has ports of its own, for machines on which it cannot have a network of its own.
FIRST_PORT, PORTS_EACH = 21000, 100
#: Meshes that all start at once starve each other.
SECONDS_APART = 1


@dataclass(frozen=True)
class Bug:
    """A row of bugs.toml, which explains the fields."""

    script: Path
    fixed: bool = False
    what: str = ""
    fails: str = ""
    seconds: int = 60
    root: bool = False
    syncs: bool = False
    by_name: str | None = None

    def __post_init__(self) -> None:
        if not (self.fixed or (self.what and self.fails)):
            sys.exit(f"FAILED {self.script.name}: an open bug's row needs `what` and `fails`")

    def surprise(self, status: int, last_line: str, control: bool) -> str | None:
        """What is wrong with this end of its script, if anything."""
        if status not in (GONE, SHOWS):
            return "the script could not judge"
        if control:
            return None if status == GONE else "it fails without its trigger"
        if self.fixed:
            return None if status == GONE else "the bug is back"
        if status == GONE:
            return "the bug did not show. If it is fixed, see tests/known/README.md"
        return None if re.search(self.fails, last_line) else "it failed in another way"


def read_table() -> list[Bug]:
    rows = tomllib.loads((HERE / "bugs.toml").read_text())
    if unpaired := rows.keys() ^ {script.name for script in HERE.glob("*-*")}:
        sys.exit(f"FAILED each script needs a row, and each row a script: {sorted(unpaired)}")
    return [Bug(HERE / name, **row) for name, row in rows.items()]


def play(bug: Bug, port: int, logs: Path, control: bool) -> bool:
    """Says how the script ended, and returns whether that was expected."""
    name, begun = bug.script.stem, time.monotonic()
    command = [str(HERE.parent / "alone"), *([] if bug.syncs else ["eatmydata"])]
    command += [INTERPRETERS[bug.script.suffix], str(bug.script), *["--control"] * control]
    log = logs / f"{name}.log"
    with log.open("w") as output:
        status = subprocess.call(
            command,
            env=os.environ | {"PORT": str(port)},
            stdin=subprocess.DEVNULL,
            stdout=output,
            stderr=output,
        )
    last_line = log.read_text(errors="replace").strip().rpartition("\n")[2]
    if surprise := bug.surprise(status, last_line, control):
        report = f"FAILED {name}: {surprise}: {last_line[:300]!a}. See {log}"
    else:
        verdict = "ok" if control or bug.fixed else "xfail"
        report = f"{verdict:6} {name} ({time.monotonic() - begun:.0f} s): {last_line[:200]!a}"
    print(f"{report}\n", end="", flush=True)
    return not surprise


def main() -> None:
    parser = argparse.ArgumentParser(prog="tests/known/run", description=__doc__)
    parser.add_argument("names", nargs="*", help="by default, all that are not marked by_name")
    parser.add_argument("--list", action="store_true", help="only say what the open bugs are")
    parser.add_argument("--control", action="store_true", help="leave the triggers out")
    parser.add_argument("--jobs", type=int, default=len(os.sched_getaffinity(0)))
    parser.add_argument("--logs", type=Path, required=True, help="the folder for their output")
    arguments = parser.parse_args()

    bugs = {bug.script.stem: bug for bug in read_table()}
    if unknown := arguments.names - bugs.keys():
        parser.error(f"no such bug: {', '.join(sorted(unknown))}")
    if arguments.list:
        for name in arguments.names or bugs:
            if not bugs[name].fixed:
                print(f"{name}: {bugs[name].what}")
        return

    names = arguments.names or [name for name, bug in bugs.items() if not bug.by_name]
    if skipped := [name for name in names if bugs[name].root and os.geteuid() != 0]:
        print(f"SKIPPED: only root can run {', '.join(skipped)}", flush=True)
    chosen = [bug for name, bug in bugs.items() if name in names and name not in skipped]
    arguments.logs.mkdir(parents=True, exist_ok=True)
    plays = []
    with ThreadPoolExecutor(arguments.jobs) as pool:
        try:
            for place, bug in enumerate(sorted(chosen, key=lambda bug: -bug.seconds)):
                port = FIRST_PORT + PORTS_EACH * place
                plays.append(pool.submit(play, bug, port, arguments.logs, arguments.control))
                time.sleep(SECONDS_APART)
            expected = sum(each.result() for each in plays)
        finally:
            pool.shutdown(cancel_futures=True)
    print(f"{expected} of {len(chosen)} ended as expected; {len(bugs) - len(chosen)} were not run")
    sys.exit(expected < len(chosen))


if __name__ == "__main__":
    main()
