"""Shows rescued validators saying `voting` while one disk has the only old headers, which are then lost.

All four prune. Three lose their disks, and all hold a rescue. The log's disk fails before they have fetched the
old headers, and the good validator's URL is out of reach. Once all say `voting` or `ready`, that one's disk goes.
If they do not, its URL is mended first. With --control it works from the start.
"""

from rigs.drill import CONTROL, PORT, Mesh, main, need

ALL, LOST, OLD = [0, 1, 2, 3], [1, 2, 3], range(20)


def play() -> tuple[bool, str]:
    m = Mesh(4, 500)
    m.flags = {i: ["--keep-epochs", 20] for i in ALL}
    m.up()
    m.traffic()
    m.until(50)
    m.kill(*ALL)
    m.wipe(*LOST)
    m.rescue(ALL)
    for i in ALL:
        m.start(i)
        heard = m.within(40, lambda: "fetched what the rescue's signers kept" in m.log(i))
        need(heard, f"validator {i} did not hear of the rescue")
        m.kill(i)
    m.kill("anchor")
    m.wipe("anchor")
    if not CONTROL:
        m.flags[0] += ["--api-listen", f"127.0.0.1:{PORT + 29}"]
    m.start(*ALL)

    def have_recovered() -> bool:
        return all(m.state(i) in ("voting", "ready") for i in LOST)

    said_so = m.within(90, have_recovered)
    m.wait(10)
    m.say([(m.state(i), m.get(i, "/readyz")[0], m.get(i, "/v1/outlines/5")[0]) for i in LOST])
    if not said_so:
        need(all(m.status(i)["history"].get("scarce") for i in LOST), "the mesh did not resume")
        m.kill(0)
        m.flags[0] = m.flags[1]
        m.start(0)
        need(m.within(90, have_recovered), "they stay recovering although the URL works")
    m.kill(0)
    m.wipe(0)
    m.flags[0] = m.flags[1]
    m.start(0, "anchor")
    m.all_ready(["anchor"], 30)
    left = sum(m.get("anchor", f"/v1/batches/{e}")[0] == 200 for e in OLD)
    state = m.state("anchor")
    return left < len(OLD), f"the log is {state}, with {left} of the first {len(OLD)} batches"


main(play)
