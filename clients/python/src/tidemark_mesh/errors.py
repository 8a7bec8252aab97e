"""The exceptions that the package raises."""

from typing import Any


class Invalid(ValueError):
    """Data is malformed, or a signature or a proof failed verification."""


class Replaced(Invalid):
    """A rescue has replaced the history from `epoch` on, to which this receipt or batch belongs."""

    def __init__(self, epoch: int) -> None:
        super().__init__(f"a rescue has replaced what was signed from epoch {epoch} on")
        self.epoch = epoch

    def __reduce__(self) -> tuple[Any, ...]:
        return type(self), (self.epoch,)


class Refused(Exception):
    """A refusal for good. Nothing is promised, but a batch may still list a refused submission."""

    def __init__(self, code: str, message: str) -> None:
        super().__init__(message)
        self.code = code

    def __reduce__(self) -> tuple[Any, ...]:
        return type(self), (self.code, str(self))


class SecondHash(Refused):
    """The client has signed another hash for this project and epoch, so it did not sign this one."""


class Unavailable(TimeoutError):
    """No server gave a verifiable answer in time. Asking or sending again is always safe."""
