# What the tests demand

**Decision.** A random test must show that it put its promises to the test, and may excuse only what it has measured. This page records the workloads, faults and allowances that were chosen for release 0.2.0, with their reasons. [The manual](../docs/testing.md) says how to run the tests.

**Status: stands.**

The list of promises, and the checker that judges runs against it, were first written from the documents alone, without reading the implementation. Some of the checker's later rules came with the fixes that they hold.

## Both kinds of lease

Users get adaptive leases, so every test uses them unless its subject is a lease's length. A long lease that is fixed with `--lease` cannot hide a stale answer by running out,
so the tests that inject faults run a second time with fixed leases. One environment variable selects that run:

    INFORCE_TEST_LEASES=fixed cargo test -p inforce --test cluster roster

| tests | the stage of `cargo xtask test` that repeats them | the fixed lease |
| --- | --- | --- |
| the cluster tests | the stage `fixed-leases` | 1 s, unless the test names another length |
| the SDKs and their examples | the stages `python-fixed`, `node-fixed` and so on | 1 s |
| nginx, Envoy and the alerts | the same stage as the first run | 1 s |
| the console's tests that inject faults | the stage `console` | 2 s |
| `verify` | the stages `verify-fixed`, `verify-private-fixed` and `verify-sites-fixed` | 500 ms |

With adaptive leases, a test's checks wait for a renewal as an application's do, for up to 1 s after a lease lapses.
With fixed leases, the checks of the cluster tests and of `verify` do not wait at all.

Some tests run only with fixed leases:

- Two tests of the console need a write that waits for a long time. One watches the countdown of a lease, and the other kills the console's node during the wait.
- The [mutants](#mutants) use fixed leases because a short lease could run out by itself, and so hide a stale answer.

## Real processes: `verify`

    inforce-lab verify                                  # 3 nodes, 6 servers, 4 minutes
    inforce-lab verify --lease 500ms                    # fixed leases, held to that length
    inforce-lab verify --nodes 5 --layout private
    inforce-lab verify --sites 2 --distances 20ms,85ms  # relays apart from the nodes, behind long lines
    inforce-lab verify --node-distances 40ms,160ms      # nodes that are far from each other
    inforce-lab verify --holds                          # sessions under holds, of which 1 in 10 is stuck
    inforce-lab verify --large 50000                    # large requests, while the small ones go on
    inforce-lab verify --nodes 5 --absences             # power cuts, with a node dead or cut off
    inforce-lab verify --restores                       # restores and rehearsals, beside old nodes
    inforce-lab verify --clock none                     # no member trusts its clock
    inforce-lab verify --seed 7 --only leader --dir D   # some faults only; keeps logs and records
    inforce-lab verify --wards 20 --burst 20000         # fewer sets of names, larger batches
    inforce-lab verify judge D/records --before 93s     # what led up to a breach; --ward N lists one set's changes

`cargo build --release` puts `inforce-lab` beside `inforce` in `target/release`. `verify` works as Jepsen does:
clients record a history, a nemesis injects faults, and a checker judges the history afterwards.

### The workload

An administrator sends every kind of change to any node, and tells the workers of each acknowledgement.
So the checker knows from a message, and not from clocks, that a check began after an acknowledgement. Workers ask mostly about
the change that was just acknowledged and the one that is under way. The checker (`lab/checker`) uses no
crate of the product. It replays the acknowledged changes in its own reference model, and judges every answer.

**Stores.** The run also changes 4 stores, with 1 request of tuples for every 4 requests of grants, and workers make 1 check of a store for every 2 checks of grants.
Each store gains or retires a random model about 3 times a second, and is sometimes deleted and created again. The models have blocks, intersections, nested teams, wildcards and `from`.
Half of the checks about a model are pinned to that model. The checker judges them with [an evaluator of its own](../lab/checker/src/store.rs).
Three replies name no position: a refused tuple, `no_model` and `no_store`. Each of those must be right at some position that is fresh enough.

**Snapshot sharing.** 3 of every 4 agents run with `--share`. A small state loads so quickly that two agents would rarely load it together by chance.
So with 4 servers or more, the nemesis [arranges waves](sharing-snapshots.md#under-verify) of agents that do. If it harms the agent that is the wave's source, another agent must turn to the node within 5 s.
The fault counts as ended at that moment, and every agent of the wave must answer checks 5 s later.

**Fallback.** Each of the first 8 servers has one more worker, which has the other servers' agents as its neighbours. Its answers are held to the same rules as any others,
including `Fresh`, `Prefix` and `Monotonic`. It is required to refuse only when none of those servers can have a lease.

### Which rule checks which promise

A failed run names the rule that was broken.

| [promise](../docs/guarantees.md) | rules | promise | rules |
| --- | --- | --- | --- |
| 1 | `Export`, `Prefix`, `Order`, `Majority` | 11 | `Monotonic` |
| 2 | `Fresh` with `Prefix` | 12 | `Together` |
| 3 | `Prefix` | 13 | `Export`, `Inquiry` |
| 4 | `Refuse`, `Retryable` | 14 | `Prefix` |
| 5 | `Wait`, `Fresh` | 15 | `Prefix`, `Export`, `Expiry` |
| 6 | `Order`, `Prefix` | 16 | `Available` |
| 7 | `Once`, `Prefix` | 17 | `Progress` |
| 8 | `Prefix`, `Export`, `Progress` | 18 | `Progress`, `Available` |
| 9 | `Precondition` | 19 | `Trail` |
| 10 | `Token` | 20 | `Holds`, `Wait` |

### The faults

The nemesis injects 4 streams of faults side by side: on nodes, on sites, on servers and on workers. With `--sites`, the servers are dealt among the nodes' own relays and the sites.

| on | faults |
| --- | --- |
| nodes' processes | The leader or a minority is killed, frozen or stopped. A majority is killed or frozen. All are killed. |
| nodes' links | Links are cut, cut one way, slowed or reset. All nodes are cut off from each other, or only their logs are. |
| nodes' disks | Disks are wiped, rolled back or corrupted. |
| the roster | Nodes are added, removed, replaced and drained. |
| nodes, in combination | A node that has lost data is left to form a majority with nodes that missed acknowledged writes. A node restarts just as a server that relies on it is cut off. A server is left with one node's relay, which is then cut off from the majority. |
| relays | One relay, or all of a site, are killed, frozen or stopped. A relay is cut from the nodes or from its servers. Relays restart just as one of their servers is cut off. |
| sites' lines | A line is cut, cut one way or slowed. |
| servers' processes | Caches are killed, frozen or stopped, singly and in waves, or crash in a loop. |
| servers' disks | Checkpoints are wiped, rolled back or corrupted. A wave of wiped servers shares a snapshot, whose source is either left alone or is killed, frozen or cut off halfway. |
| servers' links | Links are cut, cut one way, slowed or reset. They also flap, either quickly or with good spells of 2 to 7 s. |
| workers | Workers are frozen and killed. |
| scopes, with `--scopes` | Servers and relays are given other scopes, beside all those faults. The rule `Scope` demands an error for exactly the questions outside them. |

With `--absences`, the nodes get 2 other faults instead. In the first, one node stays dead while all the others are killed and started again. In the second, the leader stays alive but cut off during the same restart.
With 5 nodes, the restarted nodes also lose their watermarks, as in a reboot, and 1 of their disks is rolled back. Healthy servers must answer again within 10 s, while the absent node is still away.

The seed fixes the changes, the faults and their victims, but not the operating system's timing.

### Restores

With `--restores`, the cluster is backed up and restored again and again under load. 190 s are enough for all 5 scenes:

- The old nodes are started again after a restore elsewhere.
- They are frozen during the restore, and thawed while it waits for the servers.
- The cluster is restored in place, and the old disks are then put back.
- One backup is restored twice, and all three clusters run.
- A rehearsal runs beside the cluster.

Every cluster that runs is sent changes. One server cannot reach the right nodes, and two more lose them and restart, one of them with an empty disk.
Each grant changes only once, so an answer shows which history it came from.

| rule | demands |
| --- | --- |
| `Fresh` | No answer is from a replaced history or from a rehearsal. A server that cannot know of the restore is excused for 10 s after the old nodes return. |
| `Retired` | After those 10 s, the old nodes acknowledge no change. |
| `Available` | A server that reaches the right nodes refuses nothing, from 5 s after the release. |

### A run that proves nothing fails

A run fails the rule `Evidence` if any of these is true:

- Most checks were refused.
- No check raced a change.
- No server that was cut off or frozen was seen to refuse.
- No check was denied because of an exclusion alone, or none because of an intersection alone.
- No check had its answer just reversed by a tuple, or none by a new model, or none by a model's retirement.
- A fault did not fire.
- In a wave that was meant to share a snapshot, no agent loaded from another.
- No neighbour ever answered for a worker that has neighbours.
- The writes were not offered at the rate asked for. 98% of them must be sent, and most within 100 ms of falling due.

### The rules about time

| rule | applies | demands |
| --- | --- | --- |
| `Wait` | while all nodes are well | A write takes no longer than promise 5 allows, plus 250 ms for the write itself, and the length of the lines. A request of over 1,000 changes gets at least 750 ms, because of its receipt. If it has over 10,000, or runs beside one that has, any cache counts as slow for it, and staging may take 1 s more. A model that is the first to follow a relation gets [3 s more](../docs/relations.md). |
| `Available` | to a server whose last fault ended at least 5 s ago | The server refuses no check, unless it blames an overdue expiry, and a grant that was due does decide one of the call's answers. With adaptive leases it also keeps no worker waiting for over 300 ms, although the grace period would allow 1 s. The first second after a grant that decides a question fell due does not count. Nor do the round trips of a server whose site has lost all its relays. |
| `Expiry` | always | No check that starts over 1 s after a grant's time is allowed by that grant alone. No stall excuses that. |
| `Refuse` | to a server that can get no leases | The server refuses every check once its last lease has run out. |

**Stalls of the test machine** are measured, and not guessed at. One thread on each core, and one that syncs a file, record when the machine itself keeps them waiting.
Only that measured time is taken off a write's wait, or added to the 1 s that an expiry may take.
A refusal is excused only in the 5 s after a core stalled for 25% of a fixed lease, or for 125 ms with adaptive leases. The report counts what was excused.
A wrong answer or a lost change is never excused.

**Adaptive leases**, the default, have no one length, so the checker uses the lengths that were granted. A monitor reads each node's status every 10 ms, or less often above 100 caches.

- For a server that is unreachable, "one lease" is the longest that any node saw it hold at that time, plus the time between two readings. It is at least 110 ms, which a relay may have granted just before it died. If no node answered when the server was cut off, it is 1.5 s.
- For a relay that fails, and for a server whose relays can get no leases, it is the longest lease that a majority of the nodes had granted to those relays. That holds with `--lease` too.
- A node that is frozen or has just died gives no readings, and may have granted the longest lease. So while a majority is down, "one lease" is 2 s.
- A server that reaches only one node may still answer, through that node's relay. It must refuse if that node is also down, or is cut off from the other nodes or from the servers.

### On separate machines

Each part of `verify` is also an ordinary command, so you can run the parts on separate machines and inject the faults yourself. Merge the records
by copying them into one directory. The machines have no common clock, so the checker leaves out the rules about time.

    inforce-lab verify administer --url URL... --token-file F --listen ADDR --records D
    inforce-lab verify probe --administrator ADDR --cache PATH --server 7 --records D    # on each server
    inforce-lab verify judge D

### What `verify` cannot reach

Killing a process loses no unsynced write, so `verify` does not test the syncs. [The log's tests](#the-log-and-its-disks) and real power loss do.
`verify` does not fill disks, skew clocks, suspend machines, fork workers, let tuples expire, use conditions, or cut or slow the links between agents. Its runs are shorter than the hour of promise 7.
The journal records trials on separate machines of [power loss, full disks and stepped clocks](runs/fault-test-runs.md#on-separate-machines), and of [power loss with a node missing](unattended-recovery.md#real-power-loss).

## Paused machines

`cargo xtask test guests` runs an agent and a worker under QEMU. It pauses or reverts the guest while a revocation is acknowledged, and demands that the first check afterwards does not allow. It does the same to a node, which must undo no removal. With `INFORCE_CLOCK=none`, the cluster tests and the benchmark run their servers [without a clock](../docs/virtual-machines.md).

## Simulation

    cargo test -p inforce-sim                                 # 3,000 seeds; part of the ordinary run
    cargo run --release -p inforce-sim -- --seeds 1000000
    cargo run -p inforce-sim -- --scene pauses --seed 7       # replays one, step by step

The simulation runs the protocol's production code on up to 7 nodes with their relays, 2 sites of up to 2 relays, and 5 caches. A seed decides everything, and plays up to 4 scenes:

| scene | faults |
| --- | --- |
| `storm` | Messages are lost, duplicated and reordered, and links and whole sites are cut. Processes are paused, between two effects or inside a check, and restarted from old disks. Relays are also stopped cleanly, put to sleep, or have one thread paused. Clocks run fast or slow by the full 10%. The roster changes, and the log is compacted or rolled back. |
| `foundings` | A storm, with up to 3 restores, forced `init`s or rehearsals on any machines. Old nodes run on or return, disks are emptied or put back, servers get other lists of nodes, and partitions separate the histories. |
| `pauses` | A storm, in which machines stand still with their clocks for up to 8 s at a time. Servers also move between hosts whose clocks differ, and they and relays go back to snapshots of their memory. Each server has [one of the 3 clocks](../docs/virtual-machines.md), and its checks wait. |
| `holds` | A storm, in which servers have holds, and links lose messages only when they end. Every majority's word on each write is held against promise 20. |

| promise | what must hold after every step |
| --- | --- |
| 1 | Every acknowledged change has reached a majority of the roster. Consensus itself is not simulated. |
| 2 | No region, abandoned ones included, would answer from before the last change that any node could acknowledge. |
| 3, 14 | Each published state gives exactly the answers of the log up to its position. One seed in ten uses the real ledger and index, with every op. |
| 4 | Measured in true time, each deadline is covered by leases that its relay had from a majority of the roster at the lease's floor. No cache has a deadline at a position that is held after a restore. |
| 5 | A running node vouches within 2 s of applying a change. |

An answer from a replaced history is excused only if neither its cache, nor its relay, nor the nodes behind that could know. A party is held to know once it has had a reply
from one that does, or has been able to reach one for 5 s. An emptied disk knows nothing.

When the faults end, every cache must answer, and every write must be prompt again. Some runs then test [the policy](../docs/policy.md) with one more fault, which is called a drill:

- A cache that is cut off, deaf, flapping or crashing may delay writes by one lease each time, and must answer again within 5 s of recovering.
- A cache that is slow or gets no data must soon delay no write. One that is slow or distant must refuse no check.
- When a relay dies, a node lags or a site is cut off, writes may wait for one of the relay's leases, and no other server may refuse. Nobody may notice a relay's planned restart.
- Every cache must leave the relay of a node whose messages are 40 ms late, and none may return to it, even after a restart.

A batch of seeds fails if any fault or drill never happened. Other runs replace the policy with a random one, to show that no right answer rests on it.
[The journal](runs/fault-test-runs.md#the-simulation) records the long runs, with adaptive leases and with fixed ones.

The drivers around the protocol are models. So the simulation does not test signatures, a crash before a founding record is on disk, or how a node detects that it was reverted.

Beside the seeds, `crates/protocol/tests` runs the same code without chance. It plays out each rule's race by hand, and times fleets of up to 9,600 caches in virtual time.
It also compares floors, vouches and what is in force with reference models, and feeds damaged messages through the decoders into the state machines.

## The oracle

    cargo test -p inforce-oracle                                        # seeds 0 to 999
    SEEDS=7..8 cargo test -p inforce-oracle                             # replays one
    SEEDS=0..100000 THREADS=16 cargo test --release -p inforce-oracle -- --nocapture

The oracle tests that every check, and every tool that says something about access, agrees with brute force.

Each seed gives a history of 28 random steps in a small world: 3 people, 3 groups, 2 teams, a ward, 2 patients and 2 stores. Some start by binding 4 stores to the directory. A step is a request with any kinds of change, a SCIM request from the identity provider,
a write through OpenFGA's API, breaking the glass, an offboarding beside an imported tombstone, a wait in which things expire, a restart from a snapshot, an export and import, or a second store of the same name.
Names are spelt both ways, as in grants and as in tuples. Models are random, with blocks, intersections, wildcards, links, nested teams and conditions.
On odd seeds, the threshold for [a large removal](../docs/guarantees.md) is lowered to one fact, so that small removals take the same path, and the sweep lags behind at random.
From seed 1,000,000,000 on, requests are [staged](../docs/rules.md) or run out of fuel, with other steps, restarts and elections between their pieces. A follower that keeps restarting from snapshots must come to the same replies, deltas and fuel.

Each step goes to a node's real state machine, and to [a reference model](../lab/oracle/src/world.rs) that uses no crate of the product. The reference model then answers
every check by brute force: 144 of grants, and 180 for each model. The product must agree with those answers, and with the difference that the step has made to them.

| what | must hold |
| --- | --- |
| checks | A cache that is fed the node's deltas gives every one of those answers. It gives an error only where a failed condition leaves the answer open. |
| overdue expiries | A cache that lacks an expiry answers as if it had it. It refuses only a check whose answer the expiry may change. |
| filters | A plan selects exactly the rows that checks allow, also during a large offboarding. While an expiry is overdue, it is as if the cache had it, or is refused. |
| copies | After each line of an import into an empty cluster, and after a wait, the copy allows nothing that its source denies. |
| refusals | A request is refused where the documents say so, accepted where they say so, and changes nothing if it is refused. |
| removals | `revoke_all` and a provider's deletion leave no access but through `user:*`. They give nobody access, and end no lock-out. Whoever later gets the same name inherits no access. |
| other invariants | Apart from tombstones, a bound relation has exactly the directory's memberships. `resume` undoes the same `suspend`. A restart, and an export and import, change no answer. |
| receipts | `unchanged` is exact, and each finding is true. If access remains, or a block is lifted, the receipt reports that or lists the change as `unchecked`. `verified` is never wrong, and each other verdict has a cause that is true. |
| dry runs | A dry run gets the same receipt or refusal as its request, and changes nothing. |
| `permissions`, `holders` | Each row is allowed. Each allowed check is listed once, in pages of any size, or is said to be left out. |
| OpenFGA's lists, and the lists of tuples and tombstones | They are exact. |
| profiles and previews | They show the facts as they are, and miss nobody who would lose access. |
| explanations | Each link of a chain exists, and the tuples that are shown prove the access or the block by themselves. |
| the audit trail | A search in either spelling finds each step that named or touched the name. `audit explain` gives the answer of that time. Whoever follows its effects has a store's tuples and their conditions, apart from a bound relation. |
| SCIM | Its documents show the provider's view, and a user as inactive exactly if they are deactivated. |
| breaking the glass | It succeeds exactly if the check is then allowed in any context. |

Checks, receipts and invariants are judged in full after each step. The other tools are asked only about one check and the names in it. That is usually a check whose answer the step has reversed.

From seed 2,000,000,000 on, a server, a relay and a server behind that relay have scopes that change at random. Each must answer as the whole cache does within its scope, fail outside it, and hold no fact of another store.

**A run that proves nothing fails**: [each kind of change and of statement](../lab/oracle/src/coverage.rs) must have occurred. A failure prints its seed, and
a history that is shrunk to the steps and changes that the failure needs. Write that out as a regression test, since the next change to the generator gives the seed another history.

**What the oracle cannot reach.** The ledger's and the cluster's tests cover the following instead:

- HTTP handlers, commands, the console, leases and neighbours. The oracle calls what the handlers call, through [`Standalone`](../lab/standalone/src/lib.rs).
- Columns and supplied links. [The ledger's tests](../crates/ledger/tests/ledger/relations/random/filters.rs) hold those to a naive evaluator, and [the SDKs'](../sdks/conformance/test_python_sql.py) run the SQL on PostgreSQL and SQLite.
- Limits, which its world is too small to meet.
- Background work that is still unfinished at the next step, other than a stage and the sweep of ended facts.
- Administrators' rights and tokens, preconditions, retries, contextual tuples, names with a slash of their own, blocks on a group's own relations, and cycles through a `but not`.

## Mutants

    cargo xtask mutants [NAME]...

This is mutation testing. The command makes each of [these mistakes](../xtask/mutants.toml) in a copy of the real code, and fails unless a
test notices. It also fails if a mutant no longer applies or does not compile, or if the tests fail without the mutant.

That file is the full list. These are examples from it:

| caught by | examples of mutants |
| --- | --- |
| the simulation | A relay counts its leases by the newest roster. One of its threads grants after the relay has reported without it. Too little is allowed for drift. |
| the protocol's tests | A lease is counted from when its reply arrives. Mistakes in each of T1 to T11: for example, a relay's leases outlast its own, or a reverted relay takes an old reply. |
| the log's tests | Mistakes in each of [the rules for repairing a disk](../docs/rules.md). For example, an empty log is extended in place, or a node forgets that it was parked. |
| the ledger's tests | An offboarding lifts a block. A model ignores a suspension. A failed condition is taken for a denial. A tombstone grants access. |
| the oracle | An offboarding ends a lock-out. Each defect with which a tool once said something untrue is [put back](oracle.md#the-defects-put-back). |
| the worker's tests | A neighbour answers from the past, or for another cluster. A neighbour that has lied is asked again. |
| loom | A check reads the state before the deadline. |
| the index's tests | A check uses a cached reading of the clock. An older snapshot is loaded into the same region. |
| `verify` | A relay reports without waiting for its caches, or grants more than it holds. A model is acknowledged before it is in force. An exclusion is ignored. A retired model still answers. |
| a real cluster | A closed connection is taken to mean that a cache has left. A sealed cluster takes a write. An enrolment token works twice. |

## The shared memory

    cargo test -p inforce-index -p inforce-worker

| what | how |
| --- | --- |
| orderings | loom runs the real writer against the real reader, with the real memory orderings and up to 3 preemptions. Its 7 races concern the deadline and the state, half a batch, reused memory, a name that moves, tables that grow, reporting, and leaving. |
| killed and frozen processes | Writers are killed until 15 have died in the middle of a batch. Three readers judge every answer. During each writer's life, two of the readers are frozen while 100 batches reuse the memory that they were reading. |
| right answers | 60,000 checks over 40 random histories are compared with a reference model. Another 40 histories test pins, snapshots, explanations, and merged deltas, which are applied from every position in their range. |
| damage | A live region is corrupted 30,000 times, with 60 checks each time. Every bit of the header is flipped, and files are cut short. No check may crash, or wrongly allow or deny. |
| decoders | The decoders are given 10,000 mangled deltas, 3,000 mangled snapshots, and 5,000 more whose checksums have been repaired. |
| surroundings | Tests cover forked children, a copied region, another time namespace and a full tmpfs. Another shows that an ordinary check allocates no memory. |

One of these tests fails if you remove any one memory fence, the checksums, the comparison of whole names, or the reader's test that the writer has not reused the memory that it read.

**Limits.** A record's checksum has 48 bits. The two tables that lead to records have checksums of 32 and 24 bits, and the position and the deadline have 16 bits.
Damage that happens to match its checksum goes unnoticed. Checksums guard against accidents, and not against somebody who may write the file.
Whoever truncates the file kills its readers with SIGBUS. The file's mode is 0640, so only the agent's user can write or truncate it.

## The log and its disks

| what | how it is tested |
| --- | --- |
| Promise 1, at a power cut | Six times under load, all nodes are killed and every file is cut back to its last sync. Nothing acknowledged is missing from the export. The test fails if the sync is taken out. It does not undo renames. |
| A failed sync, a full disk | A node without which there is no majority gets `EIO` from its syncs, or hits a limit on file size. The write is not acknowledged, the node exits and says why, and the same request succeeds after a restart. |
| Promise 18 | Real processes start from empty, old and damaged disks, even when only one good disk holds a revocation. The production repair also runs in [a seeded simulation](disk-repair.md), with 5,000 seeds in every test run. Another 1,000 add torn logs, disks of a trial, a rehearsal among the seeds, the loss of most disks, and a forced excuse. In 1,667 more, skips and forced excuses are interrupted at any step, while nodes die, return and are parked, and disks go back. |
| Promise 16 | Under load, 3 nodes grow to 5 and shrink again, all 3 are replaced, 5 are restarted in turn, and a leader is frozen and cut off. No check may be refused, and no write may fail. |
| A restore | Caches that are behind the backup, at it and ahead of it, shared and private, give no answer from the old history once the new one has acknowledged a write. |
| The archive | Every server is asked throughout a replayed restore, and never allows a person who was dismissed after the backup. The runbook's restore runs word for word. Other tests cover a lost node, a killed archiver, a gap, a chosen time, a seal, a hold across restarts, who may act during a hold, a forged backup or record, and a file torn or altered at each byte. |
| The formats | The storage passes openraft's own test suite. 256 randomly damaged directories reopen as a prefix of what was written, or empty. 10,000 damaged messages decode or fail without a panic. |

## Added by release 0.4

With `--upgrade-from`, the fleet starts on an earlier release's binary, and most workers use that release's SDK. It is upgraded, goes back, and is upgraded through the rise of the cluster version, with faults on the way. No worker may be refused for a restart, and no write may fail.

`Available` gives a check 3 round trips more if its site's relays have failed, or 6 within 10 s of a fault of its server or a node. If no clock is trusted, those are 5 and 8, and any other check has 3.

The simulation's scene `witnesses` stops and reverts a server and its witnesses. `overload` has up to 250 caches, whose relays run short of CPU time.

Further seeds of the oracle stage their requests, and [some](../lab/oracle/src/staging.rs) put expiries, restarts, models, unbindings and the sender's dismissal between the pieces. [Others](../lab/oracle/src/foundings.rs) add restores and skips.
[Histories with odd names](../lab/oracle/src/odd_names.rs), such as guests', hold each list and verdict to the workers' own checks.
