#!/usr/bin/env python3
"""Measures how long a reader waits, once it has a batch, for proof that the batch is settled.

It follows every server of a running network, such as a devnet, and asks each for the settlement of
each batch as that arrives. It verifies nothing, and has no limit to pass.
"""

import argparse
import json
import statistics
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from urllib.request import urlopen


def waits_ms(url: str, epochs: int) -> list[float]:
    """The wait after each of the next few batches of a server. One that is down gives none."""
    waits = []
    try:
        with urlopen(f"{url}/v1/batches/latest?results=false", timeout=10) as reply:
            first = json.load(reply)["epoch"] + 1
        route = f"{url}/v1/stream?from={first}&to={first + epochs - 1}&project=0"
        with urlopen(route, timeout=30) as stream:
            for line in filter(bytes.strip, stream):
                start, epoch = time.monotonic(), json.loads(line)["batch"]["header"]["epoch"]
                urlopen(f"{url}/v1/batches/{epoch}/settlement?wait_ms=30000", timeout=40).close()
                waits.append(1000 * (time.monotonic() - start))
    except OSError as error:
        print(f"{url}: {error}")
    return waits


def summary(waits: list[float]) -> str:
    if len(waits) < 2:
        return "too few batches"
    median, tail = statistics.median(waits), statistics.quantiles(waits, n=10)[-1]
    return f"median {median:.0f} ms, p90 {tail:.0f}, worst {max(waits):.0f}, of {len(waits)} waits"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("mesh", type=Path, help="the network's mesh.json")
    parser.add_argument("--epochs", type=int, default=10)
    arguments = parser.parse_args()
    mesh = json.loads(arguments.mesh.read_text())
    validators = mesh["validators"]
    urls = [mesh["anchor"], *(validators.values() if isinstance(validators, dict) else validators)]
    with ThreadPoolExecutor(len(urls)) as pool:
        at_log, *at_validators = pool.map(lambda url: waits_ms(url, arguments.epochs), urls)
    print("at validators:", summary([wait for waits in at_validators for wait in waits]))
    print("at the anchor log:", summary(at_log))


if __name__ == "__main__":
    main()
