"""A cluster in memory, for an application's unit tests."""

import json
from datetime import timedelta

from inforce import change
from inforce._admin import Admin, _Request
from inforce._cache import Cache
from inforce._delivery import Result
from inforce._errors import WriteError
from inforce._native import FakeHandle
from inforce._receipt import Receipt, read_receipt


class Fake:
    """An empty cluster of its own, with the real evaluator. It needs no agent, file or socket.

    Give `cache` and `admin` to the code under test. `admin.write` makes any change.
    """

    def __init__(self) -> None:
        self._handle = FakeHandle()
        self.cache = Cache(self._handle.cache())
        self.admin: Admin = _FakeAdmin(self._handle)

    def grant(self, subject: str, action: str, resource: str) -> Receipt:
        """Writes one grant."""
        return self.admin.write([change.grant(subject, action, resource)])

    def revoke(self, subject: str, action: str, resource: str) -> Receipt:
        """Writes one revocation."""
        return self.admin.write([change.revoke(subject, action, resource)])

    def refuse(self, reason: str = "no_majority") -> None:
        """Makes every check raise `NotCurrent` with this reason. Writes go on."""
        self._handle.refuse(reason)

    def recover(self) -> None:
        """Lets checks answer again."""
        self._handle.recover()

    def advance(self, by: timedelta) -> None:
        """Puts the fake's clock ahead, so that grants expire."""
        self._handle.advance(by // timedelta(milliseconds=1))


class _FakeAdmin(Admin):
    def __init__(self, handle: FakeHandle) -> None:
        self._handle = handle

    def _deliver(self, request: _Request) -> Result:
        reply = json.loads(self._handle.post(request.body))
        if "outcome" in reply:
            return WriteError(reply["detail"], reply["type"], reply["outcome"])
        return read_receipt(reply)

    async def _deliver_async(self, request: _Request) -> Result:
        return self._deliver(request)
