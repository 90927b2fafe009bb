# A throttled leader found nobody to take over, and no write succeeded for 5.8 s

State: open.

**How it showed.** In [a check from outside](../runs/promise-checks.md) of 3b7f26cd, with 5 nodes and seed 450617, the scenario `limping` throttled the leader. No write succeeded for 5.8 s, which breaks promise 17. No answer was stale. Other clusters ran on the same machine.

**Cause.** It is only partly traced. The leader logged that it was too slow to lead, but its handover was refused: "no other voter is up to take over". [An earlier fix](congested_leader_keeps_its_term.md) for the same scenario is therefore not enough.

**Fix.** None was tried for this case.

**Test.** No test shows this yet.
