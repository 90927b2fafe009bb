"""A filter selects the rows that checks allow, in real databases and through every adapter."""

import itertools
import random
import uuid
from contextlib import ExitStack

import django
import inforce
import pytest
import sqlalchemy as sa
from cerbos.sdk.model import PlanResourcesFilter, PlanResourcesResponse
from cerbos_sqlalchemy import get_query
from django.conf import settings
from django.db import connections, models
from inforce import Field, Link, change
from postgres import running_postgres, url
from sqlalchemy.orm import DeclarativeBase

# Each column has values, and ids that a careless comparison would take for one of them.
ODD = ["a'b", 'a"b', "a\\b", "%s", "?", "@", "{a,b}", "NULL", "');DROP/**/TABLE/**/rows;--", "夜"]
UUIDS = [str(uuid.UUID(int=it << 100 | 0xABC)) for it in range(3)]
VALUES = {
    "id": [str(it) for it in range(-2, 118)],
    "ward": ["a", "A", "b", *ODD],
    "site": UUIDS,
    "team": ["1", "2", "3", str(2**63 - 1)],
}
LOOKALIKES = {
    "id": ["017", "+18", "19.0", "2e1", "-0", str(2**64 + 5), "x"],
    "ward": ["B", "á"],
    "site": [UUIDS[0].upper(), UUIDS[1].replace("-", ""), "x"],
    "team": ["01", "1.0", str(2**63)],
}
TYPES = {"id": "chart", "ward": "ward", "site": "site", "team": "team"}
COLUMNS = {"ward": Link("ward"), "site": Link("site"), "team": Link("team", many=True)}

SCHEMA = {
    "sqlite": """
        CREATE TABLE charts (id integer PRIMARY KEY, ward text COLLATE NOCASE, site char(32));
        CREATE TABLE teams (chart integer, team bigint)""",
    "postgresql": """
        CREATE COLLATION loose (provider = icu, locale = 'und-u-ks-level1', deterministic = false);
        CREATE TABLE charts (id integer PRIMARY KEY, ward varchar(40) COLLATE loose, site uuid);
        CREATE TABLE teams (chart integer, team bigint)""",
}


class Base(DeclarativeBase):
    pass


class Chart(Base):
    __tablename__ = "charts"
    id = sa.Column(sa.Integer, primary_key=True)
    ward = sa.Column(sa.String)
    site = sa.Column(sa.Uuid(as_uuid=False))


TEAMS = sa.Table(
    "teams", Base.metadata, sa.Column("chart", sa.Integer), sa.Column("team", sa.BigInteger)
)


def model(links):
    """A chart is read through any of its `links` or by its own tuple, unless any of them bars."""

    def kind(name, relations, **admitted):
        kinds = {it: {"directly_related_user_types": [{"type": admitted[it]}]} for it in admitted}
        own = {it: {"this": {}} for it in admitted}
        return {"type": name, "relations": own | relations, "metadata": {"relations": kinds}}

    def anywhere(relation):
        own = {"computedUserset": {"relation": relation}}
        linked = [{"tupleToUserset": {"tupleset": {"relation": it}, **own}} for it in links]
        return {"union": {"child": [own, *linked]}}

    can_read = {"difference": {"base": anywhere("reads"), "subtract": anywhere("barred")}}
    people = {"reads": "user", "barred": "user"}
    chart = kind("chart", {"can_read": can_read}, **people, **{it: it for it in links})
    types = [{"type": "user"}, chart, *(kind(it, {}, **people) for it in links)]
    return {"schema_version": "1.1", "type_definitions": types}


def store_of(links, tuples):
    fake = inforce.Fake()
    fake.admin.write([change.create_store("s")])
    fake.admin.write([change.write_model("s", model(links))])
    for link in links:
        fake.admin.write([change.supply("s", f"chart#{link}")])
    fake.admin.write([change.write_tuple("s", *it) for it in tuples])
    return fake.cache.store("s")


def random_tuples(names):
    draw = random.Random(7)
    for user, relation, name in itertools.product(range(40), ["reads", "barred"], names):
        for id in draw.sample(VALUES[name], draw.choice([0, 0, 1, 2])) + LOOKALIKES[name]:
            if user > 0 and draw.random() < 0.7:
                yield f"user:{user}", relation, f"{TYPES[name]}:{id}"


def random_rows():
    draw = random.Random(8)
    for id in VALUES["id"]:
        single = {it: draw.choice([*VALUES[it], None]) for it in ("ward", "site")}
        yield {"id": id, **single, "team": draw.sample(VALUES["team"], draw.randrange(3))}


ROWS = list(random_rows())


def allowed(store, user, names):
    def links(row):
        values = {it: row[it] if it == "team" else filter(None, [row[it]]) for it in names}
        return {name: [f"{name}:{it}" for it in values[name]] for name in names}

    return [
        int(it["id"])
        for it in ROWS
        if store.check(user, "can_read", f"chart:{it['id']}", links=links(it))
    ]


@pytest.fixture(scope="module")
def engines(tmp_path_factory):
    file = tmp_path_factory.mktemp("sqlite") / "charts.db"
    with ExitStack() as stack:
        home = stack.enter_context(running_postgres())
        urls = {"sqlite": f"sqlite:///{file}", "postgresql": url(home)}
        engines = {name: sa.create_engine(it) for name, it in urls.items()}
        for name, engine in engines.items():
            stack.callback(engine.dispose)
            with engine.begin() as database:
                for statement in SCHEMA[name].split(";"):
                    database.exec_driver_sql(statement)
                charts = [
                    {"id": int(it["id"]), "ward": it["ward"], "site": it["site"]} for it in ROWS
                ]
                teams = [
                    {"chart": int(it["id"]), "team": int(t)} for it in ROWS for t in it["team"]
                ]
                database.execute(sa.insert(Chart), charts)
                database.execute(sa.insert(TEAMS), teams)
        own = {"sqlite": {"NAME": file}, "postgresql": {"NAME": "postgres", "USER": "postgres"}}
        backends = {"sqlite": "sqlite3", "postgresql": "postgresql"}
        databases = {
            it: {"ENGINE": f"django.db.backends.{backends[it]}", "HOST": home, **own[it]}
            for it in own
        }
        settings.configure(DATABASES={"default": {}, **databases})
        django.setup()
        stack.callback(connections.close_all)
        yield engines


@pytest.fixture(scope="module")
def django_models(engines):
    class Record(models.Model):
        id = models.IntegerField(primary_key=True)
        ward = models.CharField(max_length=40, null=True)
        site = models.UUIDField(null=True)
        Meta = type("Meta", (), {"app_label": "records", "db_table": "charts"})

    class Team(models.Model):
        chart = models.ForeignKey(Record, models.CASCADE, db_column="chart")
        team = models.BigIntegerField(primary_key=True)
        Meta = type("Meta", (), {"app_label": "records", "db_table": "teams"})

    return Record, Team


@pytest.fixture(params=["sqlite", "postgresql"])
def engine(request, engines):
    return engines[request.param]


def ids(engine, query):
    with engine.connect() as database:
        return sorted(database.scalars(query))


@pytest.fixture(params=["sql", "sqlalchemy", "django"])
def select(request, engine, django_models):
    def by_sql(plan):
        team = Field("t.team", "integer", from_="teams t", where="t.chart = c.id OR 1 = 0")
        text, params = plan.sql(
            engine.name, id=Field("c.id", "integer"), site=Field(type="uuid"), team=team
        )
        with engine.connect() as database:
            query = f"SELECT id FROM charts c WHERE {text}"
            return sorted(it for (it,) in database.connection.cursor().execute(query, params))

    def by_sqlalchemy(plan):
        chart = sa.orm.aliased(Chart)
        team = sa.select(TEAMS.c.team).where(TEAMS.c.chart == chart.id)
        condition = plan.sqlalchemy(id=chart.id, ward=chart.ward, site=chart.site, team=team)
        return ids(engine, sa.select(chart.id).where(condition))

    def by_django(plan):
        record, team = django_models
        teams = team.objects.filter(chart=models.OuterRef("pk")), "team"
        condition = plan.django(id="pk", ward="ward", site="site", team=teams)
        return sorted(
            record.objects.using(engine.name).filter(condition).values_list("id", flat=True)
        )

    return {"sql": by_sql, "sqlalchemy": by_sqlalchemy, "django": by_django}[request.param]


def test_nulls_lookalikes_and_hostile_ids_select_what_checks_allow(select):
    store, seen = store_of(COLUMNS, random_tuples(TYPES)), 0
    for user in (f"user:{it}" for it in range(40)):
        expected = allowed(store, user, COLUMNS)
        assert select(store.plan(user, "can_read", "chart", columns=COLUMNS)) == expected, user
        seen += len(expected)
    assert 0.1 < seen / (40 * len(ROWS)) < 0.9


def test_more_ids_than_a_statement_has_parameters(select):
    store = store_of(COLUMNS, [("user:a", "reads", f"chart:{it}") for it in range(100, 70_100)])
    assert select(store.plan("user:a", "can_read", "chart", columns=COLUMNS)) == [*range(100, 118)]


def test_the_adapter_of_cerbos_takes_its_form(engine):
    store = store_of(["site"], random_tuples(["id", "site"]))
    attributes = {"request.resource.id": Chart.id, "request.resource.attr.site": Chart.site}
    for user in (f"user:{it}" for it in range(40)):
        plan = store.plan(user, "can_read", "chart", columns={"site": Link("site")})
        tree = PlanResourcesFilter.from_dict(plan.cerbos(id="integer", site="uuid"))
        reply = PlanResourcesResponse("", "can_read", "chart", "", filter=tree)
        query = get_query(reply, Chart, attributes, null_attribute_representation="explicit")
        assert ids(engine, query.with_only_columns(Chart.id)) == allowed(store, user, ["site"])


def test_a_wrong_table_is_an_error_even_for_somebody_who_sees_nothing(engines):
    store = store_of(COLUMNS, [("user:a", "reads", "chart:1")])
    plan = store.plan("user:b", "can_read", "chart", columns=COLUMNS)
    joined = {"id": Chart.id, "ward": Chart.ward, "site": Chart.site, "team": TEAMS.c.team}
    team = Field(from_="teams")
    for mistake in [
        lambda: plan.sql("sqlite"),
        lambda: plan.sql("sqlite", team=team, wards="ward"),
        lambda: plan.sql("sqlite", team=team, ward=team),
        lambda: plan.sql("sqlite", ":1", team=team),
        lambda: plan.sql("mysql", team=team),
        lambda: plan.sqlalchemy(**joined),
        lambda: plan.sqlalchemy(id=Chart.id),
        lambda: plan.django(id="pk", ward="ward", site="site", team="team__team"),
    ]:
        with pytest.raises(inforce.BadArgument):
            mistake()
    with pytest.raises(TypeError):
        bool(plan)


def test_sqlite_uses_an_index_and_notices_a_misspelt_column(engines):
    tuples = [("user:a", "reads", "chart:1"), ("user:a", "barred", "ward:1")]
    plan = store_of(["ward"], tuples).plan(
        "user:a", "can_read", "chart", columns={"w": Link("ward")}
    )
    with engines["sqlite"].connect() as database:
        query = sa.select(Chart.id).where(plan.sqlalchemy(id=Chart.id, w=Chart.ward))
        compiled = query.compile(database)
        params = tuple(compiled.params[it] for it in compiled.positiontup)
        steps = database.exec_driver_sql(f"EXPLAIN QUERY PLAN {compiled}", params).all()
        assert "SEARCH charts USING INTEGER PRIMARY KEY" in str(steps)
        text, params = plan.sql("sqlite")
        with pytest.raises(sa.exc.OperationalError, match="no such column"):
            database.exec_driver_sql(f"SELECT id FROM charts WHERE {text}", tuple(params))
