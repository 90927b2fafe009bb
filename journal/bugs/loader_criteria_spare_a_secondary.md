# A relationship's load went through the filtered table with no filter

State: mended.

**How it showed.** An independent tester of the first fixes had `Ward.notes` go through `secondary=charts`. Every loader but `joinedload` gave all wards' notes. A lazy load also gave every chart under criteria with `propagate_to_loaders=False`.

**Cause.** In a relationship's load, the check took every FROM but the target for a copy of the parents. In the second case the lazy load had no option, so nothing was checked.

**Fix.** A `secondary` is a use like any other. Criteria that do not propagate leave a demand with their objects, which adds no condition but is checked as criteria are. So the load is refused, unless an event gives it criteria of its own.

**Test.** The cases "through the table" and "a lazy load", in `test_python_sql_options.py`.

**Cost.** Such a relationship cannot be loaded under criteria. It takes a `select` with a join.
