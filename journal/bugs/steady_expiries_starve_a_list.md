# Grants that expire one after another keep a list from being answered

State: **open**.

**How it showed.** An independent tester of the core gave one subject 1,000 grants that expired 10 ms apart, as when each was given for the same span. The nodes were 8 ms apart, nothing failed, and each expiry applied within 100 ms. For the 10 s that this went on, every plan in a worker was refused as `expiry_overdue`, and `/v1/plan` and a `/v1/checks` of all those grants hung at the agent, in 4 runs of 4. On plain loopback, 5,000 grants at 2 ms apart did the same. Grants that expire together did not.

[Promise 15](../../docs/guarantees.md) has a check wait only for the expiries that were due when it started, and [no check is to wait for over 1 s](../../docs/refusals.md#how-long-a-check-can-block).

**Cause**, by reading. `without_overdue` in `crates/index/src/reader.rs` reads the clock afresh at each attempt, so each meets a newer expiry that is on its way. The nodes do it right: `outwait_expiries` fixes its time once.

A worker gives up after the grace period. The agent's `Api::persist` and `plan` go by `grace_left` alone, unless the call has `wait_ms`. That counts from the newest awaited expiry, and so never runs out. `persist` evaluates the whole call again every 1 ms meanwhile.

**Likely fix.** Judge what is overdue as of the moment at which the call began, which `Began` has. Where the clock may have stopped, that must be a moment that cannot be too early. Limit the agent's loops from the start of the call, too.

**Test.** `known_issue_a_workers_plan_is_refused_while_grants_expire_one_after_another` and `known_issue_an_agents_plan_hangs_while_grants_expire_one_after_another`.
