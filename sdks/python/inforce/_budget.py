"""What keeps a client from adding to an overload: a window of writes, and a budget of retries."""

import threading
import time
from collections import OrderedDict

# The writes that a client has in flight: 500 a second, each of which may wait 2 s. More would only
# queue at the node, where they take a connection each and grow too old.
WINDOW = 1024

# A full window can pass over two nodes without waiting.
MAX_TOKENS = 2 * WINDOW
TOKENS_PER_SECOND = 100
TOKENS_PER_WRITE = 0.1
# A write that waited for a token and then succeeded shows that the trouble is over, so a backlog
# drains in a few round trips.
TOKENS_PER_RECOVERY = 4


class Window:
    """A fair semaphore. With `threading`'s, a thread that writes again overtakes the queue."""

    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._free = WINDOW
        self._waiting: OrderedDict[threading.Event, None] = OrderedDict()

    def enter(self, timeout: float) -> bool:
        """Whether the write has got a place in time."""
        with self._lock:
            if self._free > 0:
                self._free -= 1
                return True
            turn = threading.Event()
            self._waiting[turn] = None
        has_place = False
        try:
            has_place = turn.wait(timeout)
            return has_place
        finally:
            if not has_place:
                self._give_up(turn)

    def leave(self) -> None:
        with self._lock:
            if self._waiting:
                self._waiting.popitem(last=False)[0].set()
            else:
                self._free += 1

    def _give_up(self, turn: threading.Event) -> None:
        with self._lock:
            self._waiting.pop(turn, None)
        # A place may have come just too late.
        if turn.is_set():
            self.leave()


class RetryBudget:
    """A token bucket. Every attempt but a write's first takes a token."""

    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._spent = 0.0
        self._refilled_at = time.monotonic()

    def withdraw(self) -> bool:
        with self._lock:
            now = time.monotonic()
            self._spent = max(0, self._spent - (now - self._refilled_at) * TOKENS_PER_SECOND)
            self._refilled_at = now
            if self._spent + 1 > MAX_TOKENS:
                return False
            self._spent += 1
            return True

    def deposit(self, waited_for_token: bool) -> None:
        """Counts a write that succeeded."""
        tokens = TOKENS_PER_RECOVERY if waited_for_token else TOKENS_PER_WRITE
        with self._lock:
            self._spent = max(0, self._spent - tokens)
