"""A filter in SQLAlchemy's options or lambdas is exact for the statement that runs, or an error."""

import gc
import subprocess
import sys
from pathlib import Path

import inforce
import pytest
import sqlalchemy as sa
from inforce import Parent, change
from sqlalchemy import orm
from sqlalchemy.dialects.sqlite import insert

CHARTS = [10, 11, 20, 21, 30, 31]
MAY_READ = {"ana": [10, 11], "bo": [20, 21], "zed": []}


class Base(orm.DeclarativeBase):
    pass


class Ward(Base):
    __tablename__ = "wards"
    id = sa.Column(sa.Integer, primary_key=True)
    charts = orm.relationship("Chart", back_populates="ward")
    notes = orm.relationship("Note", secondary="charts", viewonly=True)


class Chart(Base):
    __tablename__ = "charts"
    id = sa.Column(sa.Integer, primary_key=True)
    ward_id = sa.Column(sa.ForeignKey("wards.id"))
    ward = orm.relationship(Ward, back_populates="charts")
    summary = sa.Column(sa.String)
    others = orm.relationship(
        "Chart", primaryjoin=orm.remote(orm.foreign(id)) > id - 99, viewonly=True, uselist=True
    )


class Lab(Chart):
    __tablename__ = "labs"
    id = orm.column_property(sa.Column(sa.ForeignKey("charts.id"), primary_key=True), Chart.id)
    result = sa.Column(sa.String)


class Archived(Base):
    __tablename__ = "charts"
    __table_args__ = ({"schema": "archive"},)
    id = sa.Column(sa.Integer, primary_key=True)


class Note(Base):
    __tablename__ = "notes"
    id = sa.Column(sa.Integer, primary_key=True)
    chart_id = sa.Column(sa.ForeignKey("charts.id"))
    chart = orm.relationship(Chart)
    summary = sa.Column(sa.String)


@pytest.fixture(scope="module")
def cache():
    fake = inforce.Fake()
    fake.admin.write([change.grant("ana", "read", "ward/1"), change.grant("bo", "read", "ward/2")])
    return fake.cache


@pytest.fixture(params=[500, 0], ids=["cached", "uncached"])
def engine(request):
    engine = sa.create_engine("sqlite://", query_cache_size=request.param)
    with engine.connect() as connection:
        connection.exec_driver_sql("ATTACH ':memory:' AS archive")
    Base.metadata.create_all(engine)
    with orm.Session(engine) as session, session.begin():
        session.add_all(Ward(id=it) for it in (1, 2, 3))
        session.add_all(Lab(id=it, ward_id=it // 10) for it in CHARTS)
        session.add_all(Archived(id=it) for it in CHARTS)
        session.add_all(Note(id=it, chart_id=it) for it in CHARTS)
    yield engine
    engine.dispose()


class User:
    """One person's session. Each case takes one, and returns the charts that it reaches."""

    def __init__(self, cache, name, session):
        self.cache = cache
        self.name = name
        self.session = session

    def filter(self, chart=Chart, name=None):
        plan = self.cache.plan(name or self.name, "read", "chart/", columns={"w": Parent("ward/")})
        return plan.sqlalchemy(id=chart.id, w=chart.ward_id)

    def criteria(self, **options):
        return orm.with_loader_criteria(Chart, self.filter(), **options)

    def ids(self, query, **options):
        return self.session.scalars(query.options(self.criteria(**options)))

    def query(self):
        return self.session.query(Chart).options(self.criteria())

    def changed(self, write, *rows):
        unsynchronized = {"synchronize_session": None}
        self.session.execute(
            write.options(self.criteria()), *rows, execution_options=unsynchronized
        )
        marked = (sa.select(it.id).where(it.summary == "changed") for it in (Chart, Note))
        return self.session.scalars(sa.union(*marked))

    def loaded(self, *options):
        wards = self.session.scalars(sa.select(Ward).options(*options)).unique()
        return [chart.id for ward in wards for chart in ward.charts]

    def everywhere(self, **options):
        @sa.event.listens_for(self.session, "do_orm_execute")
        def add_criteria(execution):
            criteria = self.criteria(include_aliases=True, **options)
            execution.statement = execution.statement.options(criteria)

        return self

    def noted(self, load):
        wards = self.ids(sa.select(Ward).options(load(Ward.notes))).unique()
        return [note.chart_id for ward in wards for note in ward.notes]

    def committed(self, load, is_known=False):
        known = self.session.scalars(sa.select(Ward)).all() if is_known else []
        query = sa.select(Ward).options(load(Ward.charts.and_(self.filter())))
        wards = self.session.scalars(query).unique().all()
        self.session.commit()
        return [chart.id for ward in known or wards for chart in ward.charts]

    def committed_notes(self, load):
        query = sa.select(Note).options(load(Note.chart.and_(self.filter())))
        notes = self.session.scalars(query).all()
        self.session.commit()
        return [note.chart.id for note in notes if note.chart]

    def committed_path(self, load):
        path = load(Ward.notes).options(load(Note.chart.and_(self.filter())))
        wards = self.session.scalars(sa.select(Ward).options(path)).unique().all()
        self.session.commit()
        gc.collect()
        return [note.chart.id for ward in wards for note in ward.notes if note.chart]

    def rest_of_labs(self):
        labs = self.ids(sa.select(Lab), include_aliases=True).all()
        for lab in labs:
            self.session.expire(lab, ["result"])
        return [it.id for it in labs if it.result is None]

    def outside(self, rows):
        rows = rows.subquery()
        query = sa.select(rows.c.id).join(Ward, Ward.id == rows.c.ward_id)
        return self.ids(query.where(self.filter(rows.c)))

    def others(self, load):
        charts = self.ids(sa.select(Chart).options(load(Chart.others))).unique()
        return [other.id for chart in charts for other in chart.others]

    def refreshed(self):
        charts = self.query().all()
        self.session.expire_all()
        return [it.id for it in charts]


ALIAS = orm.aliased(Chart)
TABLE = Chart.__table__
TWIN = TABLE.alias()
LABS = Lab.__table__
ANY_KIND = orm.with_polymorphic(Chart, [Lab], aliased=True)
IDS = sa.select(Chart.id)
OF_WARDS = IDS.select_from(Ward)
CHANGE = {"summary": "changed"}
HEEDING = [orm.selectinload, orm.subqueryload, orm.joinedload, orm.lazyload]
CURRENT = []


def in_a_closure(me):
    condition = me.filter()
    return me.session.scalars(sa.lambda_stmt(lambda: sa.select(Chart.id).where(condition)))


def from_elsewhere(me, make):
    CURRENT[:] = [me.filter()]
    return me.session.scalars(make())


def current():
    return CURRENT[0]


def criteria_in_a_closure(me):
    condition = me.filter()
    return me.session.scalars(IDS.options(orm.with_loader_criteria(Chart, lambda _: condition)))


def readable(chart):
    return current().filter(chart)


def made_in_a_lambda(me):
    CURRENT[:] = [me]
    criteria = orm.with_loader_criteria(Chart, lambda cls: readable(cls))
    return me.session.scalars(IDS.options(criteria))


def used_before(me):
    condition = me.filter()
    me.session.execute(IDS.where(condition))
    criteria = orm.with_loader_criteria(Chart, condition, include_aliases=True)
    return me.session.scalars(
        sa.select(ALIAS.id, Chart.id).where(ALIAS.id > Chart.id - 99).options(criteria)
    )


def by_its_chart(me):
    criteria = orm.with_loader_criteria(Note, Note.chart.has(me.filter()))
    return me.session.scalars(sa.select(Note.id).options(criteria))


EXACT = {
    "a select": lambda me: me.ids(IDS),
    "a query": lambda me: [it.id for it in me.query()],
    "a refresh": User.refreshed,
    "an alias": lambda me: me.ids(sa.select(ALIAS.id), include_aliases=True),
    "an alias with its own": lambda me: me.ids(sa.select(ALIAS.id).where(me.filter(ALIAS))),
    "an alias, by a filter that was used before": used_before,
    "a subquery": lambda me: me.ids(sa.select(IDS.subquery().c.id)),
    "a common table": lambda me: me.ids(sa.select(IDS.cte().c.id)),
    "a join": lambda me: me.ids(OF_WARDS.join(Ward.charts)),
    "a left join": lambda me: filter(None, me.ids(OF_WARDS.outerjoin(Ward.charts))),
    "a column in text": lambda me: me.ids(IDS.where(sa.text("charts.id > 0"))),
    "an update": lambda me: me.changed(sa.update(Chart).values(CHANGE)),
    "a filter in a subquery": by_its_chart,
    "a filter in a closure": in_a_closure,
    "a subclass": lambda me: me.ids(sa.select(Lab.id), include_aliases=True),
    "the rest of a subclass": User.rest_of_labs,
    "subclasses in a subquery": lambda me: me.ids(sa.select(ANY_KIND.id), include_aliases=True),
    "a filter outside a plain subquery": lambda me: me.outside(sa.select(TWIN)),
    "another schema's table": lambda me: me.ids(sa.select(Archived.id).where(Archived.id.in_(IDS))),
    "a constant": lambda me: me.ids(IDS.add_columns(sa.literal_column("'charts'"))),
    "a constant in text": lambda me: me.ids(IDS.where(sa.text("'notes' <> 'charts'"))),
    "a lazy load with criteria of its own": lambda me: me.everywhere(
        propagate_to_loaders=False
    ).loaded(),
    **{
        f"{it.__name__} of a subclass": lambda me, it=it: me.everywhere().loaded(
            it(Ward.charts.of_type(Lab))
        )
        for it in HEEDING
    },
    **{f"{it.__name__} and a commit": lambda me, it=it: me.committed(it) for it in HEEDING},
    **{
        f"{it.__name__} for known objects, and a commit": lambda me, it=it: me.committed(it, True)
        for it in HEEDING
    },
    **{
        f"{it.__name__} of a path, and a commit": lambda me, it=it: me.committed_path(it)
        for it in HEEDING
    },
    **{
        f"{it.__name__} of one, and a commit": lambda me, it=it: me.committed_notes(it)
        for it in HEEDING
    },
    **{
        f"{it.__name__}": lambda me, it=it: me.loaded(it(Ward.charts), me.criteria())
        for it in HEEDING
    },
    **{f"{it.__name__} of peers": lambda me, it=it: me.others(it) for it in HEEDING},
    **{
        f"{it.__name__} with and_": lambda me, it=it: me.loaded(it(Ward.charts.and_(me.filter())))
        for it in HEEDING
    },
}

REFUSED = {
    "an alias": lambda me: me.ids(sa.select(ALIAS.id)),
    "an inner option": lambda me: me.session.scalars(
        sa.select(IDS.options(me.criteria()).subquery().c.id)
    ),
    "a replaced column": lambda me: me.session.scalars(
        IDS.options(me.criteria()).with_only_columns(ALIAS.id)
    ),
    "Query.update": lambda me: me.query().update(CHANGE),
    "Query.delete": lambda me: me.query().delete(),
    "an update by key": lambda me: me.changed(sa.update(Chart), [{"id": 30, **CHANGE}]),
    "an update from": lambda me: me.changed(
        sa.update(Note).where(Note.chart_id == Chart.id).values(CHANGE)
    ),
    "an upsert": lambda me: me.changed(
        insert(Chart).values(id=30).on_conflict_do_update(["id"], set_=CHANGE)
    ),
    "orm.join": lambda me: me.ids(sa.select(Note.id).select_from(orm.join(Note, Chart))),
    "a full join": lambda me: me.ids(OF_WARDS.join(Ward.charts, full=True)),
    "a table beside a class": lambda me: me.ids(
        sa.select(TABLE.c.id, Ward.id).where(Ward.id == TABLE.c.ward_id)
    ),
    "a table by its name": lambda me: me.ids(sa.select(sa.table("charts", sa.column("id")).c.id)),
    "raw SQL": lambda me: me.ids(sa.select(Chart).from_statement(sa.text("SELECT * FROM charts"))),
    "a column of raw SQL": lambda me: me.ids(
        sa.select(sa.literal_column("(SELECT max(id) FROM charts)"), Ward.id)
    ),
    "a join that is spared": lambda me: me.loaded(
        orm.joinedload(Ward.charts), me.criteria(propagate_to_loaders=False)
    ),
    "a lazy load that is spared": lambda me: me.loaded(me.criteria(propagate_to_loaders=False)),
    "a subclass's table": lambda me: me.ids(sa.select(LABS.c.id)),
    "a subclass's table, joined by another key": lambda me: me.ids(
        sa.select(LABS.c.id, Chart.id).where(LABS.c.id == Chart.ward_id)
    ),
    "a subclass's update by key": lambda me: me.changed(
        sa.update(Lab), [{"id": 30, "result": "changed"}]
    ),
    **{f"{it.__name__} through the table": lambda me, it=it: me.noted(it) for it in HEEDING},
    "a filter outside a page": lambda me: me.outside(sa.select(TWIN).limit(3)),
    "a filter outside a count": lambda me: me.outside(sa.select(TWIN, sa.func.count().over())),
    "a filter outside a self-join": lambda me: me.outside(
        sa.select(TWIN, TABLE.c.id.label("other")).where(TABLE.c.id > TWIN.c.id)
    ),
    "the usual schema by its name": lambda me: me.ids(
        sa.select(sa.table("charts", sa.column("id"), schema="main").c.id)
    ),
    "a table in quotes": lambda me: me.ids(
        sa.select(sa.column("id")).select_from(sa.text("'charts'"))
    ),
    "immediateload": lambda me: me.loaded(orm.immediateload(Ward.charts.and_(me.filter()))),
    "contains_eager": lambda me: me.session.scalars(
        sa.select(Ward).join(Chart).options(orm.contains_eager(Ward.charts.and_(me.filter())))
    ),
    "a filter made in a lambda": made_in_a_lambda,
    "criteria in a closure": criteria_in_a_closure,
    "criteria from elsewhere": lambda me: from_elsewhere(
        me, lambda: IDS.options(orm.with_loader_criteria(Chart, lambda _: current()))
    ),
    "a condition from elsewhere": lambda me: from_elsewhere(
        me, lambda: IDS.where(lambda: current())
    ),
    "a statement from elsewhere": lambda me: from_elsewhere(
        me, lambda: sa.lambda_stmt(lambda: sa.select(Chart.id).where(current()))
    ),
}


@pytest.mark.parametrize("case", EXACT)
def test_each_user_in_turn_reaches_what_checks_allow(cache, engine, case):
    for name in [*MAY_READ, "ana"]:
        with orm.Session(engine) as session:
            assert sorted({*EXACT[case](User(cache, name, session))}) == MAY_READ[name], name


@pytest.mark.parametrize("case", REFUSED)
def test_what_a_filter_may_not_reach_is_refused_for_everybody(cache, engine, case):
    for name in MAY_READ:
        with orm.Session(engine) as session, pytest.raises(inforce.BadArgument):
            REFUSED[case](User(cache, name, session))


def test_another_users_filter_does_not_stand_in_for_the_criteria(cache, engine):
    with orm.Session(engine) as session:
        ana = User(cache, "ana", session)
        assert [*ana.ids(sa.select(ALIAS.id).where(ana.filter(ALIAS)))] == MAY_READ["ana"]
        with pytest.raises(inforce.BadArgument, match="another filter"):
            ana.ids(sa.select(ALIAS.id).where(ana.filter(ALIAS, "bo")))


def test_the_first_filter_of_a_process_outlasts_a_commit():
    """By then the mappers are in use, and have bound SQLAlchemy's own lazy loader."""
    script = """
from test_python_sql_options import *
engine = sa.create_engine("sqlite://")
Base.metadata.create_all(engine, [Ward.__table__, TABLE])
with orm.Session(engine) as session:
    session.add(Ward(id=1, charts=[Chart(id=10)]))
    session.commit()
    assert User(inforce.Fake().cache, "zed", session).committed(orm.lazyload) == []
"""
    subprocess.run([sys.executable, "-c", script], cwd=Path(__file__).parent, check=True)


@pytest.mark.xfail(strict=True, reason="an object keeps the options that first loaded it")
def test_a_path_from_an_object_that_was_loaded_before_keeps_its_filter(cache, engine):
    with orm.Session(engine) as session:
        known = session.scalars(sa.select(Ward)).all()
        assert known and User(cache, "zed", session).committed_path(orm.selectinload) == []


@pytest.mark.xfail(strict=True, reason="the lambda is never called again, so nothing of ours runs")
@pytest.mark.parametrize("engine", [500], indirect=True)
def test_a_lambda_that_first_returns_no_filter_is_not_kept_for_the_next_user(cache, engine):
    def charts(me):
        CURRENT[:] = [me]
        criteria = orm.with_loader_criteria(Chart, lambda cls: unless_root(cls))
        return [*me.session.scalars(IDS.options(criteria))]

    with orm.Session(engine) as session:
        assert charts(User(cache, "root", session)) == CHARTS
        with pytest.raises(inforce.BadArgument):
            charts(User(cache, "ana", session))


def unless_root(chart):
    return sa.true() if current().name == "root" else readable(chart)
