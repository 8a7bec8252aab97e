"""Shows that a file of orders may bring a key in and replace it, and that this key can then be
registered as a second submitter. With --control the two `replace` orders are in two files.
"""

from rigs.founders import CONTROL, main


def play(rig):
    rig.found(["ash", "birch", "cedar", "elm"])

    def apply(text, how=rig.attempt):
        open(rig.path("desk", "orders.txt"), "w").write(text + "\n")
        return how("desk", "registry", "apply", "orders.txt", "--key", "registrar.key")

    first, leaked, last = (rig.keygen("desk", f"{it}.key") for it in range(3))
    apply(f"project eth open\nadd {first}", rig.run)
    orders = [f"replace {first} {leaked}", f"replace {leaked} {last}"]
    if CONTROL:
        for order in orders:
            apply(order, rig.run)
    else:
        code, text = apply("\n".join(orders))
        print(f"the file exits with {code}: {text}")
        if code == 1 and "line" in text:
            return False, "the file is refused"
    code, text = apply(f"add {leaked}")
    return code == 0, f"`add` of the replaced key exits with {code}: {text}"


main(play)
