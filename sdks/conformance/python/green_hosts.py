"""Applications whose threads are greenlets. ../test_python_client.py says what each must print."""

import sys

library, scene, *urls = sys.argv[1:]
if library == "gevent":
    __import__("gevent.monkey").monkey.patch_all()
else:
    __import__("eventlet").monkey_patch()

import asyncio  # noqa: E402
import ssl  # noqa: E402

import inforce  # noqa: E402


def beside_asyncio():
    """Django, for one, refuses every query while a loop seems to run on the caller's thread."""
    admin = inforce.Admin(urls, "token")
    print(admin.write([]).position, asyncio.run(admin.write_async([])).position)


def within_asyncio():
    print(asyncio.run(inforce.Admin(urls, "token").write_async([])).position)


def large_write():
    tls = ssl.create_default_context()
    tls.check_hostname, tls.verify_mode = False, ssl.CERT_NONE
    try:
        inforce.Admin(urls, "token", timeout=2, tls=tls).write([], reason="r" * (32 << 20))
    except inforce.WriteError:
        print("failed")


globals()[scene]()
