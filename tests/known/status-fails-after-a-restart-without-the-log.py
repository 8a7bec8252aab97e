"""Shows `tidemark status` exiting with 3 after a mere restart while the anchor log is down.

All four validators set `keep_epochs`, and no disk is lost. With --control nobody restarts.
"""

from rigs.drill import CONTROL, Mesh, main, need


def play() -> tuple[bool, str]:
    m = Mesh(4, 500)
    m.flags = {i: ["--keep-epochs", 20] for i in range(4)}
    m.up()
    m.until(45)
    m.kill("anchor")
    if not CONTROL:
        m.kill(3)
        m.start(3)
    m.wait(20)
    need(m.state(3) in ("ready", "voting"), "validator 3 does not vote")
    status = m.run(["status"], must=False)
    print(status.stdout)
    return status.returncode == 3, f"status exits with {status.returncode}"


main(play)
