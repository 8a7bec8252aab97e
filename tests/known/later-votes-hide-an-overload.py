"""Shows a calm epoch publishing minorities' hashes, at the rated load and with no fault.

Round trips take 300 ms. 2,500 keys each vote on 3 projects early in the epoch, and on 45 more from
3.6 to 3.1 s before its cutoff, which is within their allowance. Our own clients sign each vote alone.
A key's votes after its first five are set aside, and get only half a tail in each round trip. Those
that this keeps out are no sign of strain, so the epoch is calm and every partial majority stands.
With --control the same votes come from so many keys that none has over five, and no hash may be wrong.
"""

import json
import random
import subprocess
import tempfile
from pathlib import Path

from rigs.drill import CONTROL, TIDEMARK, main, need

VALIDATORS, KEYS, EARLY, LATER, PROJECTS = 4, 2500, 3, 45, 5000


def write_trace(folder: Path) -> None:
    """Each project has about 24 votes, of which two in five dissent."""
    lots, rows = random.Random(1), []
    keys_for_one = 16 if CONTROL else 1
    for key in range(KEYS):
        early, later = lots.randrange(1500, 4500), lots.randrange(8400, 8900)
        for place, project in enumerate(lots.sample(range(PROJECTS), EARLY + LATER)):
            at, variant = early if place < EARLY else later, int(lots.random() < 0.4)
            submitter = key + KEYS * (place // EARLY % keys_for_one)
            rows.append((at, submitter, project, 0, variant, key % VALIDATORS, 0))
    sizes = {"validators": VALIDATORS, "submitters": KEYS * keys_for_one, "projects": PROJECTS}
    workload = {"name": "many-projects", "epochs": 1, "epoch_ms": 12000, **sizes}
    lines = ["at_ms,submitter,project,epoch,variant,validator,forged"]
    lines += [",".join(map(str, it)) for it in sorted(rows)]
    (folder / "workload.json").write_text(json.dumps(workload))
    (folder / "trace.csv").write_text("\n".join(lines) + "\n")


def play() -> tuple[object, str]:
    with tempfile.TemporaryDirectory() as name:
        write_trace(Path(name))
        command = [TIDEMARK, "bench", "--trace", name, "--scratch", name, "--out", f"{name}/out"]
        command += ["--stretch-ms", "150", "--singles", "--fleets", "1", "--json"]
        done = subprocess.run(command, capture_output=True, text=True, timeout=200)
        need(done.stdout, f"the benchmark gave no report: {done.stderr[-400:]}")
    report = json.loads(done.stdout)
    print({it: report[it] for it in ("lateness_ms", "refused_by_validators", "results_withheld")})
    wrong = report["results_wrong"] - report["results_wrong_in_ties"]
    counted = f"{report['on_time_share']:.0%} of {report['sent']} timely votes counted"
    return wrong, f"{counted}, and {wrong} projects got a minority's hash"


main(play)
