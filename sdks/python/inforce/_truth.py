"""Results that Python would take for true, whatever they say. Here an `if` on one is safe."""

import asyncio
import functools
import inspect
import sys
from collections.abc import Callable, Coroutine, Generator
from typing import Any, NoReturn, ParamSpec, TypeVar

from inforce._native import Decision

P = ParamSpec("P")
T = TypeVar("T")


class Decisions(list[Decision]):
    """A decision for each question. A plain list of denials would be true."""

    __slots__ = ()

    def __bool__(self) -> NoReturn:
        raise TypeError("several decisions are neither true nor false: use all(), any() or len()")


class Verdict(str):
    """A receipt's verdict, which is true only if it is "verified"."""

    __slots__ = ()

    def __bool__(self) -> bool:
        return self == "verified"


class _Pending(Coroutine[Any, Any, T]):
    """A coroutine in all but its truth value."""

    __slots__ = ("_coroutine",)

    def __init__(self, coroutine: Coroutine[Any, Any, T]) -> None:
        self._coroutine = coroutine

    def __bool__(self) -> NoReturn:
        raise TypeError("this call has no result yet: await it")

    def __await__(self) -> Generator[Any, None, T]:
        return self._coroutine.__await__()

    def __getattr__(self, name: str) -> Any:
        """Event loops and debuggers look at its name and its frame."""
        return getattr(self._coroutine, name)

    def send(self, value: Any) -> Any:
        return self._coroutine.send(value)

    def throw(self, *error: Any) -> Any:
        return self._coroutine.throw(*error)

    def close(self) -> None:
        self._coroutine.close()


def must_await(
    function: Callable[P, Coroutine[Any, Any, T]],
) -> Callable[P, Coroutine[Any, Any, T]]:
    """Makes it an error to test the result of an `async def` without awaiting it."""

    @functools.wraps(function)
    def call(*args: P.args, **kwargs: P.kwargs) -> Coroutine[Any, Any, T]:
        return _Pending(function(*args, **kwargs))

    # By this mark `unittest.mock` knows to make an awaitable stand-in.
    if sys.version_info >= (3, 12):
        inspect.markcoroutinefunction(call)
    else:
        vars(call)["_is_coroutine"] = vars(asyncio.coroutines)["_is_coroutine"]
    return call
