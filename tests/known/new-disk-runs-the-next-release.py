"""Shows that a validator whose disk is replaced while the next package is installed runs that
release at once, long before the agreed epoch. It cannot reach its peers, so it stays
`recovering`, and the old release then refuses the new folder. With --control the old package is
still the installed one.
"""

from rigs.drill import CONTROL, Mesh, main


def play():
    m = Mesh(4, 1500, strip=True)
    m.env = {i: {"TIDEMARK_KEEP_PROGRAM": "true"} for i in range(4)}  # As the unit does.
    m.up()
    m.traffic()
    new = m.next_release()
    for i in range(4):
        m.run(["upgrade", "--at", 100000], i, new)
    if not CONTROL:
        m.programs[3] = new
    m.kill(3)
    m.wipe(3)
    m.start(3)
    m.say("the upgrade is set for epoch 100000, and validator 3's disk is replaced")
    votes = m.all_ready([3], 15)
    m.say(m.brief(3))
    early = m.is_new(3)
    if early:
        m.programs[3] = m.program
        m.kill(3)
        m.start(3)
        m.wait(1)
        m.say("with the old release installed again:", m.log(3).splitlines()[-1])
    return (
        early,
        f"15 epochs later it {'votes' if votes else 'does not vote'}, and {'runs' if early else 'does not run'} the next release",
    )


main(play)
