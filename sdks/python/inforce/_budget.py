"""What keeps a client from adding to an overload: a window of writes, and a budget of retries."""

import sys
import time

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


def window_size() -> int:
    """Each write takes a file. Python keeps the usual limit of 1,024, and its host needs some."""
    if sys.platform == "win32":
        # Its `select` watches 512 sockets.
        return 256
    import resource

    files = resource.getrlimit(resource.RLIMIT_NOFILE)[0]
    return WINDOW if files == resource.RLIM_INFINITY else min(WINDOW, files // 2)


class RetryBudget:
    """A token bucket. Every attempt but a write's first takes a token."""

    def __init__(self) -> None:
        self._spent = 0.0
        self._refilled_at = time.monotonic()

    def withdraw(self) -> bool:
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
        self._spent = max(0, self._spent - tokens)
