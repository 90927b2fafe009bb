"""Ward records: each request is checked in the worker that serves it.

    INFORCE_CACHE=/dev/shm/inforce/cache gunicorn app:app

It must stand behind a proxy that signs people in, and names them in the header Remote-User.
"""

import os

import inforce
from flask import Flask, abort, request
from flask.typing import ResponseReturnValue

WARDS = {
    4: [{"bed": 1, "patient": "M. Okafor", "note": "Nil by mouth from midnight"}],
    5: [{"bed": 3, "patient": "J. Lindqvist", "note": "For discharge on Friday"}],
}

app = Flask(__name__)

# Opened once, before gunicorn forks. Every worker inherits the handle.
cache = inforce.Cache.open(os.environ["INFORCE_CACHE"])


@app.get("/wards")
def wards() -> ResponseReturnValue:
    """The wards that this person may read, all judged at one position."""
    decisions = cache.check_many((user(), "read", f"ward/{ward}") for ward in WARDS)
    return [ward for ward, allowed in zip(WARDS, decisions) if allowed]


@app.get("/wards/<int:ward>")
def records(ward: int) -> ResponseReturnValue:
    if not cache.check(user(), "read", f"ward/{ward}"):
        abort(403)
    return WARDS.get(ward) or abort(404)


def user() -> str:
    # WSGI hands over a header's bytes as if they were Latin-1.
    name = request.headers.get("Remote-User") or abort(401)
    return name.encode("latin-1").decode(errors="surrogateescape")


@app.errorhandler(inforce.NotCurrent)
def refuse(error: inforce.NotCurrent) -> ResponseReturnValue:
    """Not a denial: this server does not know, and another may."""
    return {"error": error.reason}, 503, {"Retry-After": "1"}


@app.errorhandler(inforce.BadArgument)
def reject(error: inforce.BadArgument) -> ResponseReturnValue:
    return {"error": error.reason}, 400
