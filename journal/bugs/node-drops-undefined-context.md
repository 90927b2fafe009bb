# Node wrote a tuple without the value that was `undefined`, so each check could bring its own

State: mended.

**How it showed.** Independent testing of a1a4c50e wrote a tuple whose context had an undefined `network`, and one whose context was a `Map`. A check from off site then gave its own `network`, and was allowed.

**Cause.** `JSON.stringify` drops undefined values, and writes a `Map` as `{}`. Links, columns and contextual tuples lost parts in the same way.

**Fix.** All of those must be plain data, or the call fails and names the part.

**Test.** `test_no_tuple_is_written_without_a_value_that_was_not_found` runs in every language. `test_nodejs_refuses_data_that_json_would_drop` has the other values and places.

**Cost.** An instance of a class is refused, even if JSON would have kept all its fields.
