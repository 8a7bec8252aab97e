"""Four validators, each behind a gateway that speaks TLS, and whose URL the network publishes."""

import http.client
import json
import os
import ssl
import struct
import subprocess
from pathlib import Path

from . import certificates
from .drill import Mesh, need

ALL = range(4)
GATEWAYS = [f"gateway-{i}" for i in ALL]
RIGHT, WRONG = "60" * 32, "ba" * 32


class WithGateways(Mesh):
    KEYS = 48

    def api(self, s: int | str) -> int:
        return self.port + 50 + GATEWAYS.index(s) if s in GATEWAYS else super().api(s)

    def up_with_gateways(self) -> None:
        directory = json.load(open(self.file("mesh.json")))
        directory["validators"] = [f"https://127.0.0.1:{self.api(it) + 10}" for it in GATEWAYS]
        json.dump(directory, open(self.file("mesh.json"), "w"))
        read = certificates.make(Path(self.file("tls")))
        Path(self.file("chain.pem")).write_bytes(read("new.pem") + read("middle.pem"))
        self.tls = ssl.create_default_context(cafile=self.file("tls/root.pem"))
        self.up()
        self.start_gateways()

    def start_gateways(self) -> None:
        for i, name in enumerate(GATEWAYS):
            command = [self.program, "gateway", "--validator", f"http://127.0.0.1:{self.api(i)}"]
            command += ["--listen", f"127.0.0.1:{self.api(name)}", "--threads", "1"]
            command += ["--tls-listen", f"127.0.0.1:{self.api(name) + 10}"]
            command += ["--tls-certificate", "chain.pem", "--tls-key", "tls/new.key"]
            with open(os.path.join(self.root, f"{name}.log"), "a") as log:
                self.procs[name] = subprocess.Popen(
                    command, cwd=self.file(), env=self._env(), stdout=log, stderr=log
                )
        need(self.all_ready(GATEWAYS, 2), "the gateways did not start")

    def send(self, key: int, epoch: int, digest: str) -> bool:
        """Whether this vote for the first project gets a receipt from any gateway."""
        project, submitter, tag = self.first_project, self.first + key, b"tidemark/v1/submission"
        signed = bytes([len(tag)]) + tag + self.genesis
        signed += struct.pack("<IQI", project, epoch, submitter) + bytes.fromhex(digest)
        claim = {"project": project, "epoch": epoch, "submitter": submitter, "hash": digest}
        vote = {"claim": claim, "signature": self.keys[key].sign(signed).hex()}
        return any(self.post(it, json.dumps(vote)) for it in GATEWAYS)

    def post(self, gateway: str, vote: str) -> bool:
        port = self.api(gateway) + 10
        call = http.client.HTTPSConnection("127.0.0.1", port, timeout=1, context=self.tls)
        try:
            call.request("POST", "/v1/submission?sole=true", vote)
            return call.getresponse().status == 200
        except (OSError, http.client.HTTPException):
            return False
        finally:
            call.close()

    def published(self, epoch: int) -> tuple[str | None, bool]:
        """The first project's hash, and whether the epoch was calm."""
        need(self.within(3, lambda: self.status("anchor").get("next", 0) > epoch), "no batch came")
        code, reply = self.get("anchor", f"/v1/batches/{epoch}/results/{self.first_project}")
        need(code == 200, f"the log gave no result: {reply}")
        self.say(reply["result"])
        numbers = reply["batch"]["header"]["schedule"]["handicaps_ms"]
        return reply["result"]["hash"], len(numbers) == self.n
