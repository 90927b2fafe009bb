# Somebody who may see nothing could list or update every row

State: mended.

**How it showed.** An independent tester of the SDKs ran statements that were refused for Ana as Zed, who has no grant. They reached all rows.

**Cause.** His filter was a bare `false()`, which the check of loader criteria did not know for a filter.

**Fix.** Every filter has the same marker. His is `1 = 0`, since SQLAlchemy drops whatever stands beside `false()`.

**Test.** Each case of `test_what_a_filter_may_not_reach_is_refused_for_everybody` runs for Zed too, in `sdks/conformance/test_python_sql_options.py`.
