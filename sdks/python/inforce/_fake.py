"""A cluster in memory, for an application's unit tests."""

import asyncio
import json
from datetime import timedelta

from inforce import change
from inforce._admin import Admin, _Request, _Wait
from inforce._cache import Cache
from inforce._delivery import Result
from inforce._errors import WriteError
from inforce._fake_holds import FakeKeeper
from inforce._native import FakeHandle
from inforce._receipt import Receipt, read_receipt


class Fake:
    """An empty cluster of its own, with the real evaluator. It needs no agent, file or socket.

    Give `cache` and `admin` to the code under test. `admin.write` makes any change.
    """

    def __init__(self) -> None:
        self._handle = FakeHandle()
        self._keeper = FakeKeeper()
        self.cache = Cache(self._handle.cache(), self._keeper)
        self.admin: Admin = _FakeAdmin(self._handle, self._keeper)

    def grant(self, subject: str, action: str, resource: str) -> Receipt:
        """Writes one grant."""
        return self.admin.write([change.grant(subject, action, resource)])

    def revoke(self, subject: str, action: str, resource: str) -> Receipt:
        """Writes one revocation."""
        return self.admin.write([change.revoke(subject, action, resource)])

    def refuse(self, reason: str = "no_majority") -> None:
        """Makes every check raise `NotCurrent` with this reason, and ends holds. Writes go on."""
        self._keeper.apply(lambda: self._handle.refuse(reason))

    def recover(self) -> None:
        """Lets checks answer again."""
        self._handle.recover()

    def advance(self, by: timedelta) -> None:
        """Puts the fake's clock ahead, so that grants expire."""
        self._keeper.apply(lambda: self._handle.advance(by // timedelta(milliseconds=1)))


class _FakeAdmin(Admin):
    def __init__(self, handle: FakeHandle, keeper: FakeKeeper) -> None:
        self._handle = handle
        self._keeper = keeper

    def _deliver(self, request: _Request | _Wait) -> Result:
        if isinstance(request, _Wait):
            return WriteError("a fake follows no database", "not_found", "not_applied")
        reply, holds = self._keeper.apply(lambda: json.loads(self._handle.post(request.body)))
        if "outcome" in reply:
            return WriteError(reply["detail"], reply["type"], reply["outcome"])
        if not reply.get("dry_run"):
            reply["holds"] = vars(holds)
        if holds.unconfirmed and reply.get("verdict") == "verified":
            reply["verdict"] = "unverified"
        return read_receipt(reply)

    async def _deliver_async(self, request: _Request | _Wait) -> Result:
        if not self._keeper.has_holds():
            return self._deliver(request)
        # Their sessions may need the event loop in order to close.
        return await asyncio.to_thread(self._deliver, request)
