from collections.abc import Sequence
from typing import final

def flush() -> None: ...

@final
class Decision:
    @property
    def allowed(self) -> bool: ...
    @property
    def position(self) -> int: ...
    def __bool__(self) -> bool: ...

@final
class Handle:
    def __new__(
        cls,
        path: str | None,
        grace_ms: int,
        fallback: Sequence[str],
        token: str | None,
        ca_file: str | None,
        timeout_ms: int,
        decision_log: str | None,
    ) -> Handle: ...
    def check(
        self, subject: str, action: str, resource: str, at_least: str | None, wait_ms: int
    ) -> Decision: ...
    def check_many(
        self, questions: Sequence[tuple[str, str, str]], at_least: str | None, wait_ms: int
    ) -> list[Decision]: ...
