"""Shows that no rule in deploy/alerts.yml notices that the anchor log's disk is 95% full.

A real Prometheus scrapes the validators and the log as the guide says. One validator's disk is
as full, to show that the rule works there. An alert counts once it is pending. --control fills
only the validator's disk.
"""

import json
import os
import subprocess
import sys
import time

if not os.environ.get("OWN_MOUNTS"):
    os.environ["OWN_MOUNTS"] = "1"
    os.execvp(
        "unshare", ["unshare", "-m" if os.getuid() == 0 else "-rm", sys.executable, *sys.argv]
    )

from rigs.small_mesh import CONTROL, PORT, Mesh, get, judge, until


def main():
    with Mesh() as mesh:
        log, validator, web = (f"127.0.0.1:{PORT + it}" for it in (0, 2, 10))
        disks = {validator: mesh.dir / "validator-0/data", log: mesh.dir / "anchor/data"}
        for disk in disks.values():
            disk.mkdir()
            subprocess.run(["mount", "-t", "tmpfs", "-o", "size=100m", "none", disk], check=True)
        try:
            mesh.start()
            full = [validator] if CONTROL else [validator, log]
            for server in full:
                (disks[server] / "other").write_bytes(bytes(95 << 20))
            targets = [log] + [mesh.api(i).removeprefix("http://") for i in range(4)]
            settings = {
                "global": {"scrape_interval": "2s", "evaluation_interval": "2s"},
                "rule_files": [os.path.abspath(os.environ["PROJECT"]) + "/deploy/alerts.yml"],
                "scrape_configs": [
                    {"job_name": "tidemark", "static_configs": [{"targets": targets}]}
                ],
            }
            (mesh.dir / "prometheus.yml").write_text(json.dumps(settings))
            mesh.spawn(
                "prometheus",
                [
                    os.environ.get("PROMETHEUS", "prometheus"),
                    "--config.file=prometheus.yml",
                    "--storage.tsdb.path=samples",
                    f"--web.listen-address={web}",
                ],
            )

            def alerts(server):
                raised = json.loads(get(f"http://{web}/api/v1/alerts"))["data"]["alerts"]
                names = [
                    it["labels"]["alertname"]
                    for it in raised
                    if it["labels"].get("instance") == server
                ]
                return [it for it in names if it != "TidemarkDown"]

            until(lambda: "TidemarkDiskFilling" in alerts(validator), 90, "the validator's alert")
            time.sleep(20)
            print(f"the validator: {alerts(validator)}\nthe anchor log: {alerts(log)}")
            noticed = sum(bool(alerts(it)) for it in full)
            return noticed < len(
                full
            ), f"{noticed} of {len(full)} disks that are 95% full raised an alert"
        finally:
            subprocess.run(["umount", "--lazy", *disks.values()])


judge(main)
