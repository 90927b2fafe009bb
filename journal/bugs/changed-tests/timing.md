# A receipt's timing

Receipts [gained a field](../../naming-a-slow-write.md) that differs from run to run. [A second reader](second-reading-of-0.4.md) has judged these changes.

| test | change |
| --- | --- |
| The cluster tests of `receipts::` | They leave out `timing`, as they do `waited_ms`, before they compare two replies. |
| The cluster tests of `budgets::owners::` | They leave out the five phases' microseconds. `waited_for` is still compared, so a name that leaked would show. |
| The SDKs' `test_writes.py` and `test_fake.py` | They leave out `timing` too. |
| `the_operators_pages_work_as_printed` | It strikes off `unknown-servers` after its `excuse`. It also waits 3 s after its change of roster, since a guard has now had sessions there, and for 2 s no removal is then verified (L5). |
| `schemathesis_finds_no_server_error` | The fuzzer took the server's name from a slow write's receipt and revoked it, as root may. That server must now refuse if the audit trail shows this, and allow otherwise. A server that starts afterwards must allow. |
| `a_node_writes_little_for_a_few_changes_to_a_large_state` | It waits until no draft is left before it starts to count. Once, a whole base arrived 3 s after the import, and we took it for the import's own. Its bound stands. |
| The two tests of `guests::` that ask for `--lease 2s` | They wait until the guest has over 1.5 s of lease left before they go on. The control failed in 6 of 34 runs, also at `1598ff51`. In the 4 failures whose logs we read, the revocation had waited only 70 to 110 ms, so the guest that had just started held no long lease. It then passed 24 of 24. No assertion changed, and no second reader has judged this. |
