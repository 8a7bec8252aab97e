"""Adjusts how Schemathesis makes its requests for test_schema.py. It changes none of them."""

from typing import Any

import schemathesis

#: How many seconds a validator may wait for the batch that `wait_for` names.
LONGEST_WAIT = 30
#: After how many more seconds a request counts as hung. This is the fuzzer's usual limit.
PATIENCE = 10


@schemathesis.hook
def before_call(_context: object, case: Any, kwargs: dict[str, Any]) -> None:
    """Allows for the documented wait, only in a request that asks for one."""
    epoch = case.body.get("wait_for") if isinstance(case.body, dict) else None
    if type(epoch) is int and 0 <= epoch < 2**64:
        kwargs["timeout"] = LONGEST_WAIT + PATIENCE
