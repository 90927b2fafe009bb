# The journal

The journal records why inforce is built as it is. Each page is about one decision. It opens with that decision and its status, and then gives the problem,
the options with their figures, what failed, and our wrong guesses. To learn how inforce works today, read [ARCHITECTURE.md](../ARCHITECTURE.md) instead.

## Where to start

These pages, in this order, give the decisions that shape the rest.

| question | read |
| --- | --- |
| How can a check be local and never stale? | [Leases from a majority](majority-leases.md), then [why the rules hold](why-the-rules-hold.md) |
| How does that reach 10,000 servers? | [The lease tree](lease-tree.md), then [the relay sets the pace](the-relay-sets-the-pace.md) |
| What if a virtual machine is paused? | [Paused servers](paused-servers.md), then [a worker's own proof](own-proofs.md) and [witnesses](witnesses.md) |
| How do workers read without a lock? | [The index](index-layout.md) |
| What if a disk is lost, or a backup restored? | [Disk repair](disk-repair.md), then [founding records](founding-records.md) |
| Why does a large request hold up no revocation? | [Planning beside the log](staging.md) |
| When may a receipt say `verified`? | [Proved verdicts](proved-verdicts.md) |
| How does a revocation close open sessions? | [Holds](holds.md) |
| How is a running fleet upgraded? | [Upgrading a running fleet](rolling-upgrades.md) |
| What limits the speed today? | [Where the time of a write goes](where-the-time-goes.md) |
| What went wrong, and what cannot be fixed? | [The index of bugs](bugs/README.md), then [cases that no design can decide](undecidable-cases.md) |

The designs that lost are patches in [attempts](attempts), which the pages below link to.

## Statuses

| status | means |
| --- | --- |
| stands | The product does this today. The page's opening names any detail that has changed since. |
| partly replaced | Some of the decision still holds. The opening says which part, and what took the place of the rest. |
| replaced, removed | The product no longer does this. The page stays for its figures. |
| built | The page is a design, and the page that it names describes what was built. |

Below its opening, a page is of its time: its figures are those of the commit that it names, and are never updated.
[docs/performance.md](../docs/performance.md) has the latest ones, and [the end of this page](#reading-older-pages) explains older words and tools.
A last section called "Fine points" has exact rules and limits that are too detailed for the manual.
Most pages were written before [the bugs in journal/bugs](bugs/README.md) were found. Where a page of a bug and a page of a decision disagree, as about what is left open, the bug's page is the later.

## Leases and the feed

| page | decision | status |
| --- | --- | --- |
| [Leases from a majority](majority-leases.md) | A cache needs leases from a majority of the nodes, and the leader has no special part. | stands, for relays, as changed by [the lease tree](lease-tree.md) |
| [The lease tree](lease-tree.md) | Only relays hold leases from the nodes, and a cache holds a short one from a relay. Nobody is suppressed. | stands |
| [Why the rules hold](why-the-rules-hold.md) | The manual states the safety rules, and this page argues for them. | stands |
| [The policy's thresholds](policy-thresholds.md) | The lease tree and the beat were tuned with these values. The last section has those of release 0.4. | stands |
| [A fixed lease of 500 ms](lease-length.md) | The default lease was fixed at 500 ms. | replaced by [short leases](short-leases.md) and [one control loop](one-control-loop.md) |
| [One control loop](one-control-loop.md) | Subscribers take turns, and the feeder sets the length of a lease from its round. | partly replaced by [the lease tree](lease-tree.md) |
| [Short leases](short-leases.md) | Renewals travel with the feed of changes, so a lease can be as short as 100 ms. | partly replaced by [one control loop](one-control-loop.md) |
| [Keeping `--lease`](fixed-leases.md) | A fixed lease stays as an option, and is not the default. | stands |
| [Renewing in turn](renewing-in-turn.md) | A cache that asks the nodes directly asks one at a time. | replaced by [the lease tree](lease-tree.md) |
| [Pacing](pacing.md) | A feeder sent each range to all its subscribers at once, and then paused. | replaced by [one control loop](one-control-loop.md) |
| [Overload](overload.md) | Caches asked overloaded nodes less often, and the nodes slowed their feeds and writers. | partly replaced by [one control loop](one-control-loop.md) |
| [Reports](reports.md) | A cache reports only to its feeder, which passes reports on in bulk. | replaced by [the lease tree](lease-tree.md) |
| [Failures with distant sites](distant-failures.md) | A follower opens a failover's connections while its leader is only late. | stands |
| [Bursts](bursts.md) | Changes travel as sorted ids, and a large range is applied on a spare thread, which lets others go first. | stands |
| [The cost of waking a cache](waking.md) | Vouches have a thread of their own, and each wake-up of a cache is made cheaper. | stands |
| [Packet loss](packet-loss.md) | Links retransmit after 20 ms, and a slow dial is raced by a second. | stands |
| [History by eras](history-by-eras.md) | The log's running hash moves on only when the log's author changes. | stands |
| [Delegated leases](delegated-leases.md) | Relays that grant leases of their own are designed on paper, and not built. | replaced |
| [The rules of a relay](relay-rules.md) | A model shows what a relay must do if its machine can be paused or reverted. | built, in [the lease tree](lease-tree.md) |
| [The relay's runtime](relay-runtime.md) | A thread with its own epoll gives the turns, whichever thread has news sends it on, and each server gets one share of the bandwidth. | stands |
| [The rules of a staged request](staging-rules.md) | A model shows how a large request stays atomic among small writes, and does not starve. | partly replaced by [planning beside the log](staging.md) |
| [Planning beside the log](staging.md) | The leader plans a large request on a fork, and logs the result in pieces. Small ones spend fuel, and tables grow in steps. | stands, with [guards](guards.md) |
| [Guards and a staged directory](guards.md) | Every node watches what a plan has read, so no write stops for a commit. A provider's requests are staged too. | stands |

## Servers and nodes that fail

| page | decision | status |
| --- | --- | --- |
| [Which caches are late](fencing.md) | A cache is late only compared with its peers. | partly replaced by [suppression in proportion](suppression.md) |
| [Suppression in proportion](suppression.md) | An outage is charged what it cost the writers. | replaced by [the lease tree](lease-tree.md) |
| [Choosing a feeder](choosing-a-feeder.md) | Each node says whether it is slower than its peers, and caches avoid one that is. | partly replaced by [the lease tree](lease-tree.md) |
| [Waiting and neighbours](waiting-and-neighbours.md) | A check waits briefly for a lapsed lease, and can ask another server. | stands |
| [Paused servers](paused-servers.md) | A guest also reads its host's clock, or else each check waits for a round trip. | stands |
| [A worker that asks the nodes for itself](asking-the-nodes.md) | A model says what a check's own proof must be, and that a node must rule out a revert before it replies. | built, in [a worker's own proof](own-proofs.md) |
| [Every start calls the roll](every-start-calls-the-roll.md) | Nothing that its predecessor has left excuses a cache from the roll call. | stands |
| [A worker's own proof](own-proofs.md) | One datagram goes to each of a majority. A share of the checks guards against a flood. | stands |
| [A proof beside a reverted node](ties.md) | Each node states its end of its links, so two replies show whatever revert a link would. | stands |
| [Witnesses](witnesses.md) | A distant site without clocks asks two of its relays for the time, on the operator's word in their certificates. | stands |
| [Late proofs and lost witnesses](late-proofs.md) | A late check does no more work than a prompt one, and a cache regains its witnesses on its open links. | stands |
| [Shared or private caches](shared-or-private.md) | One cache for each server is the default. | stands |
| [Sharing snapshots](sharing-snapshots.md) | Servers that load together pass the snapshot down a tree. | stands |
| [The cost of a turn](cost-of-a-turn.md) | One thread takes a cache's whole turn, in three system calls. | stands |
| [A common beat](the-beat.md) | All relays keep one beat, as quick as the measured queueing allows, and their threads are staggered within it. | partly replaced by [the relay's pace](the-relay-sets-the-pace.md) |
| [The relay sets the pace](the-relay-sets-the-pace.md) | A relay times its own turns, and gives every cache the slack that the median server needs. | stands |
| [One link to a node for every cache of a site](lifelines.md) | A cache asks that node once its site's next lease is overdue. | stands |
| [The pace of a cache](the-pace-of-a-cache.md) | A cache asks before it moves, and a large site spares slow nodes. | stands |
| [The packets of a node](packets-of-a-node.md) | Among many relays a node sends fewer copies, and relays say ever less to one that is late. | partly replaced by [the cadence](the-cadence-of-relays.md) |
| [The cadence of relays](the-cadence-of-relays.md) | A relay sends each node one message in a time that follows the number of relays, however many checks wait. | stands |
| [Turns as datagrams](datagrams.md) | Turns by UDP shortened no wait between machines, so all go through TLS. | removed |
| [Restarting an agent](restarting-an-agent.md) | A stopped agent's checks wait for its successor. | stands |
| [Verifying the tree](verifying-the-tree.md) | The checker judges servers' and relays' leases apart, and long lines report their own lateness. | stands |
| [Slow writes](slow-writes.md) | Followers replace a silent leader after 200 ms, and clients probe a node before they leave it. | stands |
| [A slow write names its cause](naming-a-slow-write.md) | A receipt has its phases and whom it waited for, and relays name late servers in messages that travel anyway. | stands |

## Disks and recovery

| page | decision | status |
| --- | --- | --- |
| [The log's engine](log-engine.md) | Consensus is openraft, the files are raft-log, and the log is also in memory. | stands |
| [Disk repair](disk-repair.md) | Every start repairs the disk from the other nodes before Raft runs. | stands |
| [A lone node mends its files](lone-node-mending.md) | It checks all that its next start will read, and writes it anew from memory. | stands |
| [Starting without an operator](unattended-recovery.md) | A node can finish its repair while another node is absent. | stands |
| [Starting after a power cut](starting.md) | A node grants no lease until its state is loaded, so the loading was made quicker. | stands |
| [Snapshots and idempotency keys](snapshots-and-keys.md) | A node that is catching up keeps its entries, and old keys live in files. | partly replaced by [a base and deltas](base-and-deltas.md) |
| [A base and deltas](base-and-deltas.md) | A node's snapshot writes only what has changed, and a killed leader keeps its state. | stands |
| [A checkpoint's deltas](checkpoint-deltas.md) | A server appends its ranges to a base that release 0.3 can read. | stands |
| [Loading on all cores](loading-on-all-cores.md) | Snapshots and their deltas load on up to 16 threads. | stands |
| [Importing](importing.md) | Tuples go several batches at a time, and the default ceiling holds 300 million grants. | stands |
| [Reads leave the log](reads.md) | A question uses a read index, and a long list keeps its candidates from page to page. | stands |
| [The archive](archive.md) | Committed entries are copied off the nodes, and a restore keeps servers refusing until they are released. | stands |
| [Founding records](founding-records.md) | A cache answers only from the one history that no record replaces, and replaced nodes retire. | stands |
| [Poison entries](poison-entries.md) | An entry that crashes every node is skipped by founding the cluster anew. | stands |
| [Direct links](direct-links.md) | `roster` and `drain` rely on a node only if every cache has its own link to it. | stands |
| [Files and directories](files-and-directories.md) | Files are replaced in one way, and a checksum covers a whole file. | stands |
| [Versions](versions.md) | Compatibility begins with release 0.1, and the leader raises the cluster version. | stands |
| [Hearing of a restore](hearing-of-a-restore.md) | A server that has been absent asks every address before it answers, and new nodes retire old ones. | stands |
| [Plans after a skip](plans-after-a-skip.md) | Each later request is judged again and applied whole, unless it had been turned down. | stands |
| [Replaying 0.2](replaying-0.2.md) | Entries of release 0.2 replay by that release's rules. | stands |

## The state and its checks

| page | decision | status |
| --- | --- | --- |
| [The index](index-layout.md) | Each name has one immutable record in shared memory, which workers read without a lock. | stands |
| [The cost of a seek](seeks.md) | A search within a set keeps its cursor in registers. | stands |
| [The ledger](ledger.md) | Ids and the age of idempotency keys depend on the log alone. | stands |
| [Walks with no bound](unbounded-walks.md) | A check of grants follows any number of groups, roles and parents. | stands |
| [One scheduler for writes](scheduling-writes.md) | The leader has four lanes, whose windows follow the delay, and an entry gets the fuel that it is charged for. | stands |
| [Cheaper single writes](cheap-writes.md) | Waiting requests share messages and syncs, and each keeps an entry of its own. | stands |
| [Bursts, retries and a provider's writes](bursts-and-retries.md) | Retries share their records, the leader spaces its appends, and SCIM shares a read index. | stands |
| [A killed leader](a-killed-leader.md) | A second process frees a dead node's memory, and a node that is loading holds no write if another is further on. | stands |
| [A full pipeline](a-full-pipeline.md) | Appends are answered a piece at a time, writes are gathered once, and busy threads reuse their freed blocks. | stands |
| [Judging a removed link once](links-judged-once.md) | A receipt asked about those who could still have access, and took too long over long names. | removed |
| [What a write costs](cost-of-a-write.md) | One thread syncs the log, a lane has one batch on its way, and plain receipts need no search. | stands |
| [Bounded entries](bounded-entries.md) | What one request may cost is bounded, and a fuzzer holds every entry to that budget. | stands |
| [Large removals](large-removals.md) | A removal of any size ends at one position, and is swept later. | stands |
| [What lasts](what-lasts.md) | Each administrator pays for what they add to the state, which has a ceiling. | stands |

## Models, tuples and conditions

| page | decision | status |
| --- | --- | --- |
| [Relations](relations.md) | OpenFGA's models and tuples live in the same index as grants. | partly replaced by [linear checks](linear-checks.md) and [tombstones](tombstones.md) |
| [Linear checks](linear-checks.md) | A check under a model evaluates each relation on each object once. | stands |
| [Wide checks](wide-checks.md) | A check skips the usersets that cannot lead to its user, and each other one pays for its own work. | stands |
| [Tombstones](tombstones.md) | An offboarding leaves a tombstone for each tuple that could deny. | stands |
| [Bound relations](bound-relations.md) | Only the directory changes a relation that is bound to it. | stands |
| [Shared memberships](shared-memberships.md) | All bound stores read one copy of the memberships, and a prefix hides only names. | stands |
| [Owners](owners.md) | An owner is answered from a state that has only their stores, and only on listed routes. | stands |
| [Conditions](conditions.md) | Workers evaluate a tested subset of CEL, within a budget. | stands |
| [Judging a model before it is written](model-diff.md) | A node lays the proposed model over a pin, and samples beyond a count of work. | stands |
| [Scopes](scopes.md) | A server may hold only some stores. Nodes cut each entry into parts, and relays select them. | stands |
| [Filters and links](filters.md) | A server plans a condition for the application's own query, and a check brings the links that live in its rows. | stands |
| [One row for a filter](filters-one-row.md) | A filter's columns must be those of one row of the query, or it is an error. | stands |
| [A filter in SQLAlchemy's options](filters-in-options.md) | Each use of the table in the compiled statement must have the filter, or the statement is refused. | stands |
| [Holds in the SDKs](holds-in-the-sdks.md) | Each language has its own small client, and only the application's code confirms that a session has closed. | stands |
| [One name](names.md) | A lock-out of `user:ana` also covers `ana`, and an ambiguous store name is an error. | stands |
| [Reading files](reading-files.md) | Text is decoded in one way, CSV that needs a guess is refused, and an export marks its end. | stands |
| [Lists that cover stores](lists-cover-stores.md) | Lists of access cover every store, and name what they could not decide. | stands |
| [OpenFGA's API](openfga.md) | A write whose outcome is unknown gets a status that no SDK retries. | stands |

## Administrators and their writes

| page | decision | status |
| --- | --- | --- |
| [The HTTP API](http-front.md) | Clients use HTTP/2, and rights are judged in the log. | stands |
| [Retry budgets](retry-budgets.md) | A client limits its writes in flight and its retries, so that it does not add to an overload. | stands |
| [Holds](holds.md) | Each cache's tally of the sessions that a write closed travels ahead of its report, and only that write waits. | stands |
| [Evidence of a session's end](evidence-of-a-sessions-end.md) | A session is open until it is confirmed, its process has exited, or its server is struck off. | stands |
| [Servers that fall silent with a session open](missing-servers.md) | The log records each agent before its first hold, and keeps it until it reports or is struck off. | stands |
| [Receipts](receipts.md) | Every node works out each write's receipt from the state before the write. | partly replaced by [verdicts](verdicts.md) |
| [Cheaper receipts for bursts](cheaper-receipts.md) | A receipt asks once whether a set is empty, and allocates less. | stands |
| [Verdicts](verdicts.md) | A change counts as unchecked until a search has proved its effect. | stands |
| [True verdicts](true-verdicts.md) | `verified` means that a removal hit, left nothing and let nobody in. | partly replaced by [proved verdicts](proved-verdicts.md) |
| [Proved verdicts](proved-verdicts.md) | `verified` needs a proof, and a search may only lower it. | stands |
| [Safeguards](safeguards.md) | A request can ask to be refused if it would lift a lock-out, or names nobody. | stands |
| [Administrators](administrators.md) | A lock-out ends an administrator's rights, and the tokens that they issued. | stands |
| [Breaking the glass](break-glass.md) | The right to emergency access is an ordinary grant, and each use expires and is reviewed. | stands |
| [Expiry by the nodes' clocks](expiry-on-time.md) | A check waits from a grant's time on, and a node whose clock has gone back borrows a peer's. | stands |
| [Paused and reverted nodes](paused-nodes.md) | A node drops what may have waited through a pause, and starts again unless its old links rule out a revert. | stands |
| [SCIM](scim-on-the-model.md) | Deactivation is membership of a suspended group. | stands |
| [The provider's removals](scim-removals.md) | A removal reaches every spelling of a name, and applies even if the rest of its request fails. | stands |
| [Retries of OpenFGA's writes](openfga-retries.md) | The state remembers keyless writes, and refuses a repeat that would undo another's change. | stands |
| [The audit trail](audit-trail.md) | The trail is part of the replicated state, so no write waits for it. | stands |
| [The decision log](decision-log.md) | Each process buffers its own record of checks, and drops lines rather than block. | stands |
| [The console](console.md) | The console shows a write's own stages, and says "done" only when the write is in force. | stands |
| [One person, several spellings](people.md) | Whatever denies one spelling of a provider's user denies all. | stands |
| [Starved requests](starved-requests.md) | A large request is one entry once 10 of its plans are spoilt. | stands |
| [Undoing a mistake, with a provider](undoing.md) | The directory follows the lines that root repeats. | partly replaced by [an undo is a skip](an-undo-is-a-skip.md) |
| [A release judges by effect](a-release-judges-by-effect.md) | A release compares the restored state with the latest that the archive knows, and no longer the requests. | stands |
| [An undo is a skip](an-undo-is-a-skip.md) | The archive is replayed twice, the second time without the mistake. The release reads in the trail what was left out. | stands |

## Security

| page | decision | status |
| --- | --- | --- |
| [Sites for operators](sites-for-operators.md) | A relay's certificate names its site, and a server's site is only a setting. | stands |
| [Links](links.md) | Every link uses mutual TLS, with P-256 and X25519. | stands |
| [Enrolment](enrolment.md) | A server makes its own key, and trades a short-lived token for a certificate. | stands |
| [Kubernetes](kubernetes.md) | The nodes check a pod's service account token themselves. | stands |
| [Admission control on links](admission-control.md) | Handshakes, links and leases are rationed, so that one server cannot hurt the rest. | stands |
| [A server's other users](local-users.md) | Only users who may read the region can ask its agent, and no stranger can supply it. | stands |
| [One budget for each caller](budgets.md) | Whatever a client makes the HTTP server hold is charged to that caller. | stands |

## SDKs, packages and operation

| page | decision | status |
| --- | --- | --- |
| [Bindings](bindings.md) | Five languages check through one Rust reader, and write with their own HTTP clients. | stands |
| [Results that are safe in an `if`](sdk-results.md) | A result that could be true for a denial is made right, or an error. | stands |
| [SDKs without a clock](sdks-without-a-clock.md) | One thread waits for the round trips of a whole event loop. | stands |
| [One proof for a request, in the SDKs](request-handles.md) | Each language has a handle whose checks share a proof. | stands |
| [Naming the servers that have an old SDK](old-sdks.md) | New SDKs open the region by a second name, and the agent watches for the first. | stands |
| [The fake](the-fake.md) | The fake for unit tests is the real ledger and the real reader, in one process. | stands |
| [Packages](packages.md) | The program is one static binary, and the tests install nothing. | stands |
| [Operating](operating.md) | Tests run the deployment files and the runbook against the real program. | stands |
| [Silent failures](silent-failures.md) | Whatever can stop unnoticed has a metric and an alert. | stands |
| [Upgrading a running fleet](rolling-upgrades.md) | The edition follows the cluster version, older servers stay admitted, and CI upgrades a real fleet of the last release. | stands |
| [The guard](guard.md) | A proxy checks each piece after reading it, and holds only long exchanges. | stands |
| [The guard's speed](guard-speed.md) | Connections share proofs. It serves 1.2 to 1.6 times as much as nginx with `auth_request`, where the aim was 2. | stands |
| [A body that the application leaves unread](guard-unread-bodies.md) | The guard rejects a body that spells a request. | stands |
| [Following PostgreSQL](following-postgresql.md) | A feed claims its source, compares at every start, and answers waits through the nodes. | stands |
| [A wait is a verdict](a-wait-is-a-verdict.md) | A wait names its server inside the transaction, and fails on any doubt. | stands |
| [Never going back](never-going-back.md) | A source keeps its place in the database's history. On a server that lacks it, the feed only takes access away. | stands |
| [Offboarding beside a source](offboarding-beside-a-source.md) | The ledger notes the tuples that it takes, until their rows are gone. | stands |
| [The parts of a transaction](parts-of-a-transaction.md) | What takes goes first, what gives last, and what may do either whole or by way of tombstones. | stands |

## Testing and measuring

| page | decision | status |
| --- | --- | --- |
| [The simulation](simulation.md) | The product's own protocol code runs in a deterministic simulation. | stands |
| [Testing restores and pauses](testing-restores-and-pauses.md) | The judge excuses a stale answer only where nobody could have known, by its own account of who heard from whom. | stands |
| [Judging from outside](judging-from-outside.md) | A checker judges recorded answers by position, with no common clock. | stands |
| [The oracle](oracle.md) | One randomized test holds every tool to a brute-force model. | stands |
| [What the tests demand](what-the-tests-demand.md) | A random test must show that it tested something, and excuses only what it has measured. | stands |
| [Testing the leases that ship](testing-default-leases.md) | The cluster tests run with adaptive leases, and again with fixed ones. | stands |
| [Local fleets](local-fleets.md) | The demo, the tests and the benchmark start their clusters with the same code. | stands |
| [The benchmark's harness](benchmark-harness.md) | Each worker verifies its own answers, by position. | stands |
| [The baseline](baseline.md) | Later versions are measured against the first one that worked. | stands |
| [One build](one-build.md) | All tests share one build of the dependencies. | stands |
| [Pooling the tests](pooling-tests.md) | Builds and tests are jobs of one schedule, on separate cores, with committed seeds. | stands |
| [Testing one area](testing-one-area.md) | An area runs its own slow tests, checkouts divide the cores, and a test runs twice only if that can differ. | stands |
| [Fitting 8 cores](fitting-8-cores.md) | CI compiles less, runs tests twice as densely and computes in their gaps. The rest is a second command. | stands |
| [Odd names](odd-names.md) | One random test holds lists and verdicts to plain checks, over guests, capitals and old names. | stands |
| [Making overload visible](making-overload-visible.md) | The simulation's relays have finite CPU time, and the benchmark has stalls, lost cores and impatient clients. | stands |

## Studies and reviews that other pages cite

| page | decision | status |
| --- | --- | --- |
| [The design study](design-study.md) | The risky parts were tried in models and throwaway programs before they were built. | stands |
| [Cases that no design can decide](undecidable-cases.md) | A failure is a limit only if two situations look alike and call for opposite actions. | stands |
| [The review of a6aca4c](review-of-a6aca4c.md) | After 41 defects and runs on 306 machines, features stopped until release 0.1. | stands |

## Bugs

| page | records |
| --- | --- |
| [The index of bugs](bugs/README.md) | each bug that our searches have found, with its state and its page |
| [What the fixes cost](bugs/costs.md) | the costs in availability, speed and capacity, and the changes to formats |
| [Tests that changed with the fixes](bugs/README.md#changed-tests) | each existing test that a fix changed or replaced, and why |

## Logs of runs

These pages decide nothing. They record what was run and what happened, failures included.

| page | records |
| --- | --- |
| [Release 0.1](runs/release-0.1.md) | the repeated runs of the release's candidates, up to `2b091fcb` |
| [Release 0.2 on separate machines](runs/release-0.2.md) | 60 million grants, 10,000 servers, faults and the default clock |
| [Release 0.2 on one machine](runs/release-0.2-one-machine.md) | each benchmark in turns with 0.1 |
| [Figures of earlier builds](runs/earlier-figures.md) | what the performance page said before 0.2 |
| [Where the time of a write goes](where-the-time-goes.md) | each phase of a write on 106 machines, beside the limit |
| [An hour at 300 million facts](the-hour.md) | 75 minutes at 5,000 changes a second, with nodes killed on the way |
| [The last figures of 0.4 on one machine](runs/final-figures-0.4.md) | beside 0.3, the first version and OpenFGA, and a scenario that never ended |
| [The tuned build against 0.3](runs/tuned-figures.md) | waits, checks without a clock and writes on 32 cores |
| [The new loop, proofs and storage against 0.3](runs/new-loop-and-storage.md) | alternating runs on an idle machine, and a collapse that the benchmark caused |
| [The cadence, crowds and slices on 32 cores](runs/cadence-and-crowds.md) | single runs on a busy host, and a collapse of private caches |
| [Private caches on 4 cores](runs/private-caches-on-4-cores.md) | what fed their collapse, with and without the fixes |
| [Release 0.3 against the next targets](baseline-0.3.md) | checks without a clock, waits under stalls and overload, writes and storage |
| [The upgrade from 0.1](runs/upgrade-from-0.1.md) | both real binaries under systemd, the mistakes, and 0.1's documents against 0.2 |
| [A first reading](runs/first-reading.md) | the packages, the example and a cluster with two sites, from the manual alone |
| [Runs of the fault tests](runs/fault-test-runs.md) | every recorded run of the fault tests and of the simulation, and why some failed |
| [Checks of the promises](runs/promise-checks.md) | every check from outside, by somebody who wrote none of the code, and each promise that it found broken |
| [Checks of the promises, towards 0.3](runs/promise-checks-0.3.md) | the same, since release 0.2 |
| [A check of the promises at `1ba67a3f`](runs/promise-check-1ba67a3f.md) | 64 runs of an independent checker |
| [The same at `7df3890e`](runs/promise-check-7df3890e.md) | 38 runs, and the scripts of known bugs |
| [A check of the promises of 0.4](runs/promise-check-0.4.md) | distant sites, members of 0.3, a feed, guards and large requests at once, and the earlier scenarios on both clocks |
| [Holds and the guard, for 0.4](runs/holds-and-guard-0.4.md) | what an independent tester tried, found and mended |
| [Undos and revocations, for 0.4](runs/undo-and-credentials-0.4.md) | the same, with twin clusters |
| [Verdicts, lists and filters, for 0.4](runs/verdicts-and-lists-0.4.md) | the same, with random models and queries |
| [Checks without a clock, for 0.4](runs/quick-checks-0.4.md) | the same, with stopped clocks, forks and a reverted node |
| [Late proofs](runs/late-proofs.md) | 1,200 servers without a clock, the responder's threads, and witnesses at 150 ms |
| [Storage, for 0.4](runs/storage-0.4.md) | the same, with kills, bad disks and restores |
| [The scripts of known bugs, on 0.4](runs/defects-0.4.md) | all 312, the scenes that were adapted, and why large requests starve servers on a busy machine |
| [The tests, on the way to 0.5](runs/tests-of-0.5.md) | every run of both commands and of the scripts of known bugs, and what the testers found |
| [Starved runs](runs/starved-runs.md) | fault tests on too few cores |
| [Suspected losses](suspected-losses.md) | what became of each lead and limit |
| [Runs of the benchmark](runs/benchmark-runs.md) | what each commit and each setup measured |
| [Real machines](runs/real-machines.md) | what a real network showed that loopback hides |
| [The lease tree on separate machines](runs/tree-on-machines.md) | 10,000 caches behind relays, in one site and in 8 |
| [A search among the fixes](runs/second-search.md) | what a reader of the fixes tried against them, what that found, and what held |
| [A search among clocks and founding records](runs/clocks-and-foundings.md) | what a reader tried against paused machines and restores, what broke, and what is left |
| [The cost of the fixes for pauses and restores](runs/cost-of-pauses-and-foundings.md) | a benchmark beside 0.1.0, with and without clocks |
| [10,000 and 50,000 caches in virtual time](runs/virtual-fleets.md) | waits and refusals while relays die and a site is cut off |
| [Trying to break the tuned loop](runs/tuned-loop-0.4.md) | stalls, kills and an outside checker against the cadence, new names and ties, and a second reading of the changed tests |
| [A first user of the feed and the guard](runs/sync-and-guard-0.4.md) | PostgreSQL's odd cases and JupyterLab: what held, what broke, and where the manual misled |
| [Mutants and new seeds on 0.4](runs/mutants-and-soak-0.4.md) | which mutants survived or did not run, and the stages of `verify` that failed on a crowded machine |
| [Bugs found](runs/bugs-found.md) | the earlier bugs that tests and reviews caught, by what caught them |
| [Changed tests](runs/changed-tests.md) | a second reader's check that no changed test became more lenient |

## Reading older pages

[The glossary](../docs/glossary.md) has today's terms. Commands are always given as they are spelt today, but some pages use older words:

| older word | today |
| --- | --- |
| fenced out, on probation | suppressed |
| a *deaf* cache or node | one behind a one-way partition, which can send but receives nothing |
| follower (of a feed) | subscriber |
| a lease that *rides* | a lease that is renewed through the feed |
| volume, spine, scribe | a segment of the audit trail, its metadata, and the thread that writes it |
| weakening | mutant |
| saboteur | nemesis, the part of `inforce-lab verify` that injects faults |
| `skip`'s hold | parking |
| the host *withheld* or *stole* time | a virtual machine was ready to run and got no CPU (steal time) |

Some pages name commits that `git show` does not find, such as `2444e9e1` and `a39bf572`. Those came after `9aaba775`, and were joined into the one commit `2b091fcb`.
The nearest code that you can check out is that commit's, which lacks any variant that was tried and dropped on the way.

Some pages cite tools that have since been deleted, because nothing ran them. `a6aca4c` is the last commit that has them.

| deleted | what measures the same today |
| --- | --- |
| `inforce-lab bench index` | `bench models grants uuids` for checks, memory and bursts, and `bench scale` for restarts. Nothing times a bare hash table, or checks through groups and roles. |
| `inforce-lab bench openfga` | `bench models direct --openfga URL`, with one instance and no load beside it |
| `cargo bench` in `inforce-ledger` and `inforce-log` | `bench scale` and `bench steady`, on whole nodes. Nothing times the widest walks. |
| `cargo bench` in `inforce-scim` | nothing |

## Adding a page

Open it with a paragraph that begins `**Decision.**`, and one that begins `**Status: stands.**` Then list it above. When a later decision replaces it, change
its status here and on the page, and leave its figures and failures as they are.
