"""Shows an epoch publishing one dissenter's hash, while the other 20 keys find every gateway down.

The keys know only the gateways, and the network publishes the validators' own URLs. All these servers
lose power, and only the validators return. The dissenter votes at a validator's own port.
With --control only the gateways stop, and the result must be withheld.
"""

import os
import struct
import subprocess

from rigs.drill import CONTROL, Mesh, main, need

ALL, HONEST, DISSENTER = range(4), range(20), 20
GATEWAYS = [f"gateway-{i}" for i in ALL]
RIGHT, WRONG = "60" * 32, "ba" * 32


class WithGateways(Mesh):
    def api(self, s: int | str) -> int:
        return self.port + 50 + GATEWAYS.index(s) if s in GATEWAYS else super().api(s)

    def start_gateways(self) -> None:
        for i, name in enumerate(GATEWAYS):
            command = [self.program, "gateway", "--validator", f"http://127.0.0.1:{self.api(i)}"]
            command += ["--listen", f"127.0.0.1:{self.api(name)}", "--threads", "1"]
            with open(os.path.join(self.root, f"{name}.log"), "a") as log:
                self.procs[name] = subprocess.Popen(
                    command, cwd=self.file(), env=self._env(), stdout=log, stderr=log
                )
        need(self.all_ready(GATEWAYS, 3), "the gateways did not start")

    def send(self, server: int | str, key: int, epoch: int, digest: str) -> bool:
        """Whether this vote for the first project gets a receipt."""
        project, submitter, tag = self.first_project, self.first + key, b"tidemark/v1/submission"
        signed = bytes([len(tag)]) + tag + self.genesis
        signed += struct.pack("<IQI", project, epoch, submitter) + bytes.fromhex(digest)
        claim = {"project": project, "epoch": epoch, "submitter": submitter, "hash": digest}
        vote = {"claim": claim, "signature": self.keys[key].sign(signed).hex()}
        return self.get(server, "/v1/submission?sole=true", vote)[0] == 200

    def published(self, epoch: int) -> str | None:
        need(self.within(6, lambda: self.status("anchor").get("next", 0) > epoch), "no batch came")
        code, reply = self.get("anchor", f"/v1/batches/{epoch}/results/{self.first_project}")
        need(code == 200, f"the log gave no result: {reply}")
        return (reply["result"] or {}).get("hash")


def play() -> tuple[object, str]:
    m = WithGateways(4, 8000)
    m.up()
    m.start_gateways()
    m.until((epoch := int(m.now()) + 1) + 0.05)
    need(all(m.send(GATEWAYS[k % 4], k, epoch, RIGHT) for k in HONEST), "a gateway refused a vote")
    need(m.published(epoch) == RIGHT, "the votes through the gateways did not count")

    restarted = [] if CONTROL else ALL
    m.kill(*restarted, *GATEWAYS)
    m.start(*restarted)
    need(m.all_ready(ALL, 3), "the validators did not return")
    m.until((epoch := int(m.now() + 0.1) + 1) + 0.1)
    need(not any(m.send(g, k, epoch, RIGHT) for k in HONEST for g in GATEWAYS), "a gateway runs")
    need(m.send(0, DISSENTER, epoch, WRONG), "the dissenter got no receipt")
    if m.published(epoch) == WRONG:
        return True, "the dissenter's hash was published, against 20 keys that found no gateway"
    return False, "the result was withheld"


main(play)
