"""A filter in SQLAlchemy's options or lambdas is exact for the statement that runs, or an error."""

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


class Chart(Base):
    __tablename__ = "charts"
    id = sa.Column(sa.Integer, primary_key=True)
    ward_id = sa.Column(sa.ForeignKey("wards.id"))
    ward = orm.relationship(Ward, back_populates="charts")
    summary = sa.Column(sa.String)
    others = orm.relationship(
        "Chart", primaryjoin=orm.remote(orm.foreign(id)) > id - 99, viewonly=True, uselist=True
    )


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
    Base.metadata.create_all(engine)
    with orm.Session(engine) as session, session.begin():
        session.add_all(Ward(id=it) for it in (1, 2, 3))
        session.add_all(Chart(id=it, ward_id=it // 10) for it in CHARTS)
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

    def others(self, load):
        charts = self.ids(sa.select(Chart).options(load(Chart.others))).unique()
        return [other.id for chart in charts for other in chart.others]

    def refreshed(self):
        charts = self.query().all()
        self.session.expire_all()
        return [it.id for it in charts]


ALIAS = orm.aliased(Chart)
TABLE = Chart.__table__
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
