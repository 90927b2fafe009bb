"""Ward records: each request is checked, and each list filtered, in the worker that serves it.

    INFORCE_CACHE=/dev/shm/inforce/cache gunicorn app:app

It must stand behind a proxy that signs people in, and names them in the header Remote-User.
DATABASE_URL names its database. If that is PostgreSQL, `inforce sync charts.toml` must follow it,
and INFORCE_URL and INFORCE_TOKEN let the application wait for that. Nothing can follow the
default, which is the file records.db, so each check then brings its chart's ward.
"""

import json
import os
from collections.abc import Iterator
from contextlib import contextmanager

import inforce
from flask import Flask, Response, abort, g, request
from flask.typing import ResponseReturnValue
from inforce import Link
from sqlalchemy import ColumnElement, Index, create_engine, select, tuple_, update
from sqlalchemy.orm import DeclarativeBase, Mapped, Session, mapped_column

PAGE = 50
MAX_NUMBER = 2**31 - 1


class Base(DeclarativeBase):
    pass


class Chart(Base):
    __tablename__ = "charts"
    __table_args__ = (Index("by_patient", "patient", "id"),)

    id: Mapped[int] = mapped_column(primary_key=True)
    patient: Mapped[str]
    ward: Mapped[int] = mapped_column(index=True)

    def shown(self) -> dict[str, object]:
        return {"id": self.id, "patient": self.patient, "ward": self.ward}


app = Flask(__name__)
app.config["MAX_CONTENT_LENGTH"] = 4096

database = create_engine(os.environ.get("DATABASE_URL", "sqlite:///records.db"))
Base.metadata.create_all(database)
# Workers must not inherit a connection. They can all share the cache's handle.
database.dispose()
is_followed = database.dialect.name == "postgresql"
if is_followed:
    admin = inforce.Admin(os.environ["INFORCE_URL"].split(","), os.environ["INFORCE_TOKEN"])
ehr = inforce.Cache.open(os.environ["INFORCE_CACHE"]).store("ehr")


@app.before_request
def begin() -> None:
    """The request's checks share one proof that the cache is current, which travels meanwhile."""
    g.ehr = ehr.for_request()


def permitted(action: str) -> ColumnElement[bool]:
    """The charts on which this request's user may do `action`, as of now."""
    plan = g.ehr.plan(user(), action, "chart", columns={"ward": Link("ward")})
    condition: ColumnElement[bool] = plan.sqlalchemy(id=Chart.id, ward=Chart.ward)
    return condition


def links(chart: Chart) -> dict[str, str]:
    return {} if is_followed else {"ward": f"ward:{chart.ward}"}


@contextmanager
def in_force() -> Iterator[Session]:
    """A transaction. The block ends once its commit is in force on every server."""
    with Session(database) as session, session.begin():
        yield session
        if not is_followed:
            return
        server = session.connection().exec_driver_sql(inforce.NAME_THE_SERVER).scalar_one()
    admin.wait_for_commit("charts", server)


@app.get("/charts")
def charts() -> ResponseReturnValue:
    """A page by name. `q` searches, and the next page is `after` the last chart's name and `id`."""
    query = select(Chart).where(permitted("can_read")).order_by(Chart.patient, Chart.id)
    if words := request.args.get("q"):
        query = query.where(Chart.patient.icontains(text(words), autoescape=True))
    if after := request.args.get("after"):
        last = text(after), number(request.args.get("id", type=int))
        query = query.where(tuple_(Chart.patient, Chart.id) > last)
    with Session(database) as session:
        return [chart.shown() for chart in session.scalars(query.limit(PAGE))]


@app.get("/charts/<int:id>")
def chart(id: int) -> ResponseReturnValue:
    with Session(database) as session:
        chart = session.get(Chart, number(id)) or abort(403)
    if not g.ehr.check(user(), "can_read", f"chart:{id}", links=links(chart)):
        abort(403)
    return chart.shown()


@app.get("/charts/<int:id>/live")
def live(id: int) -> ResponseReturnValue:
    return app.send_static_file("live.html")


@app.get("/charts/<int:id>/events")
def events(id: int) -> ResponseReturnValue:
    stream = watch(user(), find(number(id)) or abort(403))
    # The first step takes the hold, so a denial or a refusal can still be the reply's status.
    next(stream)
    return Response(stream, mimetype="text/event-stream", headers={"Cache-Control": "no-store"})


def watch(who: str, opened: Chart) -> Iterator[str]:
    """The chart, once a second. A revocation waits until this has left its block."""
    name = f"chart:{opened.id}"
    with ehr.hold(who, "can_read", name, links=links(opened), close_within=1) as hold:
        yield ""
        # A hold with a link is for that ward. After a transfer the browser connects again.
        while (chart := find(opened.id)) and chart.ward == opened.ward and not hold.reason:
            yield f"data: {json.dumps(chart.shown())}\n\n"
            if hold.wait(timeout=1):
                break
        yield "event: closed\ndata:\n\n"


def find(id: int) -> Chart | None:
    with Session(database) as session:
        return session.get(Chart, id)


@app.post("/charts")
def admit() -> ResponseReturnValue:
    ward = number(request.form.get("ward", type=int))
    if not g.ehr.check(user(), "nurse", f"ward:{ward}"):
        abort(403)
    with in_force() as session:
        session.add(chart := Chart(patient=text(request.form["patient"]), ward=ward))
        session.flush()
        shown = chart.shown()
    return shown, 201


@app.put("/charts/<int:id>/ward")
def transfer(id: int) -> ResponseReturnValue:
    move = update(Chart).values(ward=number(request.form.get("ward", type=int)))
    with in_force() as session:
        transaction = session.connection()
        moved = transaction.execute(move.where(Chart.id == number(id), permitted("can_move")))
        if not moved.rowcount:
            abort(403)
    return "", 204


def user() -> str:
    # WSGI hands over a header's bytes as if they were Latin-1.
    name = request.headers.get("Remote-User") or abort(401)
    return "user:" + name.encode("latin-1").decode(errors="surrogateescape")


def number(value: int | None) -> int:
    return value if value is not None and 0 < value <= MAX_NUMBER else abort(400)


def text(value: str) -> str:
    return value if 0 < len(value) <= 200 and "\0" not in value else abort(400)


@app.errorhandler(inforce.Denied)
def deny(error: inforce.Denied) -> ResponseReturnValue:
    return {"error": error.reason}, 403


@app.errorhandler(inforce.NotCurrent)
def refuse(error: inforce.NotCurrent) -> ResponseReturnValue:
    """Not a denial: this server does not know, and another may."""
    return {"error": error.reason}, 503, {"Retry-After": "1"}


@app.errorhandler(inforce.WriteError)
def doubt(error: inforce.WriteError) -> ResponseReturnValue:
    """The row is saved, so the request must not be sent again."""
    return {"error": "saved, but not known to be in force yet"}, 202


@app.errorhandler(inforce.BadArgument)
def reject(error: inforce.BadArgument) -> ResponseReturnValue:
    return {"error": error.reason}, 400
