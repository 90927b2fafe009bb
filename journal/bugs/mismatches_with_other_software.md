# Five things did not match the software that inforce relies on

State: mended.

**How it showed.** By reading the other side's source or specification.

| mismatch | fix | test, which failed before |
| --- | --- | --- |
| The nodes' init container ran as root under `runAsNonRoot`, which the kubelet refuses. | The pod runs as user 7400. | The test that modelled that rule is gone. `deploy/tests/kubelet.py` runs containers as the user that they name, and does not check it. No kubelet was run. |
| Pod security levels forbid the `hostPath` that applications were told to use. | A service offers checks over HTTP. | |
| The example proxies gave up after 0.5 s of a grace period of 1 s. | They wait 2 s. | `test_the_example_proxies_outwait_the_grace_period` |
| Discovery's `issuer` was ignored. | One that differs is refused. A missing one passes, since each token's `iss` is checked. | `keys_are_not_taken_from_a_provider_that_names_another_issuer` |
| openraft looks for a gap between entries only in debug builds. | Its storage refuses one. No trigger is known. | `entries_that_would_leave_a_gap_are_refused_and_never_read_back` |

**A bug of openraft's that reached the disk.** Its commit da57e448e came after 0.10.2, the newest release. It truncates a follower's shorter tail of a later term before a snapshot is installed.
We gave a real follower a membership entry at term 3, index 1, and then a snapshot that ends at term 2, index 6. With debug assertions, openraft panics in `log_id_list.rs`.
Without them, as inforce ships, the follower reported the snapshot's last id, took its members, and held only the entry that came next. That is because purges go by index.
We took that to need no guard, but [the log's files went by the id](later_tail_outlasts_a_snapshot.md).
