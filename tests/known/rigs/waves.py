"""A mesh with a short lead, so that a few thousand votes overload it, and keys that sign bundles."""

import contextlib
import http.client
import json
import struct

from .drill import Mesh, need

RIGHT, WRONG = "60" * 32, "ba" * 32


class Narrow(Mesh):
    KEYS, LEAD = 1400, 16

    def run(self, args, *more, **options):
        limits = [f"--limit={it}_submissions={self.LEAD}" for it in ("lead", "parcel")]
        return super().run(args + limits * (args[0] == "layout"), *more, **options)

    def bundle(self, key: int, epoch: int, projects: range, digest: str) -> list[dict]:
        submitter, numbers = self.first + key, [self.first_project + it for it in projects]
        tag, signed = b"tidemark/v1/bundle", struct.pack("<IQI", submitter, epoch, len(numbers))
        signed += b"".join(struct.pack("<I", it) + bytes.fromhex(digest) for it in numbers)
        signature = self.keys[key].sign(bytes([len(tag)]) + tag + self.genesis + signed).hex()
        claim = {"epoch": epoch, "submitter": submitter, "hash": digest}
        return [{"claim": claim | {"project": it}, "signature": signature} for it in numbers]

    def send(self, i: int, votes: list[dict], wait_ms: int = 2400) -> list[str]:
        """Gives a word for what became of each."""
        body = json.dumps({"submissions": votes, "sole": True})
        with contextlib.closing(http.client.HTTPConnection("127.0.0.1", self.api(i), 16)) as call:
            call.request("POST", "/v1/submissions", body, {"Tidemark-Wait": wait_ms})
            reply = json.load(call.getresponse())
        outcomes = reply.get("outcomes") or [{"refused": reply}] * len(votes)
        return [it["refused"].get("code") if "refused" in it else "taken" for it in outcomes]

    def published(self, epoch: int) -> tuple[str | None, bool]:
        """The first project's hash, and whether the epoch was calm."""
        need(self.within(3, lambda: self.status("anchor").get("next", 0) > epoch), "no batch came")
        code, reply = self.get("anchor", f"/v1/batches/{epoch}/results/{self.first_project}")
        need(code == 200, f"the log gave no result: {reply}")
        numbers = reply["batch"]["header"]["schedule"]["handicaps_ms"]
        self.say(reply["result"], numbers[self.n :])
        return reply["result"]["hash"], len(numbers) == self.n
