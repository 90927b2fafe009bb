from collections.abc import Sequence
from typing import final

def flush() -> None: ...
def render(plan: str, rendering: bytes) -> str: ...

@final
class Decision:
    @property
    def allowed(self) -> bool: ...
    @property
    def position(self) -> int: ...
    def __bool__(self) -> bool: ...

@final
class Attempts:
    def copy(self) -> Attempts: ...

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
    def store(self, store: str, model: str | None, given: bytes) -> Handle: ...
    def about(self, resource: str, row: bytes) -> Handle: ...
    def plan(
        self, question: bytes, at_least: str | None, wait_ms: int, attempts: Attempts | None
    ) -> str: ...
    def check(
        self,
        subject: str,
        action: str,
        resource: str,
        at_least: str | None,
        wait_ms: int,
        attempts: Attempts | None,
    ) -> Decision: ...
    def check_many(
        self,
        questions: Sequence[tuple[str, str, str]],
        at_least: str | None,
        wait_ms: int,
        attempts: Attempts | None,
    ) -> list[Decision]: ...
    def await_round_trip(self, attempts: Attempts) -> None: ...

@final
class FakeHandle:
    def cache(self) -> Handle: ...
    def post(self, request: bytes) -> str: ...
    def refuse(self, reason: str) -> None: ...
    def recover(self) -> None: ...
    def advance(self, ms: int) -> None: ...
