"""Applications that are hard on the SDK. ../test_python_client.py says what each must print."""

import asyncio
import gc
import math
import os
import resource
import ssl
import sys
import threading
from collections import Counter

import inforce
from inforce import _budget, _connections, _delivery

scene, *urls = sys.argv[1:]


def outcome(admin):
    try:
        return admin.write([]).position
    except inforce.WriteError as error:
        return error.outcome


async def at_once(count, timeout, within):
    """Prints how many writes had each result `within` so many seconds of the last one's start."""
    admin = inforce.Admin(urls, "token", timeout=timeout)
    writes = [asyncio.create_task(admin.write_async([])) for _ in range(count)]
    done, _ = await asyncio.wait(writes, timeout=within)
    results = Counter(getattr(it.exception(), "outcome", "in_force") for it in done)
    print(results["in_force"], results["unknown"], results["not_applied"], threading.active_count())
    sys.stdout.flush()
    os._exit(0)


async def burst():
    await at_once(20_000, timeout=30, within=30)


async def short_timeout():
    await at_once(2000, timeout=1, within=20)


async def few_files():
    resource.setrlimit(resource.RLIMIT_NOFILE, (64, 64))
    await at_once(200, timeout=30, within=30)


async def twice():
    admin = inforce.Admin(urls, "token")
    print(outcome(admin), flush=True)
    sys.stdin.readline()
    print(outcome(admin))


async def fork():
    admin = inforce.Admin(urls, "token")
    print(outcome(admin), flush=True)
    if not (child := os.fork()):
        print(outcome(admin), flush=True)
        os._exit(0)
    os.waitpid(child, 0)
    print(outcome(admin))


async def in_order():
    """With one place in the window, a thread that writes again must not overtake the queue."""
    _budget.WINDOW = 1
    admin = inforce.Admin(urls, "token")
    queued = [asyncio.create_task(admin.write_async([])) for _ in range(3)]
    await asyncio.sleep(0)
    again = [outcome(admin), outcome(admin)]
    print(*(receipt.position for receipt in await asyncio.gather(*queued)), *again)


async def cancelled():
    write = asyncio.create_task(inforce.Admin(urls, "token").write_async([]))
    await asyncio.sleep(0)
    write.cancel()


async def client_per_write():
    resource.setrlimit(resource.RLIMIT_NOFILE, (64, 64))
    _connections.IDLE_TIMEOUT = 3600
    tls = ssl.create_default_context()
    print(*{outcome(inforce.Admin(urls, "token", timeout=10, tls=tls)) for _ in range(100)})


class WritesWhenFreed:
    def __init__(self, admin):
        self.admin = admin
        self.cycle = self

    def __del__(self):
        print(outcome(self.admin), flush=True)


async def finalizers():
    """The garbage is collected on the SDK's own thread, and then as the interpreter ends."""
    gc.disable()
    admin = inforce.Admin(urls, "token")
    WritesWhenFreed(admin)
    sys.addaudithook(lambda event, _: event == "socket.connect" and gc.collect())
    print(outcome(admin), flush=True)
    WritesWhenFreed(admin)


async def withdrawn():
    """As if its caller were interrupted while the write pauses between two attempts."""
    write = _delivery.Write(b"", math.inf, False, print)
    pause = asyncio.create_task(write.back_off())
    await asyncio.sleep(0)
    write.withdraw()
    print(await pause)


asyncio.run(globals()[scene]())
