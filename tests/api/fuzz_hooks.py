"""Adjusts the requests that Schemathesis makes for test_schema.py."""

from typing import Any

import schemathesis


@schemathesis.hook
def before_call(_context: object, case: Any, **_options: object) -> None:
    """Names a past epoch in `wait_for`, in place of any other well-formed one.

    A validator rightly waits 30 s for an epoch that is far off, which the fuzzer takes for a hang.
    """
    epoch = case.body.get("wait_for") if isinstance(case.body, dict) else None
    if type(epoch) is int and 0 <= epoch < 2**64:
        case.body["wait_for"] = 0
