"""The SDK's errors. Only `Denied` is a denial."""

from typing import Literal

Outcome = Literal["not_applied", "unknown"]


class InforceError(Exception):
    """Any failure. `reason` is a stable error code, such as "no_majority"."""

    def __init__(self, message: str, reason: str = "internal") -> None:
        super().__init__(message)
        self.reason = reason


class NotCurrent(InforceError):
    """The cache cannot prove that it is current. Try again, here or on another server."""


class BadArgument(InforceError, ValueError):
    """A name, a token or a setting is malformed. Asking again will not help."""


class Unanswerable(InforceError):
    """The store has no answer: it or its model is gone, say. Asking again will not help."""


class Denied(InforceError):
    """The permission that was to be held is denied. No check raises this."""

    def __init__(self, message: str = "there is no such permission to hold") -> None:
        super().__init__(message, "denied")


class WriteError(InforceError):
    """A write is not known to be in force. If `outcome` is "unknown", send it again under `id`."""

    def __init__(
        self, message: str, reason: str = "no_reply", outcome: Outcome = "unknown", id: str = ""
    ) -> None:
        super().__init__(message, reason)
        self.outcome = outcome
        self.id = id
