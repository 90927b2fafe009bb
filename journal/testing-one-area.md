# Testing one area

**Decision.** `cargo xtask test --area NAME` runs the lints, the unit tests and that area's slow tests, each just as the full run has it. Runs in several checkouts divide the machine's cores. A cluster test runs with fixed leases only if its first run says that they matter.

**Status: stands.** It builds on [pooling the tests](pooling-tests.md).

## The problem

The full run took 31 minutes, and `--quick` starts no cluster, so people chose tests by hand and missed some. Each run also took the whole machine for its own, so two runs starved each other's leases. And every cluster test ran twice.

## Which tests an area has

| option | verdict |
| --- | --- |
| Derive them from the changed files and cargo's graph | Every cluster test depends on every crate, so it would choose all. |
| Shorter runs of `verify` | Those would be other tests, with less evidence. |
| **A table of stages, packages and topics** | Chosen. A test that no area names runs in all, so forgetting the table costs time and never a test. |

We took all unit tests for quick. The first trial spent its time in the fuzzer and the models, which are unit tests only in form. They now belong to areas.

## Sharing the cores

| option | verdict |
| --- | --- |
| One lock for the machine | A check of one area would wait for half an hour. |
| One count of free cores, from which each job takes its weight | One checkout's build would run on the cores of another's tests, which the schedule exists to prevent. |
| Shares that change at once | A running test would be squeezed onto fewer cores than its weight. |
| **A lock for each core, and shares that shrink as tests end** | Chosen. A newcomer waits until the tests that were started on its cores have ended, which takes up to 7 minutes beside the longest `verify`. |

Only the last was built. No share is under 8 cores, since a stage of `verify` weighs 7, so a fifth run on 32 cores waits. A run that is confined to a few cores can wait for the whole of a larger run, which gives up other cores than those.

## Running a test twice

[An earlier page](testing-default-leases.md) turned down a list of the topics that run again, since a new topic would be forgotten. Now the harness says so itself, whenever a test asks for the kind of lease or its cluster had a server or a relay. In the other tests the second run differed only in the nodes' `--longest-lease`, with no server to hold such a lease. In one run, 337 of the 626 cluster tests ran again.

The SDKs' suites still run twice in full.

## What the first full run with these changes found

It ran beside other builds, at a load of 60 to 100, and was stopped before most stages of `verify`. All the other stages were then run on the same commit, `bfac4f99`. Of 2,737 unit and integration tests, 6 failed.

| test | cause | what changed |
| --- | --- | --- |
| the simulation's `processes_count_exactly_what_threads_do` | Its 920 seeds never left a session on a missing server, so they "proved too little". | Each run of the scene `holds` now ends by losing a server. 400 seeds had no such session, and now have 22,414 sightings. |
| the node's test of budgets | It discovers routes, and took SCIM's new paths with a last slash for writes. | It passes over `.search/` and the base, as it did over `.search`, and creates other users through `Users/`. |
| `a_command_and_all_that_it_started_are_gone_when_the_revocation_returns` | The session was confirmed late. By reading, the new keeper doubled the searches of `/proc`, on a machine with very many processes. | No search is made once no child is left. The cause was not reproduced. |
| two tests of imports | Lifting a block now needs the waiver. | `import` takes it. |
| `every_mutant_still_applies` | A line had been rewritten. | The mutant follows it. |

The next full run, of `fe607689`, failed the ledger's two tests against its reference model. A grant whose time has passed had just been held to a removal's test of names, and the model had not followed. Once it did, it showed a false alarm in the product: the receipt did not pin the reverse index for such a grant, so a group that only its members vouch for counted as nobody. It now pins it, as for a revocation. That makes the receipt of an expiring grant to a new name dearer, by an amount that we have not measured.
