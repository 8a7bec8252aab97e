"""Holds the checker's own reading of docs/formats.md to docs/vectors.json, before it judges anyone."""

import json
from collections.abc import Callable
from pathlib import Path

import ed25519
from encoding import Json, encode, require
from facts import UNSOUND
from proofs import Claim, Genesis, commitment, result_in

VECTORS = Path(__file__).parents[2] / "docs" / "vectors.json"


def check() -> None:
    vectors = json.loads(VECTORS.read_text())
    genesis = Genesis(vectors["genesis"][0]["value"])
    headers = [case["value"] for case in vectors["batch_headers"]]

    def expect(section: str, field: str, work: Callable[[Json], Json]) -> None:
        for case in vectors[section]:
            try:
                outcome = work(case)
            except UNSOUND:
                outcome = False if field == "valid" else None
            require(outcome == case[field], f"vectors, {section}: {case.get('why')}")

    def signature(case: Json) -> bool:
        return ed25519.verify(*(bytes.fromhex(case[f]) for f in ("key", "message", "signature")))

    def message(case: Json) -> str:
        return genesis.message("submission", encode("Claim", case["claim"])).hex()

    def batch(case: Json) -> bool:
        committed = genesis.final(case["batch"])["results"]
        return bool(commitment("ProjectResult", case["results"]) == committed)

    def in_its_era(case: Json) -> bool:
        reader = Genesis(vectors["genesis"][0]["value"])
        for handover in case["handovers"]:
            reader.follow(handover)
        return bool(reader.final(case["batch"]))

    def after_its_rescue(case: Json) -> str:
        reader = Genesis(vectors["genesis"][0]["value"])
        reader.rescue(case["rescue"])
        return reader.fate(Claim(**case["claim"]), case["proofs"])

    expect("redemptions", "fate", after_its_rescue)
    expect("eras", "valid", in_its_era)
    expect("genesis", "hash", lambda case: Genesis(case["value"]).hash.hex())
    expect("submissions", "message", message)
    expect("signatures", "valid", signature)
    expect("receipts", "valid", lambda case: genesis.deadline(case["receipt"]) >= 0)
    expect("batches", "valid", batch)
    expect("results", "result", lambda c: result_in(headers[c["epoch"]], c["proof"], c["project"]))
    expect("fates", "fate", lambda case: genesis.fate(Claim(**case["claim"]), case["proofs"]))
