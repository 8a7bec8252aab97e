"""HTTP to servers that may be down, slow or lying."""

import http.client
import json
import queue
import threading
import urllib.error
import urllib.request
from collections.abc import Callable, Iterable, Iterator
from typing import Any, TypeVar

from .codec import Invalid

T = TypeVar("T")

_MAX_REPLY_BYTES = 32 << 20
# A stream sends a blank line every five seconds, so this much silence means that it is dead.
_SILENCE_S = 12


class Refused(Exception):
    """A server's refusal. It means "not promised", never "not included"."""

    def __init__(self, code: str, message: str) -> None:
        super().__init__(message)
        self.code = code


# The ways in which one server can fail us.
FAILURES = (Refused, Invalid, OSError, http.client.HTTPException)


def fetch(url: str, body: Any = None) -> Any:
    """GETs JSON, or POSTs it if there is a body."""
    with _open(url, body) as reply:
        return _parse(reply.read(_MAX_REPLY_BYTES))


def lines(url: str) -> Iterator[Any]:
    """Each line of a stream as JSON, and None for each heartbeat."""
    with _open(url, None) as reply:
        while line := reply.readline(_MAX_REPLY_BYTES):
            yield _parse(line) if line.strip() else None


def in_turn(
    servers: Iterable[str], ask: Callable[[str], T], patience: float
) -> Iterator[tuple[str, T | Exception]]:
    """Asks servers one after another, and yields each answer or failure as it comes.

    A server that has been silent for `patience` seconds is not given up on, but no longer waited
    for: its answer is yielded if it comes while another's is awaited.
    """
    answers: queue.SimpleQueue[tuple[str, T | Exception]] = queue.SimpleQueue()

    def work(server: str) -> None:
        try:
            answers.put((server, ask(server)))
        except FAILURES as failure:
            answers.put((server, failure))

    for server in servers:
        threading.Thread(target=work, args=[server], daemon=True).start()
        try:
            while (answer := answers.get(timeout=patience))[0] != server:
                yield answer
        except queue.Empty:
            answer = server, TimeoutError(f"{server} did not answer")
        yield answer


def _open(url: str, body: Any) -> Any:
    data = None if body is None else json.dumps(body).encode()
    request = urllib.request.Request(url, data, {"Content-Type": "application/json"})
    try:
        return urllib.request.urlopen(request, timeout=_SILENCE_S)
    except urllib.error.HTTPError as error:
        with error:
            problem = _parse(error.read(_MAX_REPLY_BYTES))
        if not isinstance(problem, dict):
            raise
        raise Refused(str(problem.get("code")), str(problem.get("message"))) from None


def _parse(text: bytes) -> Any:
    try:
        return json.loads(text)
    except (ValueError, RecursionError) as error:
        raise Invalid("the reply is not JSON") from error
