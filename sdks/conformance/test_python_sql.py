"""A filter selects the rows that checks allow, in real databases and through every adapter."""

import enum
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
from django.apps.registry import Apps
from django.conf import settings
from django.db import connections, models
from django.db.models.fields.json import KT
from django.db.models.functions import Cast, Coalesce, RowNumber
from inforce import Field, Link, change
from postgres import running_postgres, url
from sqlalchemy import orm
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
    def by_sql(plan, negated=False):
        team = Field("t.team", "integer", from_="teams t", where="t.chart = c.id OR 1 = 0")
        text, params = plan.sql(
            engine.name, id=Field("c.id", "integer"), site=Field(type="uuid"), team=team
        )
        with engine.connect() as database:
            query = f"SELECT id FROM charts c WHERE {'NOT' if negated else ''} {text}"
            return sorted(it for (it,) in database.connection.cursor().execute(query, params))

    def by_sqlalchemy(plan, negated=False):
        chart = sa.orm.aliased(Chart)
        team = sa.select(TEAMS.c.team).where(TEAMS.c.chart == chart.id)
        condition = plan.sqlalchemy(id=chart.id, ward=chart.ward, site=chart.site, team=team)
        return ids(engine, sa.select(chart.id).where(~condition if negated else condition))

    def by_django(plan, negated=False):
        record, team = django_models
        teams = team.objects.filter(chart=models.OuterRef("pk")), "team"
        condition = plan.django(id="pk", ward="ward", site="site", team=teams)
        records = record.objects.using(engine.name).values_list("id", flat=True)
        return sorted(records.exclude(condition) if negated else records.filter(condition))

    return {"sql": by_sql, "sqlalchemy": by_sqlalchemy, "django": by_django}[request.param]


def test_nulls_lookalikes_and_hostile_ids_select_what_checks_allow(select):
    store, seen = store_of(COLUMNS, random_tuples(TYPES)), 0
    for user in (f"user:{it}" for it in range(40)):
        expected = allowed(store, user, COLUMNS)
        assert select(store.plan(user, "can_read", "chart", columns=COLUMNS)) == expected, user
        seen += len(expected)
    assert 0.1 < seen / (40 * len(ROWS)) < 0.9


# The provider's users, each with other spellings of hers and with other people's names.
PEOPLE = {
    "Ida.Li": ["ida.li", "iDA.lI", "İDA.Lı", "i\u0307da.li", "ida.lie", "ída.li"],
    "Иван": ["ИВан", "иваН", "Нина", "Ива", "Ян"],
    "Weiß": ["WEIẞ", "weiſS", "wEISs", "weis", "weißs"],
    "Nguyệt": ["nguYỆt", "NguyE\u0302\u0323t", "nguyÊ\u0323T", "Nguyet", "Nguyêt"],
    "Οδυσσεύς": ["ΟΔΥσςΕΎΣ", "οδυσσευ\u0301σ", "Οδυσσευς"],
    "corp\\Zoë": ["CORP\\zoË", "corp\\zoe", "corp\\zo\\303\\253"],
    "민수": ["\u1106\u1175\u11ab수", "순미"],
    "4711": ["47110"],
}
BARRED = [None, *PEOPLE, *itertools.chain(*PEOPLE.values())]


def open_notes():
    """Everybody reads each note, unless its row bars them."""

    def admits(**kind):
        return {"directly_related_user_types": [{"type": "user", **kind}]}

    can_read = {"base": {"this": {}}, "subtract": {"computedUserset": {"relation": "barred"}}}
    note = {
        "type": "note",
        "relations": {"barred": {"this": {}}, "can_read": {"difference": can_read}},
        "metadata": {"relations": {"barred": admits(), "can_read": admits(wildcard={})}},
    }
    fake = inforce.Fake()
    for it in [
        change.create_store("s"),
        change.write_model(
            "s", {"schema_version": "1.1", "type_definitions": [{"type": "user"}, note]}
        ),
        {"op": "add_people", "users": [*PEOPLE]},
        *(change.write_tuple("s", "user:*", "can_read", f"note:{it}") for it in range(len(BARRED))),
    ]:
        fake.admin.write([it])
    return fake.cache.store("s")


def test_a_row_that_blocks_a_person_in_any_case_is_left_out(engine, django_models):
    class Memo(models.Model):
        id = models.IntegerField(primary_key=True)
        barred = models.TextField(null=True)
        Meta = type("Meta", (), {"app_label": "memos", "db_table": "memos", "apps": Apps()})

    columns = sa.Column("id", sa.Integer), sa.Column("barred", sa.Text)
    memos = sa.Table("memos", sa.MetaData(), *columns)
    with engine.begin() as database:
        memos.create(database)
        database.execute(memos.insert().values(list(enumerate(BARRED))))
    store, bars, found = open_notes(), memos.alias(), Memo.objects.using(engine.name)
    for person, many in itertools.product(PEOPLE, [False, True]):
        user = f"user:{person}"
        links = [{"barred": [f"user:{it}"] if it else []} for it in BARRED]
        checks = [
            store.check(user, "can_read", f"note:{n}", links=it) for n, it in enumerate(links)
        ]
        expected = [nth for nth, it in enumerate(checks) if it]
        assert BARRED.index(person) not in expected
        assert {0, BARRED.index(PEOPLE[person][-1])} <= {*expected}
        assert person == "4711" or BARRED.index(PEOPLE[person][0]) not in expected
        plan = store.plan(user, "can_read", "note", columns={"barred": Link("barred", many=many)})

        barred = Field("b.barred", from_="memos b", where="b.id = memos.id") if many else "barred"
        text, params = plan.sql(engine.name, id=Field(type="integer"), barred=barred)
        with engine.begin() as database:
            cursor = database.connection.cursor()
            rows = cursor.execute(f"SELECT id FROM memos WHERE {text}", params)
            assert sorted(it for (it,) in rows) == expected, person
        barred = sa.select(bars.c.barred).where(bars.c.id == memos.c.id) if many else memos.c.barred
        condition = plan.sqlalchemy(id=memos.c.id, barred=barred)
        assert ids(engine, sa.select(memos.c.id).where(condition)) == expected, person
        barred = (found.filter(pk=models.OuterRef("pk")), "barred") if many else "barred"
        rows = found.filter(plan.django(id="pk", barred=barred)).values_list("id", flat=True)
        assert sorted(rows) == expected, person


def test_the_form_of_cerbos_is_refused_if_a_row_may_block_another_spelling():
    def plan(user):
        return open_notes().plan(user, "can_read", "note", columns={"barred": Link("barred")})

    with pytest.raises(inforce.BadArgument, match="cannot ignore case"):
        plan("user:Ida.Li").cerbos()
    for user in ["user:4711", "user:Guest"]:
        assert plan(user).cerbos()["kind"] == "KIND_CONDITIONAL"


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


def hold_to_checks(printed, select):
    """Row n has the ward `printed[n]`, or none. `select` runs a plan, whose column may be many."""
    wards = [f"ward:{it}" for it in printed if it is not None]
    tuples = [(f"user:in{nth}", "reads", it) for nth, it in enumerate(wards)]
    for nth, ward in enumerate(wards):
        tuples += [(f"user:out{nth}", "reads", f"chart:{it}") for it in range(len(printed))]
        tuples += [(f"user:out{nth}", "barred", ward)]
    store = store_of(["ward"], tuples)
    for user, many in itertools.product(sorted({it[0] for it in tuples}), [False, True]):
        links = [{"ward": None if it is None else f"ward:{it}"} for it in printed]
        rows = [(nth, f"chart:{nth}", it) for nth, it in enumerate(links)]
        expected = [n for n, chart, it in rows if store.check(user, "can_read", chart, links=it)]
        assert 0 < len(expected) < len(printed)
        plan = store.plan(user, "can_read", "chart", columns={"ward": Link("ward", many=many)})
        assert sorted(select(plan, many)) == expected, (user, many)


NUMBERS = [4, -7, 2**63 - 1]
KEYS = [uuid.UUID(it) for it in UUIDS]


@pytest.mark.parametrize(
    "declared, value, kind, stored, printed",
    [
        *(
            (declared, value, kind, NUMBERS, NUMBERS)
            for declared in ["integer", "text", "numeric", ""]
            for value in ["@", "coalesce(@, @)", "json_extract(json_array(@), '$[0]')"]
            for kind in ["integer", "text"]
        ),
        ("real", "@", "integer", [4, 5], [4, 5]),
        ("text COLLATE RTRIM", "@", "text", ["4", "04", "4.0"], ["4", "04", "4.0"]),
        ("blob", "@", "text", [b"a", b"A"], ["a", "A"]),
        ("blob", "@", "uuid", [it.bytes for it in KEYS], KEYS),
        ("text", "@", "uuid", [str(it).upper() for it in KEYS], KEYS),
        ("text", "coalesce(@, @)", "uuid", [it.hex.upper() for it in KEYS], KEYS),
    ],
)
def test_sqlite_matches_an_id_however_it_keeps_it(declared, value, kind, stored, printed):
    def select(plan, many):
        rows = {"from_": "t m", "where": "m.id = t.id"} if many else {}
        ward = Field(value.replace("@", "m.v" if many else "t.v"), kind, **rows)
        text, params = plan.sql("sqlite", id=Field("t.id", "integer"), ward=ward)
        found = database.exec_driver_sql(f"SELECT id FROM t WHERE {text}", tuple(params))
        return found.scalars()

    with sa.create_engine("sqlite://").connect() as database:
        database.exec_driver_sql(f"CREATE TABLE t (id integer, v {declared})")
        database.exec_driver_sql("INSERT INTO t VALUES (?, ?)", list(enumerate([*stored, None])))
        hold_to_checks([*printed, None], select)


class Ward(str, enum.Enum):
    GENERAL = "general"
    PSYCHIATRY = "psychiatry"


class Plain(sa.TypeDecorator):
    impl, cache_ok = sa.String, True


class Hex(sa.TypeDecorator):
    impl, cache_ok = sa.CHAR(32), True

    def process_bind_param(self, value, dialect):
        return value and value.hex


class Native(sa.TypeDecorator):
    impl, cache_ok = sa.String, True

    def load_dialect_impl(self, dialect):
        return sa.Uuid(as_uuid=False)


class Shouted(sa.String):
    def bind_processor(self, dialect):
        return lambda it: it and it.upper()


LABELS = [it.value for it in Ward]
ALCHEMY = {
    "big integer": (sa.BigInteger, NUMBERS, lambda it: it),
    "coalesce": (sa.BigInteger, NUMBERS, lambda it: sa.func.coalesce(it, it)),
    "case": (sa.Integer, [4, 5], lambda it: sa.case((it > sa.literal(0), it))),
    "cast": (sa.Integer, [4, 5], lambda it: sa.cast(it, sa.String)),
    "uuid": (sa.Uuid, KEYS, lambda it: it),
    "uuid in hex": (sa.Uuid(native_uuid=False), KEYS, lambda it: it),
    "coerced": (Hex, KEYS, lambda it: sa.type_coerce(it, sa.Uuid(native_uuid=False))),
    "variant": (sa.String().with_variant(sa.Uuid(as_uuid=False), "sqlite"), UUIDS, lambda it: it),
    "plain decorator": (Plain, ["a", "A", "%s"], lambda it: it),
    "decorator by dialect": (Native, UUIDS, lambda it: it),
    "enum of strings": (sa.Enum(*LABELS, name="labels"), LABELS, lambda it: it),
    "enum by value": (sa.Enum(Ward, values_callable=lambda _: LABELS), LABELS, lambda it: it),
}


@pytest.mark.parametrize("case", ALCHEMY)
def test_sqlalchemy_is_exact_for_the_types_that_it_takes(engine, case):
    kind, values, expression = ALCHEMY[case]
    table = sa.Table("typed", sa.MetaData(), sa.Column("id", sa.Integer), sa.Column("v", kind))

    def select(plan, many):
        other = table.alias()
        rows = sa.select(expression(other.c.v)).where(other.c.id == table.c.id)
        condition = plan.sqlalchemy(id=table.c.id, ward=rows if many else expression(table.c.v))
        return database.scalars(sa.select(table.c.id).where(condition))

    with engine.connect() as database:
        table.create(database)
        database.execute(table.insert(), [{"id": n, "v": v} for n, v in enumerate([*values, None])])
        try:
            hold_to_checks([*values, None], select)
        finally:
            database.rollback()
            table.drop(database, checkfirst=True)
            database.commit()


def test_sqlalchemy_refuses_what_it_cannot_hold_to_the_ids():
    store = store_of(["ward"], [("user:a", "reads", "chart:1")])
    teams = sa.select(TEAMS.c.team)
    kinds = [Hex(), Shouted(), sa.Enum(Ward), sa.String().with_variant(Hex(), "postgresql")]
    latest = teams.ext(sa.dialects.postgresql.distinct_on(TEAMS.c.chart))
    for ward in [*(sa.column("v", it) for it in kinds), teams.limit(1), teams.offset(1), latest]:
        link = Link("ward", many=isinstance(ward, sa.Select))
        plan = store.plan("user:b", "can_read", "chart", columns={"ward": link})
        with pytest.raises(inforce.BadArgument):
            plan.sqlalchemy(id=Chart.id, ward=ward)


class Membership(Base):
    __table__ = TEAMS
    __mapper_args__ = {"primary_key": list(TEAMS.c)}


@pytest.mark.parametrize("team", [TEAMS.c, Membership], ids=["core", "orm"])
def test_sqlalchemy_reads_all_of_a_rows_values_whatever_the_query_joins(engine, team):
    store = store_of(["team"], [("user:a", "reads", "team:1"), ("user:a", "barred", "team:2")])
    plan = store.plan("user:a", "can_read", "chart", columns={"team": COLUMNS["team"]})
    expected = allowed(store, "user:a", ["team"])
    assert 0 < len(expected) < sum("1" in it["team"] for it in ROWS)

    def visible(rows):
        return plan.sqlalchemy(id=Chart.id, team=rows)

    charts = sa.select(Chart.id)
    direct = sa.select(team.team).where(team.chart == Chart.id)
    search = charts.join(TEAMS, team.chart == Chart.id).where(team.team == 1)
    assert ids(engine, search.where(visible(direct))) == expected

    link = TEAMS.alias()
    nested = sa.exists().where(link.c.chart == Chart.id, visible(direct))
    assert ids(engine, charts.where(nested)) == expected

    bridged = sa.select(team.team).where(team.team == link.c.team, link.c.chart == Chart.id)
    assert ids(engine, search.where(visible(bridged))) == expected
    search = charts.join(link, link.c.chart == Chart.id).where(link.c.team == 1)
    joined = sa.select(team.team).join(link, team.team == link.c.team)
    for rows in [bridged.correlate(Chart), joined.where(link.c.chart == Chart.id)]:
        assert ids(engine, search.where(visible(rows))) == expected
    with pytest.raises(inforce.BadArgument, match="correlate"):
        ids(engine, search.where(visible(bridged)))


def test_sqlalchemy_reaches_many_values_through_a_table_that_the_query_joins(engine):
    store = store_of(["team"], [("user:a", "reads", "team:1"), ("user:a", "barred", "team:2")])
    plan = store.plan("user:a", "can_read", "chart", columns={"team": COLUMNS["team"]})
    parent = orm.aliased(Chart)
    rows = sa.select(TEAMS.c.team).where(TEAMS.c.chart == parent.id)
    query = sa.select(Chart.id).outerjoin(parent, parent.id == Chart.id)
    listed = ids(engine, query.where(plan.sqlalchemy(id=Chart.id, team=rows)))
    assert listed == allowed(store, "user:a", ["team"])


@pytest.mark.parametrize("team", [TEAMS.c, Membership], ids=["core", "orm"])
def test_sqlalchemy_refuses_many_values_that_only_their_own_table_ties_to_the_row(engine, team):
    store = store_of(["team"], [("user:a", "reads", "team:1")])
    plan = store.plan("user:a", "can_read", "chart", columns={"team": COLUMNS["team"]})
    link = TEAMS.alias()
    rows = sa.select(team.team).where(link.c.chart == team.chart)
    search = sa.select(Chart.id).distinct().join(TEAMS, team.chart == Chart.id)
    with pytest.raises(inforce.BadArgument, match="correlate"):
        ids(engine, search.where(plan.sqlalchemy(id=Chart.id, team=rows)))
    listed = ids(engine, search.where(plan.sqlalchemy(id=Chart.id, team=rows.correlate(TEAMS))))
    assert listed == allowed(store, "user:a", ["team"])


@pytest.mark.parametrize("team", [TEAMS.c, Membership], ids=["core", "orm"])
def test_sqlalchemy_refuses_many_values_that_are_the_same_for_every_row(engine, team):
    store = store_of(["team"], [("user:a", "reads", "team:1")])
    plan = store.plan("user:a", "can_read", "chart", columns={"team": COLUMNS["team"]})

    def select(rows):
        return ids(engine, sa.select(Chart.id).where(plan.sqlalchemy(id=Chart.id, team=rows)))

    highest = sa.select(team.team).where(team.chart == Chart.id).order_by(team.team.desc()).limit(1)
    for untied in [
        sa.select(team.team),
        sa.select(team.team).join(Chart, team.chart == Chart.id).correlate(Chart),
        sa.select(highest.subquery().c.team),
    ]:
        with pytest.raises(inforce.BadArgument, match="every row"):
            select(untied)

    expected = [int(it["id"]) for it in ROWS if it["team"] == ["1"]]
    assert expected and select(sa.select(highest.correlate(Chart).subquery().c.team)) == expected


def test_sqlalchemy_takes_many_values_from_a_function_of_the_row(engine):
    store = store_of(["team"], [("user:a", "reads", "team:1")])
    plan = store.plan("user:a", "can_read", "chart", columns={"team": COLUMNS["team"]})
    if engine.name == "sqlite":
        each = sa.func.json_each(sa.func.json_array(Chart.id))
        value = each.table_valued(sa.column("value", sa.Integer)).c.value
    else:
        array = sa.func.array_fill(Chart.id, sa.text("ARRAY[1]"))
        value = sa.func.unnest(array, type_=sa.Integer).column_valued()
    visible = plan.sqlalchemy(id=Chart.id, team=sa.select(value))
    assert ids(engine, sa.select(Chart.id).where(visible)) == [1]


class Paged(Base):
    __table__ = Chart.__table__
    peers = orm.relationship(
        Chart,
        primaryjoin=orm.remote(orm.foreign(Chart.__table__.c.id)) >= Chart.__table__.c.id - 200,
        viewonly=True,
        uselist=True,
        order_by=Chart.id,
    )


def test_sqlalchemy_refuses_a_relationship_in_place_of_a_column():
    store = store_of(["ward"], [("user:a", "reads", "chart:1")])
    plan = store.plan("user:a", "can_read", "chart", columns={"ward": Link("ward")})
    with pytest.raises(inforce.BadArgument, match="relationship"):
        plan.sqlalchemy(id=Paged.id, ward=Paged.peers)


def test_sqlalchemy_pages_and_loads_with_each_users_own_ids(engine):
    def peers(session, option):
        query = sa.select(Paged).where(Paged.id == 1).options(option)
        return session.scalars(query).unique().one().peers

    def page(session, condition):
        query = sa.select(Paged).where(condition).options(orm.joinedload(Paged.peers)).limit(5)
        return session.scalars(query).unique()

    loaders = [orm.selectinload, orm.subqueryload, orm.lazyload]
    queries = [
        page,
        lambda session, it: session.scalars(sa.lambda_stmt(lambda: sa.select(Chart).where(it))),
        lambda session, it: session.scalars(
            sa.select(Chart).options(orm.with_loader_criteria(Chart, it))
        ),
        *(
            lambda session, it, load=load: peers(session, load(Paged.peers.and_(it)))
            for load in loaders
        ),
    ]
    store = store_of(["ward"], [(f"user:{it}", "reads", f"chart:{it}") for it in range(4)])
    for (nth, query), user in itertools.product(enumerate(queries), range(5)):
        condition = store.plan(f"user:{user}", "reads", "chart").sqlalchemy(id=Chart.id)
        with orm.Session(engine) as session:
            assert [it.id for it in query(session, condition)] == [user][: user < 4], nth


def test_sqlalchemy_sends_postgresql_a_new_text_for_each_plan(engines):
    store, sent = store_of(["ward"], [("user:a", "reads", "chart:1")]), set()
    with engines["postgresql"].connect() as database:
        sa.event.listen(database, "before_cursor_execute", lambda *it: sent.add(it[2]))
        for _ in range(3):
            condition = store.plan("user:a", "reads", "chart").sqlalchemy(id=Chart.id)
            database.execute(sa.select(Chart.id).where(condition))
    assert len(sent) == 3


class Prefixed(models.CharField):
    def get_prep_value(self, value):
        return value and f"w-{value}"


def test_django_is_exact_for_the_fields_that_it_takes_and_refuses_others(engine):
    # A relation can be followed backwards only within an installed app, which any package can be.
    meta = type("Meta", (), {"apps": Apps(["inforce"]), "app_label": "inforce"})

    def define(name, **fields):
        fields |= {"id": models.IntegerField(primary_key=True), "Meta": meta}
        return type(name, (models.Model,), {"__module__": __name__, **fields})

    site = define("Site", key=models.UUIDField(unique=True))
    row = define(
        "Row",
        number=models.BigIntegerField(null=True),
        site=models.ForeignKey(site, models.CASCADE, to_field="key", null=True),
        data=models.JSONField(),
        code=Prefixed(max_length=9, null=True),
    )
    with connections[engine.name].schema_editor() as editor:
        editor.create_model(site)
        editor.create_model(row)
    sites, rows = (it.objects.using(engine.name) for it in (site, row))
    for nth, number in enumerate([4, 5, 6]):
        linked = sites.create(id=number, key=KEYS[nth])
        rows.create(id=nth, number=number, site=linked, data={"ward": number}, code=str(number))
    rows.create(id=3, data={})

    def hold(printed, field):
        def select(plan, many):
            ward = (rows.filter(pk=models.OuterRef("pk")), field) if many else field
            return rows.filter(plan.django(id="pk", ward=ward)).values_list("pk", flat=True)

        hold_to_checks([*printed, None], select)

    as_text = Cast("number", models.TextField())
    for field in ["number", "site__id", Coalesce("number", "number"), KT("data__ward"), as_text]:
        hold([4, 5, 6], field)
    hold(KEYS, "site")
    hold(["w-4", "w-5", "w-6"], models.ExpressionWrapper(models.F("code"), models.TextField()))
    with pytest.raises(inforce.BadArgument):
        hold([4, 5, 6], "code")

    def through_a_join(plan, many):
        joined = sites.filter(row__pk=models.OuterRef("pk")), "row__number"
        condition = plan.django(id="pk", ward=joined if many else "number")
        return rows.filter(condition).values_list("pk", flat=True)

    rows.filter(pk=1).update(site=KEYS[0])
    hold_to_checks([4, 5, 6, None], through_a_join)


def test_django_refuses_a_queryset_that_picks_among_its_rows(engine, django_models):
    record, team = django_models
    store = store_of(["team"], [("user:a", "reads", "team:1")])
    plan = store.plan("user:a", "can_read", "chart", columns={"team": COLUMNS["team"]})

    def select(rows):
        charts = record.objects.using(engine.name).filter(plan.django(id="pk", team=(rows, "team")))
        return sorted(charts.values_list("id", flat=True))

    teams = team.objects.filter(chart=models.OuterRef("pk"))
    rank = models.Window(RowNumber(), partition_by="chart", order_by="-team")
    for highest in [
        teams.annotate(rank=rank).filter(rank=1),
        teams.order_by("chart", "-team").distinct("chart"),
        teams.order_by("-team")[:1],
    ]:
        with pytest.raises(inforce.BadArgument):
            select(highest)

    others = team.objects.filter(chart=models.OuterRef("chart")).order_by("-team")
    expected = [int(it["id"]) for it in ROWS if it["team"] == ["1"]]
    assert expected
    assert select(teams.filter(pk__in=others.values("pk")[:1])) == expected


def test_django_refuses_many_values_that_are_the_same_for_every_row(engine, django_models):
    record, team = django_models
    store = store_of(["team"], [("user:a", "reads", "team:1")])
    plan = store.plan("user:a", "can_read", "chart", columns={"team": COLUMNS["team"]})

    def select(chart):
        highest = team.objects.filter(chart=chart).order_by("-team").values("pk")[:1]
        visible = plan.django(id="pk", team=(team.objects.filter(pk__in=highest), "team"))
        return sorted(it.id for it in record.objects.using(engine.name).filter(visible).only("id"))

    with pytest.raises(inforce.BadArgument, match="every row"):
        select(models.OuterRef("pk"))
    expected = [int(it["id"]) for it in ROWS if it["team"] == ["1"]]
    assert expected and select(models.OuterRef(models.OuterRef("pk"))) == expected


def test_the_form_of_cerbos_keeps_a_block_whose_column_has_no_stated_type(engine):
    tuples = [("user:a", "reads", f"site:{it}") for it in UUIDS]
    tuples += [("user:a", "barred", f"chart:{it}") for it in range(50)]
    store = store_of(["site"], tuples)
    plan = store.plan("user:a", "can_read", "chart", columns={"site": Link("site")})
    tree = PlanResourcesFilter.from_dict(plan.cerbos())
    reply = PlanResourcesResponse("", "can_read", "chart", "", filter=tree)
    for id in [Chart.id, sa.cast(Chart.id, sa.String)]:
        attributes = {"request.resource.id": id, "request.resource.attr.site": Chart.site}
        query = get_query(reply, Chart, attributes, null_attribute_representation="explicit")
        assert ids(engine, query.with_only_columns(Chart.id)) == allowed(store, "user:a", ["site"])


def test_django_refuses_several_values_in_a_column_that_is_not_many(engine):
    meta = type("Meta", (), {"apps": Apps(["inforce"]), "app_label": "inforce"})

    def define(name, **fields):
        fields |= {"id": models.IntegerField(primary_key=True), "Meta": meta}
        return type(name, (models.Model,), {"__module__": __name__, **fields})

    unit = define("Unit")
    case = define("Case", units=models.ManyToManyField(unit))
    stay = define("Stay", case=models.ForeignKey(case, models.CASCADE), ward=models.IntegerField())
    bed = define("Bed", case=models.OneToOneField(case, models.CASCADE))
    with connections[engine.name].schema_editor() as editor:
        for it in (unit, case, stay, bed):
            editor.create_model(it)
    units, cases, stays, beds = (it.objects.using(engine.name) for it in (unit, case, stay, bed))
    units.create(id=1).case_set.set([cases.create(id=it) for it in range(3)])
    for nth, ward in enumerate([4, 5]):
        stays.create(id=nth, case_id=nth, ward=ward)
        beds.create(id=ward, case_id=nth)

    store = store_of(["ward"], [("user:a", "reads", "chart:1"), ("user:a", "barred", "ward:4")])
    of_a_stay = models.Subquery(stays.filter(pk=models.OuterRef("stay__id")).values("ward"))
    several = ["units", "stay__ward", "stay__case__bed", "named", Coalesce("units", 0), of_a_stay]
    for user, field in itertools.product(["user:a", "user:b"], several):
        plan = store.plan(user, "can_read", "chart", columns={"ward": Link("ward")})
        with pytest.raises(inforce.BadArgument, match="many=True"):
            cases.alias(named=models.F("units")).filter(plan.django(id="pk", ward=field))

    def hold(rows, id, ward):
        def select(plan, many):
            values = (stays.filter(case=models.OuterRef(id)), "ward") if many else ward
            return rows.filter(plan.django(id=id, ward=values)).values_list(id, flat=True)

        hold_to_checks([4, 5, None], select)

    only = models.Subquery(stays.filter(case=models.OuterRef("pk")).values("ward"))
    for field in ["bed", only, models.Max("stay__ward")]:
        hold(cases.alias(value=models.F(field) if field == "bed" else field), "pk", "value")
    hold(units, "case__id", "case__bed")


def test_the_negation_of_a_filter_selects_all_other_rows(select):
    store = store_of(COLUMNS, random_tuples(TYPES))
    for user in (f"user:{it}" for it in range(40)):
        denied = {int(it["id"]) for it in ROWS} - {*allowed(store, user, COLUMNS)}
        plan = store.plan(user, "can_read", "chart", columns=COLUMNS)
        assert select(plan, negated=True) == sorted(denied), user


def plan_of_teams():
    """Team 1 reads a chart, unless team 2 is on it too. Returns the plan and those charts."""
    store = store_of(["team"], [("user:a", "reads", "team:1"), ("user:a", "barred", "team:2")])
    plan = store.plan("user:a", "can_read", "chart", columns={"team": COLUMNS["team"]})
    return plan, allowed(store, "user:a", ["team"])


def test_sqlalchemy_refuses_many_values_of_which_only_some_are_the_rows(engine):
    plan, expected = plan_of_teams()

    def select(rows):
        return ids(engine, sa.select(Chart.id).where(plan.sqlalchemy(id=Chart.id, team=rows)))

    def values(rows):
        return sa.select(rows.c.team)

    odd, even = (sa.select(TEAMS).where(TEAMS.c.team.op("&")(1) == it) for it in (1, 0))
    first, second = (it.where(TEAMS.c.chart == Chart.id) for it in (odd, even))
    joined = odd.join(Chart, TEAMS.c.chart == Chart.id)
    tied = [it.correlate(Chart) for it in (first, second)]
    anywhere = sa.select(TEAMS.c.team).where(TEAMS.c.chart == Chart.id).correlate(None)
    for rows in [
        *(values(sa.union(it, tied[1]).subquery()) for it in (first, odd, joined)),
        values(sa.union_all(tied[0], second).subquery()),
        values(sa.union_all(sa.select(tied[1].subquery()), sa.select(first.cte())).subquery()),
        values(sa.except_(tied[0], second).subquery()),
        sa.select(TEAMS.c.team).where(TEAMS.c.chart == Chart.id, TEAMS.c.team.in_(anywhere)),
        sa.select(TEAMS.c.team).where(TEAMS.alias().c.chart == Chart.id),
    ]:
        with pytest.raises(inforce.BadArgument, match="correlate"):
            select(rows)

    only_joined = sa.select(TEAMS.c.team).where(TEAMS.c.chart == Chart.id).correlate(Chart, TEAMS)
    search = sa.select(Chart.id).join(TEAMS, TEAMS.c.chart == Chart.id)
    with pytest.raises(inforce.BadArgument, match="correlate"):
        ids(engine, search.where(plan.sqlalchemy(id=Chart.id, team=only_joined)))

    both = sa.union(joined, even).subquery()
    own = sa.select(TEAMS).where(TEAMS.c.chart == Chart.id).correlate(Chart)
    for rows in [
        values(sa.union(*tied).subquery()),
        values(both).where(both.c.chart == Chart.id),
        values(sa.except_(own, sa.select(TEAMS).where(TEAMS.c.team == 3)).subquery()),
    ]:
        assert select(rows) == expected


def test_sqlalchemy_refuses_a_filter_for_another_alias_than_the_querys(engine):
    store = store_of(COLUMNS, random_tuples(TYPES))
    plan = store.plan("user:3", "can_read", "chart", columns=COLUMNS)
    chart = orm.aliased(Chart)

    def visible(id, ward=None, team=None):
        teams = sa.select(TEAMS.c.team).where(TEAMS.c.chart == (team or id).id)
        ward = id.ward if ward is None else ward
        return plan.sqlalchemy(id=id.id, ward=ward, site=id.site, team=teams)

    def ward_of(row):
        other = orm.aliased(Chart)
        return sa.select(other.ward).where(other.id == row.id).scalar_subquery()

    alone = sa.select(chart.id)
    beside = alone.outerjoin(Chart, Chart.id == chart.id + 1)
    for query in [
        alone.where(visible(Chart)),
        alone.where(visible(Chart), Chart.id > 0),
        sa.select(sa.func.count()).select_from(chart).where(visible(Chart)),
        sa.update(Chart).values(ward=None).where(visible(chart)),
        alone.where(visible(chart, ward=ward_of(Chart))),
        *(it.where(visible(chart, ward=Chart.ward)) for it in (alone, beside)),
        *(it.where(visible(chart, team=Chart)) for it in (alone, beside)),
        beside.where(visible(chart, ward=ward_of(Chart))),
        sa.select(chart.id, visible(Chart)),
        alone.where(visible(chart, ward=sa.select(sa.func.max(Chart.ward)).scalar_subquery())),
    ]:
        with pytest.raises(inforce.BadArgument):
            ids(engine, query)

    expected = allowed(store, "user:3", COLUMNS)
    assert 0 < len(expected) < len(ROWS)
    page = orm.aliased(Chart, sa.select(Chart).subquery())
    for query in [
        beside.where(visible(chart)),
        alone.where(visible(chart, ward=ward_of(chart))),
        alone.where(chart.id == Chart.id, visible(Chart)),
        alone.where(chart.id.in_(sa.select(Chart.id).where(visible(Chart)))),
        alone.join(Chart, sa.and_(Chart.id == chart.id, visible(Chart))),
        sa.select(page.id).where(visible(page)),
        alone.where(sa.select(TEAMS.c.team).where(visible(chart)).exists()),
    ]:
        assert ids(engine, query) == expected
    assert ids(engine, sa.select(sa.func.count()).where(visible(Chart))) == [len(expected)]


def test_django_is_exact_for_the_join_that_it_runs_or_refuses(engine):
    meta = type("Meta", (), {"apps": Apps(["inforce"]), "app_label": "inforce"})

    def define(name, **fields):
        fields |= {"id": models.IntegerField(primary_key=True), "Meta": meta}
        return type(name, (models.Model,), {"__module__": __name__, **fields})

    floor = define("Floor")
    older = models.ForeignKey("self", models.CASCADE, null=True, related_name="+")
    file = define("File", floor=models.ForeignKey(floor, models.CASCADE), older=older)
    care = define("Care", file=models.ForeignKey(file, models.CASCADE), team=models.IntegerField())
    with connections[engine.name].schema_editor() as editor:
        for it in (floor, file, care):
            editor.create_model(it)
    floors, files, cares = (it.objects.using(engine.name) for it in (floor, file, care))
    floors.create(id=1).file_set.set([files.create(id=it, floor_id=1) for it in (1, 2, 3)])
    for nth, (of_file, team) in enumerate([(1, 1), (2, 1), (2, 2)]):
        cares.create(id=nth, file_id=of_file, team=team)
    plan, _ = plan_of_teams()

    def visible(id, rows=None):
        rows = cares.filter(file=models.OuterRef(id)) if rows is None else rows
        return plan.django(id=id, team=(rows, "team"))

    def hers(condition):
        joined = floors.annotate(hers=models.FilteredRelation("file", condition=condition))
        return joined.values_list("hers__pk", flat=True)

    def among(*branches):
        either = branches[0].values("pk").union(branches[1].values("pk"))
        return files.filter(visible("pk", cares.filter(pk__in=either))).values_list("pk", flat=True)

    odd, even = (cares.filter(team=it) for it in (1, 2))
    row = models.OuterRef(models.OuterRef("pk"))
    of_floor = cares.filter(file=models.OuterRef("pk"))
    store = store_of(["ward"], [("user:a", "reads", "chart:2")])
    by_ward = store.plan("user:a", "can_read", "chart", columns={"ward": Link("ward")})
    for query in [
        lambda: cares.filter(visible("file__pk", of_floor)),
        lambda: files.filter(visible("pk", cares.filter(file=models.OuterRef("older__pk")))),
        lambda: floors.annotate(files=models.Count("file")).filter(visible("file__pk")),
        lambda: files.filter(by_ward.django(id="pk", ward="older__floor")),
        lambda: files.filter(by_ward.django(id="older__pk", ward="floor")),
        lambda: files.filter(by_ward.django(id="pk", ward=models.Subquery(floors.values("pk")))),
        lambda: hers(visible("file__pk")),
        lambda: floors.filter(visible("file__pk", of_floor)),
        lambda: floors.filter(visible("file__pk")).filter(file__pk__gt=0).values_list("file__pk"),
        lambda: floors.values_list("file__pk").filter(visible("file__pk")),
        lambda: among(odd.filter(file=row), even),
        lambda: among(even.filter(file=row), odd.filter(file=models.OuterRef("file"))),
    ]:
        with pytest.raises(inforce.BadArgument):
            list(query())

    assert list(floors.filter(visible("file__pk")).values_list("file__pk", flat=True)) == [1]
    assert list(among(odd.filter(file=row), even.filter(file=row))) == [1]
    assert list(cares.filter(visible("file__pk")).values_list("pk", flat=True)) == [0]
    files.filter(pk=3).update(older=2)
    assert [it.pk for it in files.filter(by_ward.django(id="older", ward="older__floor"))] == [3]
    for user, listed in [("user:a", [2]), ("user:b", [None])]:
        assert list(hers(store.plan(user, "reads", "chart").django(id="file__pk"))) == listed


@pytest.mark.parametrize("include_aliases", [False, True])
def test_sqlalchemys_loader_criteria_filter_each_side_of_a_self_join_or_raise(
    engines, include_aliases
):
    store = store_of(["ward"], [("user:a", "reads", f"chart:{it}") for it in (1, 2)])
    plan = store.plan("user:a", "reads", "chart")
    visible = plan.sqlalchemy(id=Chart.id)
    criteria = orm.with_loader_criteria(Chart, visible, include_aliases=include_aliases)
    following = orm.aliased(Chart)
    follows = following.id == Chart.id + 1
    shown = sa.select(following.id)
    for query, is_reached in [
        (shown.select_from(Chart).join(following, follows), False),
        (shown.select_from(Chart).outerjoin(following, follows), False),
        (shown.join_from(Chart, following, follows), False),
        (shown.where(follows, Chart.id > 0), include_aliases),
        (
            shown.select_from(orm.join(Chart, following, follows)).where(Chart.id > 0),
            include_aliases,
        ),
        (sa.select(Chart.id + 1).join(following, follows), False),
    ]:
        if is_reached:
            assert ids(engines["sqlite"], query.options(criteria)) == [2], query
        else:
            with pytest.raises(inforce.BadArgument, match="its own filter"):
                ids(engines["sqlite"], query.options(criteria))
        mended = query.where(plan.sqlalchemy(id=following.id))
        assert ids(engines["sqlite"], mended.options(criteria)) == [2], query


def test_sqlalchemys_loader_criteria_that_it_would_leave_out_raise(engines):
    store = store_of(["ward"], [("user:a", "reads", f"chart:{it}") for it in (1, 2)])
    plan = store.plan("user:a", "reads", "chart")
    visible = plan.sqlalchemy(id=Chart.id)
    narrow = orm.with_loader_criteria(Chart, visible)
    wide = orm.with_loader_criteria(Chart, visible, include_aliases=True)
    alias = orm.aliased(Chart)
    shown = sa.select(alias.id)
    inner = sa.select(Chart.id).options(wide)
    for query in [shown, sa.select(shown.subquery().c.id), sa.union(shown, sa.select(Chart.id))]:
        with pytest.raises(inforce.BadArgument, match="include_aliases"):
            ids(engines["sqlite"], query.options(narrow))
        assert ids(engines["sqlite"], query.options(wide)) == [1, 2], query
    own = shown.where(plan.sqlalchemy(id=alias.id))
    assert ids(engines["sqlite"], own.options(narrow)) == [1, 2]
    for query in [
        sa.select(inner.subquery().c.id),
        sa.select(inner.cte().c.id),
        sa.union(inner, inner),
        sa.select(Chart.__table__.c.id).options(wide),
    ]:
        with pytest.raises(inforce.BadArgument, match="outermost"):
            ids(engines["sqlite"], query)
    assert ids(engines["sqlite"], sa.select(inner.subquery().c.id).options(wide)) == [1, 2]
    with orm.Session(engines["sqlite"]) as session:
        assert session.query(Chart).options(narrow).count() == 2
        assert session.scalar(sa.select(sa.literal(7)).options(narrow)) == 7
        for write in [sa.update(Chart).values(id=Chart.id), sa.delete(Chart)]:
            assert session.execute(write.options(narrow)).rowcount == 2
