"""Shows an old file of orders taking a later key away, although each of its two lines alone is refused.

The file says `revoke 0` and `replace FIRST STALE`, and is applied after another key has replaced the
first. With --control it lacks the `revoke`.
"""

from rigs.fleets import CONTROL, Mesh, judge, until


def main() -> tuple[object, str]:
    with Mesh(epoch_s=1) as mesh:
        first = mesh.public[0]
        later, stale = (mesh.run("keygen", it).stdout.strip() for it in ("later.key", "stale.key"))
        until(mesh.time(mesh.order(f"replace {first} {later}") + 1))
        orders = ("" if CONTROL else "revoke 0\n") + f"replace {first} {stale}\n"
        (mesh.dir / "old.txt").write_text(orders)
        done = mesh.run("registry", "apply", "old.txt", "--key", "registrar.key", check=False)
        print(done.stdout, done.stderr)
        mesh.entries(mesh.now() + 4)
        is_lost = mesh.get("submitters/0")["key"][-64:] != later[-64:]
        return is_lost, f"the later key was {'taken away' if is_lost else 'kept'}"


judge(main)
