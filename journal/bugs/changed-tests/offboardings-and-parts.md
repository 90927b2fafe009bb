# Changed tests: offboardings beside a source, and the parts of a transaction

| test | change |
| --- | --- |
| `known_issue_a_refused_tuple_that_grants_and_denies_keeps_its_old_expiry` | It is now `a_tuple_that_grants_and_denies_takes_a_new_expiry_whatever_the_model_admits`, and must pass. Its scene and its assertion are the same. |
