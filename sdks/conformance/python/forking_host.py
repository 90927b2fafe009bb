"""A parent and its child each hold a permission, and print why that ended."""

import sys

threads, hooks, cache, subject = sys.argv[1:]
if threads == "gevent":
    __import__("gevent.monkey").monkey.patch_all()

import asyncio  # noqa: E402, F401
import os  # noqa: E402
import select  # noqa: E402

# As in a server that forks in C. The standard library has registered its own by now.
if hooks == "unhooked":
    os.register_at_fork = lambda **_: None

import inforce  # noqa: E402


def hold():
    return inforce.Cache.open(cache).hold(subject, "read", "ward/4", on_revoke=lambda: None)


def say(word):
    os.write(1, f"{word}\n".encode())


try:
    with hold() as parents:
        if os.fork():
            parents.wait(10)
            say(parents.reason)
        else:
            with hold() as own:
                say("held")
                own.wait(10)
                say(own.reason)
except inforce.NotCurrent:
    say("not_current")
# Both live until the test closes their input.
select.select([sys.stdin], [], [])
