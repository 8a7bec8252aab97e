"""Four validators whose published URLs are reverse proxies that end TLS under a private root."""

import http.client
import json
import ssl
import subprocess
from pathlib import Path

from . import certificates
from .drill import need
from .gateways import ALL, GATEWAYS, WithGateways

PROXY = Path(__file__).with_name("proxy.js")


class BehindProxies(WithGateways):
    def up_behind_proxies(self, ports: list[int], when_down: int, is_trusted: bool) -> None:
        """Each proxy leads to one of these ports. `is_trusted` gives the validators the root too."""
        read = certificates.make(Path(self.file("tls")))
        Path(self.file("chain.pem")).write_bytes(read("new.pem") + read("middle.pem"))
        self.tls = ssl.create_default_context(cafile=self.file("tls/root.pem"))
        fronts = [self.api(it) + 20 for it in GATEWAYS]
        for i, front, port in zip(ALL, fronts, ports, strict=True):
            command = ["node", PROXY, *map(str, [front, port, when_down])]
            self.procs[f"proxy-{i}"] = subprocess.Popen(command, cwd=self.file())
            self.env[i] = {"SSL_CERT_FILE": self.file("tls/root.pem")} if is_trusted else {}
        directory = json.load(open(self.file("mesh.json")))
        directory["validators"] = [f"https://127.0.0.1:{it}" for it in fronts]
        json.dump(directory, open(self.file("mesh.json"), "w"))
        self.up()
        is_up = lambda it: certificates.served(it, self.file("tls/root.pem")) == "new"  # noqa: E731
        need(self.within(2, lambda: all(map(is_up, fronts))), "the proxies did not start")

    def post(self, gateway: str, vote: str) -> bool:
        port = self.api(gateway) + 20
        call = http.client.HTTPSConnection("127.0.0.1", port, timeout=3, context=self.tls)
        try:
            call.request("POST", "/v1/submission?sole=true", vote)
            return call.getresponse().status == 200
        except (OSError, http.client.HTTPException):
            return False
        finally:
            call.close()
