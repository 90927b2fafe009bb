# Tests that changed with the fixes to the SDKs' clients

| test | change | verdict |
| --- | --- | --- |
| `test_what_cannot_have_been_applied_says_so` | The SDK makes up the id. C cannot, so it expects `unknown` for a wrong token and for no node. | It was needed: under a caller's id, `not_applied` was untrue. It is as strict for the others, and a new test covers a given id. |
| the stand-ins | They record ages and can pace their reading, and their receipt has a verdict. | No limit or timing of an existing test changed. Pacing is off by default. |
| the drivers | An empty id leaves it to the SDK. | It was needed for the first row. |

These changed with [Python's new client](../python_burst_outlasts_its_timeout.md), and with the tests that were added beside it.

| test | change | verdict |
| --- | --- | --- |
| `test_known_issue_python_lands_a_burst_within_its_timeout` | It is now a plain test of the whole burst: 20,000 writes in 30 s, where it was 2,000 in 3 s. It also bounds the threads and the connections. | It was needed. The rate is the same, the burst is the promised one, and no write may be sent twice. |
| `test_python_gives_the_places_in_its_window_in_order` | The class that it called is gone. It now demands the same order of real writes, through a window of 1. | It was needed, and is as strict. Its order is forced. |
| the stand-ins | They count connections, and note the tokens that come over HTTP/2. | No limit or timing changed. |
| the harness of `trust_tests` | It can hold receipts. | It holds none by default, so the other tests run as before. |
| `test_c99_calls_share_a_client_among_threads_but_not_with_a_fork` | The reviewer moved its host's first lines to where two new tests can share them. | Its writes and assertions are the same. Another reader found it as strict: each call now brings a new `inforce_admin` with the same settings, and must still share the client. |
