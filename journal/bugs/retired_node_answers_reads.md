# A retired node answered root from the replaced history

State: mended.

**How it showed.** An independent tester of the operator's tools read from a retired node at `aab1c9f3`, with the root token and without `--at-retired`, and got the old history's answers.

**Cause.** The guard covered only reads under `/v1/`. That left out OpenFGA's API, AuthZEN, SCIM and dry runs.

**Fix.** It covers every request to any of the APIs, apart from the status, `whoami` and the API's description.

**Test.** `a_retired_node_shows_its_history_through_no_api_unless_it_is_asked_as_such`.

**Cost.** A client that reads a retired node's stores on purpose must send `Inforce-At: retired`.
