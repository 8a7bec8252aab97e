"""Shows that `ceremony join` silently keeps another network's mesh.json, and has the validator
publish it.

One founder's folder still holds the mesh.json of a rehearsal. `join` would refuse that
rehearsal's genesis or share. But it succeeds, and names that file as the `directory`. A
refusal, a warning or a new file passes. --control leaves no old file.
"""

import json
import re
import shutil
import time

from rigs.small_mesh import CONTROL, PORT, TIDEMARK, CannotJudge, Mesh, get, judge, until


def main():
    with Mesh() as rehearsal:
        top, names, anchor = (
            rehearsal.top,
            ["ash", "birch", "cedar", "elm"],
            f"http://127.0.0.1:{PORT + 10}",
        )
        for i, name in enumerate(names):
            (top / name).mkdir()
            rehearsal.run("keygen", "validator.key", cwd=top / name, check=True)
            where = (
                "--peer",
                f"127.0.0.1:{PORT + 11 + i}",
                "--api",
                f"http://127.0.0.1:{PORT + 15 + i}",
            )
            rehearsal.run("ceremony", "enrol", "--name", name, *where, cwd=top / name, check=True)
        if not CONTROL:
            shutil.copy(rehearsal.dir / "mesh.json", top / "ash")
        registrar = rehearsal.run("keygen", "--show", "registrar.key", check=True).stdout.strip()
        terms = (
            "--registrar",
            registrar,
            "--anchor",
            anchor,
            "--start",
            time.strftime("%FT%TZ", time.gmtime()),
        )
        enrolments = [top / it / f"{it}.enrolment" for it in names]
        proposed = rehearsal.run(
            "ceremony", "propose", *enrolments, *terms, "--dir", "founding", check=True
        )
        proposal, mailbox = (
            re.search(r"Proposal (\w+)", proposed.stdout)[1],
            f"127.0.0.1:{PORT + 19}",
        )
        rehearsal.spawn(
            "mailbox", [TIDEMARK, "ceremony", "mailbox", "founding", "--listen", mailbox]
        )
        until(lambda: get(f"http://{mailbox}/v1/ceremony"), 20, "the mailbox")
        join = [TIDEMARK, "ceremony", "join", f"http://{mailbox}", "--proposal", proposal]
        joins = [rehearsal.spawn(it, join, cwd=top / it) for it in names]
        code, said = joins[0].wait(90), rehearsal.log("ash")
        if "mesh.json" in said:
            return False, f"join spoke of mesh.json, and exited with {code}"
        if code:
            raise CannotJudge(said[-300:])
        found = json.loads((top / "ash/mesh.json").read_text())["anchor"]
        print(
            said.splitlines()[-1],
            re.findall("directory.*", (top / "ash/validator.toml").read_text()),
        )
        return (
            found != anchor,
            f"join succeeded; mesh.json has the log at {found}, and the proposal at {anchor}",
        )


judge(main)
