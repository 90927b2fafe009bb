# The journal

One page for each decision: the problem, the options with their figures, what failed, and our wrong guesses. Pages are
of their time; [docs/performance.md](../docs/performance.md) has the current figures. Older pages say *fenced out* for what is now
*suppressed*, *weakening* for mutant, and *volume* for segment. Commands are given as they are spelt today. "The design study" is a set of models
and trials that preceded the project, and is not in this repository.

Some pages cite tools that have since been deleted, because nothing ran them. `a6aca4c` is the last commit that has them.

| deleted | what measures the same today |
| --- | --- |
| `inforce-lab bench index` | `bench models grants uuids` for checks, memory and bursts, and `bench scale` for restarts. Nothing times a bare hash table, or checks through groups and roles. |
| `inforce-lab bench openfga` | `bench models direct --openfga URL`, with one instance and no load beside it |
| `cargo bench` in `inforce-ledger` and `inforce-log` | `bench scale` and `bench steady`, on whole nodes. Nothing times the widest walks. |
| `cargo bench` in `inforce-scim` | nothing |

| the protocol | asks |
| --- | --- |
| [Leases from a majority](majority-leases.md) | Why does the leader not grant them? Start here. |
| [Short leases](short-leases.md) | How can a lease be 100 ms, and what happens under overload? |
| [Overload](overload.md) | Why did starved nodes refuse checks, and why do starved links still? |
| [The length of a lease](lease-length.md) | Why was it a fixed 500 ms? |
| [Renewing in turn](renewing-in-turn.md) | How can a write wait less than a lease, at no cost to a check? |
| [Waiting and neighbours](waiting-and-neighbours.md) | How does a check get answered when its own cache must refuse? |
| [Fencing](fencing.md) | Which slow caches lose their leases, and which are waited for? |
| [Packet loss](packet-loss.md) | Why did 1% of lost packets cost every write 200 ms? |
| [Pacing](pacing.md) | How often should 1,200 caches hear of changes? |
| [Waking](waking.md) | What does it cost to wake a cache, and why did 9,600 collapse? |
| [Shared or private](shared-or-private.md) | One cache for a server, or one for each worker? |
| [Reports](reports.md) | Should a cache report to every node, or only to its feeder? |
| [Bursts](bursts.md) | How do 20,000 revocations at once get through quickly? |
| [Sharing snapshots](sharing-snapshots.md) | How do many empty servers load without filling the nodes' links? |
| [History by eras](history-by-eras.md) | How does a cache know that a position is of its own history? |
| [Disk repair](disk-repair.md) | What if a node's disk comes back empty or old? |
| [Starting without an operator](unattended-recovery.md) | What if a node never comes back from a power cut? |
| [The archive](archive.md) | How does a restore let nobody back in, and what can prove that it lost nothing? |
| [Direct links](direct-links.md) | How do `roster` and `drain` know that the servers can do without a node? |
| [Poison entries](poison-entries.md) | What if one committed entry crashes every node? |

| the parts | asks |
| --- | --- |
| [The index](index-layout.md) | How do 60 million grants fit in shared memory, with no lock? |
| [Walks with no bound](unbounded-walks.md) | How does a check stay quick among 10,000 roles, whatever a ward's administrator does? |
| [The ledger](ledger.md) | How do all nodes arrive at the same ids, and remember an hour of retries? |
| [Bounded entries](bounded-entries.md) | What stops one request from costing every node too much? |
| [Large removals](large-removals.md) | How do millions of grants end at one position, without holding the log? |
| [Starting](starting.md) | Where does the time go after a power cut, and why do leases wait for the ledger? |
| [The log's engine](log-engine.md) | Which Raft, and which files? |
| [Links](links.md) | What does mutual TLS cost when a whole fleet dials at once? |
| [What lasts](what-lasts.md) | Who pays for the growth of the state, the trail and the list of revoked certificates? |
| [One budget for each caller](budgets.md) | How is a client kept from filling a node, by any route? |
| [Admission control](admission-control.md) | How are silent connections and a stolen certificate kept from hurting the rest? |
| [The HTTP API](http-front.md) | How does a client tell a frozen node from a slow write? |
| [The audit trail](audit-trail.md) | How does it outlive the log, with no write waiting for it? |
| [The decision log](decision-log.md) | How is every check recorded without slowing or blocking one? |
| [Administrators](administrators.md) | How is an operator kept from outlasting a lock-out, or erasing what they did? |
| [Breaking the glass](break-glass.md) | How does a nurse get a chart in an emergency, and who finds out? |
| [SCIM](scim-on-the-model.md) | How is an identity provider kept from letting somebody back in? |
| [Files and directories](files-and-directories.md) | How is a file replaced, and what does each checksum vouch for? |
| [Safeguards](safeguards.md) | How is a typo, or tidying up, kept from undoing a lock-out? |
| [Relations](relations.md) | How do OpenFGA's models run on the same shared memory, with no new format? |
| [Linear checks](linear-checks.md) | How is a check kept from failing because of a cycle, a condition or a crowd that somebody else wrote? |
| [The cost of a seek](seeks.md) | Why did checks and bursts get slower, when they took no more instructions? |
| [Tombstones](tombstones.md) | How does removing a person give no access, and leave none? |
| [OpenFGA's API](openfga.md) | How are clients that retry without an id kept from undoing a revocation, and how is a list made? |
| [Lists that cover stores](lists-cover-stores.md) | How does a list say "no access" only when that is true, at a bounded cost? |
| [Conditions](conditions.md) | Where does a tuple's context live, and how is a hostile expression kept from stalling a server? |
| [Receipts](receipts.md) | How does a write say what it did, without waiting longer? |
| [Verdicts](verdicts.md) | How can a script trust a receipt, and who may see one? |
| [The console](console.md) | How does a screen say "done" only when that is true? |
| [One name](names.md) | Whom does `suspend user:ana` lock out, and which store does a shared name mean? |
| [One membership](bound-relations.md) | How does a relation that follows the directory never come to differ from it? |
| [Bindings](bindings.md) | What do five languages over one reader cost? |
| [Enrolment](enrolment.md) | How do 1,200 servers get certificates without anybody copying a key? |
| [Versions](versions.md) | How do 2 releases run side by side, and what notices a change of format? |
| [Packages](packages.md) | How does inforce get onto a machine without Rust, and how do the tests leave a machine as they found it? |
| [The fake](the-fake.md) | How does a unit test get the real evaluator, with no cluster and on any system? |
| [Silent failures](silent-failures.md) | How does an operator learn of an expired token, a dead probe or a failed backup, and when is a dead agent no longer counted? |
| [Operating](operating.md) | How do you test deployment files, and the pages that operators follow? |

| testing and measuring | asks |
| --- | --- |
| [Bugs found](bugs-found.md) | What did the tests and the reviews catch? |
| [Slow writes](slow-writes.md) | What did a frozen leader and a slow disk cost a write, and why? |
| [Runs of the fault tests](fault-test-runs.md) | Which runs passed, and which failed? |
| [Changed tests](changed-tests.md) | Did a second reader find any test made more lenient? |
| [Testing the leases that ship](testing-default-leases.md) | Why do the cluster tests run twice, and what did adaptive leases reveal? |
| [Runs of the benchmark](benchmark-runs.md) | What did earlier commits and other setups measure? |
| [The simulation](simulation.md) | How does one seed run the production protocol? |
| [The oracle](oracle.md) | How is every tool held to brute force, and what did that find? |
| [Judging from outside](judging-from-outside.md) | What does "after the acknowledgement" mean with no common clock? |
| [The benchmark's harness](benchmark-harness.md) | How are two million checks a second verified? |
| [Real machines](real-machines.md) | What did a real network show that loopback hides? |
| [The baseline](baseline.md) | What are later versions measured against? |
| [Local fleets](local-fleets.md) | How do the demo, the tests and the benchmark share one way to start a cluster? |
| [One build](one-build.md) | Why did each test command compile the dependencies anew? |
