# Changed tests: the second fixes of bodies and loader criteria

| test | change | why |
| --- | --- | --- |
| `a_body_that_only_speaks_of_requests_passes` | Its multipart body no longer ends in a line `X-User: ana`. Its body that is only that line now has another before it. | That line is now rejected anywhere behind a request line, since servers differ on where a head ends. |
| `a_body_that_an_application_could_run_is_rejected` | It has more bodies, tries every length of piece, and its name says so. | Stricter. |
| Both of these | They no longer demand that a body which passes whole also passes byte by byte. | A link may close behind any piece, so a piece that ends like a request line is rejected. |
| `test_python_sql_options.py` | Each chart is now a `Lab`, and there is a second schema. | The new cases need them. The old ones expect what they did. |
