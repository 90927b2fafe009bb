# Cerbos's form lost the block on a chart with a large id

State: mended.

**How it showed.** Independent testing of a1a4c50e used integer ids of 19 digits. `cerbos-sqlalchemy` listed a chart to the user who was blocked from it.

**Cause.** An integer of over 53 bits was rendered as a string, which in that form equals no number. A column with no stated type had only strings, and so lost blocks on small integers too.

**Fix.** Such a plan is an error in that form, since its numbers are doubles to most readers. A column with no stated type lists an integer both ways.

**Test.** `test_a_large_integer_is_an_error_in_the_form_of_cerbos` in `test_plans.py`, and `test_the_form_of_cerbos_keeps_a_block_whose_column_has_no_stated_type` in `sdks/conformance/test_python_sql.py`.

**Cost.** Tables with such ids need the SQL renderings. An adapter that takes no list of mixed types needs each column's type stated.
