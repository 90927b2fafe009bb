# A release judges by effect

## The problem

In 0.4 a release knew three kinds of lock-out by their form: `suspend`, `revoke_all`, and a join to `scim/deactivated`. It kept the last word on each, and had a rule for every way in which one could be ended or renamed. Independent testers got somebody back in past those rules in eight ways, and no two had the same cause in the code. A left-out `revoke`, a shortened expiry, a narrowed role, a block and a new model raised no doubt at all.

## The design

A *bar* is an ordinary change, read as a statement: `revoke` says that a grant must be absent, a grant with an expiry says that it must end by then, and `suspend` says that a suspension must be there. A bar *stands* in a state if applying it would take nothing away. That is the one comparison, in [bars.rs](../crates/node/src/release/bars.rs).

- **The restore** reads the requests that it leaves out, and looks each fact that they touched up in the state at their end. What it finds there is the bar. So nothing cancels anything, and the order of the requests does not matter.
- **The hold's own changes** are bars as they were sent.
- **Names.** A fact is looked up under its own names and under the last ones that the provider gave its subjects. The notes say which of the provider's ids had each name, so the release also tries the name that the id has in the held cluster.
- **An undo** compares with the true replay, less what the mistakes did. It passes over the provider's later requests, which go by ids and are judged again. It notes only the bars that the restored state lacks.
- **A gap or another history** is read from the newest backup in the directory, and its audit trail.

The work is one lookup for each fact that a later request touched. The size of the state does not enter, except that a later backup must be loaded. I did not measure it on a large state.

The notes of 0.4 are changes too, so a cluster that 0.4 holds needs no code of its own. There is no new format.

## Options that I rejected, by reading

| option | why not |
| --- | --- |
| Mend each of the eight cases, as the testers proposed. | "Never cancel an offboarding" refuses a faithful repeat. And the next tester would bring a role, a parent or a model. |
| Compare the two whole states. | At 300 million facts, and the latest state is on the operator's machine, while the release runs on a node hours later. |
| Compare checks, and not facts. | One membership changes any number of checks. And a fact that a suspension hides today gives access after the `resume`, which was one of the eight. |
| Note only the bars that the restored state lacks. | Root may repeat a grant and not its later revocation. It is right only for an undo, after which nothing is repeated. |
| Make a doubt of what an undone request had taken away. | Giving that back is what root asked for, so every undo would need `--accept-doubts`, which also accepts the real doubts. |

## What stays outside the comparison

- The lost time after the archive's end has no state. The rule for removals that a lost rename may have misled stays, in [lost.rs](../crates/node/src/release/lost.rs).
- Rights and certificates are compared as before. I first left tokens and administrators' lock-outs outside too, which [was wrong](bugs/release_misses_administrators.md).
- A restore without `--replay` does not read the archive. That is also the way past an entry that crashes the replay.

## The test

[random.rs](../crates/node/src/replay/tests/random.rs) runs random histories on the real state machine and audit trail, with renames, reused names, roles, parents, expiries, blocks and bound groups. After a restore to a random position and a random part of the repeats, a release may pass only if no plain check is allowed that the old cluster denied, now or in some hours. After all the repeats it must pass. A second test undoes a rename, and asks the same of each person under her own name.

Each runs 150 seeds, and both passed at once, so I made two mistakes on purpose, in one build. With a parent's bar always standing and no lookup by the provider's ids, the first failed at seed 19 and the second at seed 2, each on a check that had gained.

## What I got wrong

- I first took an offboarding whose own request gives something back for the removals that it had made. The old unit test showed that a repeat can give her something new. The release now lists what she holds.
- I thought that a `leave` of `scim/deactivated` under any spelling ends a deactivation. It does only if that spelling is deactivated too. The old rule guessed at this, and the state knows.

## Cost

- `restore --until` now raises a doubt for every later revocation that is not repeated. That is meant.
- The comparison errs towards a doubt. A left-out tuple counts as a block if its relation can deny under any model, even if nobody is blocked through it.
- The audit trail gets one change, not applied, for each such fact.
