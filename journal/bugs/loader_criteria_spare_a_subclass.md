# Loader criteria spared a subclass's own table

State: mended. It was never released.

**How it showed.** An independent tester of the first fixes gave criteria for `Chart`, and then updated its joined subclass `Lab` by key, and selected from `Lab.__table__`. Both reached every ward. With SQLAlchemy 2.0, so did `where(Lab.id == Note.chart_id)`.

**Cause.** The check assumed that a subclass's table is always read through a join to its base, and so left it out.

**Fix.** That join must now be there: a condition that drops the table's rows must equate its key with the base's. Otherwise the table needs a filter of its own.

**Test.** The cases that name a subclass, in `test_python_sql_options.py`.
