# Nodes that knew their disks to be bad went on from a stale log

State: mended.

**How it showed.** Two nodes found their logs corrupt and copied the stale third's (`two_bad_disks_elect_a_stale_one`). The first node of a cluster that had grown led alone from its old disk (`first_node_leads_alone_again`). After a power cut, the first 3 nodes of 5 formed their old cluster again (`old_roster_forms_again`). Each undid a revocation.

**Cause.** D1 (b) asked only that every voter answer, and took the voters from the highest log that it heard.

**Fix.** D1 now counts witnesses. If the voters that are absent, known bad or of another history are a majority, no repair ends. If they would be one together with a disk that has no watermark, every `--peer` must answer too. `status` names the way out, which is `excuse --force`, for a cluster of 1 too.

**Test.** `repair::tests::witnesses`, the simulation's `disasters`, `histories::two_emptied_disks_…` and `histories::a_lone_node_…`, all in `inforce-log`.

**Cost.** These cases now refuse until an operator acts. A retired node that is left in `--peer` needs an `excuse` if 3 nodes reboot with one bad disk. If a member restarts during `init` or `restore` before it has the log, its empty disk is no witness.

**Review.** A second reader followed each waiting phase to its way out, by reading, and ran the tests of the unattended recoveries and of a cluster of 1. [One state had no way out](forced_excuses_never_end.md). [The changed fault scenes](changed-tests/repair.md) were wrong, and the rule is right.
