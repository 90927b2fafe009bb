# The later fixes of 0.3: a second reading

## From `1ba67a3f` to `6e007fa4`

A second reader, a model that wrote none of these changes, compared the existing tests, harness, oracle, checker, fuzzer, mutants and promises by reading, and ran none of them. It also read the new tests for empty assertions and for timing. No existing seed changed, no existing test got more time, and all 321 mutants still find their lines.

### Loosened

| commit | test | what it may hide |
| --- | --- | --- |
| `6eb0bde9` | The expected failure about a reload demanded that the first unbinding spare a session. The plain test repeats its scene until one round does. | This is a rerun until it passes, for 60 s. A reload that nearly always ends the session passes. A machine that is too busy for any quick reload fails it. |
| `50cc67ab` | The expected failure about a needless tombstone now demands the denial that it called wrong, and the remedy. | No code changed. [The bug](../removal_leaves_needless_tombstone.md) became a limit, since no node can tell when a row got its block. |
| `b0cd8e06`, `79511c74`, `76279a8d` | The oracle excuses an alarm for a name that was given up, for a new condition on a block, and for a block whose time has passed. | Of need, since the product raises them. `b5090a0f` took back what the first excused beyond that. |

### Promises and limits

| commit | change | verdict |
| --- | --- | --- |
| `50cc67ab` | A row's block on a group reaches its former members, and nobody can sign in under a renamed user's old name. | **Two new limits**, which were open bugs. Both err towards denial. |
| `31522b6b` | Cerbos's form is an error if rows can block a provider's user. SQL may leave out a row that blocks a name just like hers. | **Narrowed**, so that no blocked row is listed. |
| `9b467a43`, `d3bbc194` | An agent forgets a stuck session when its process exits or its stream is lost, or else after 1 hour. No receipt counts one whose server has been cut off for over 2 s. | **Newly stated limits**, within a wider promise. The last has an expected failure. |
| `cae4a2bd` | When the disks are short, all but root are rationed, in the end even their revocations. | **A new limit**, in place of a full disk. |
| `e9206055` | A node that is cut off for 1.4 to 5 s answers 503, where its requests waited that out. | **Narrowed** for a client that knows one node and never retries. |
| `fa169ff9`, `0238489f`, `9d1a0eb1`, `4bdb406e` | These are now errors: an explanation for a time that the clocks dispute, a question that holds too much memory, a token for changes from under another binding, and an import that takes from a role or gives a group's grants. | Deliberate. |
| `dd16033a` | `add_people` takes 250 names, for 1,000. | Narrowed, to meet the fuzzer's unchanged budget. No release had it. |

### As strict, stricter or deliberate

| commit | test | verdict |
| --- | --- | --- |
| `ff31d9f0` | The test of 150 rounds, which no reader had seen | As strict as at `58df7cbf`: the same assertions, and no replay. |
| `ff31d9f0` | The test of a locked-out operator's enrolment token, likewise | Deliberate, and as exact. A new token still shows that she was resumed, and another that she was dismissed. |
| `e78807e2` | `Available` gives a detour 3 round trips, for 6, unless the server or a node has lately had a fault. | Stricter. |
| `9b467a43` | The harness takes `revoked_earlier` from `unconfirmed`. | As strict. But nothing judges that number, so no fault run checks L7. |
| `9b467a43` | Two tests of unheard servers demand `unverified`. | Deliberate, and stricter. |
| `b0cd8e06`, `76279a8d` | 2 of the ledger's tests demand an alarm for an old name. An expired block has an import of its own, which exits with 3. | Deliberate, and as exact. |
| `7d10a02e`, `b0cd8e06`, `dd16033a` | The oracle no longer excuses a deleted `reader`, demands the alarm for a user's old name, and judges closed stores and `excluded_in_any_case`. | Stricter. |
| `44aad18d` | A tuple under a leaver's new spelling is applied, where it was a 409. | Deliberate. Its check must deny. |
| `9ded675f`, `b5090a0f` | A watch and an export name the person, and not each spelling. An old release's export loses 2 suspensions. | Deliberate, and as exact. A mirror must now fold case by itself. |
| `31522b6b`, `b5090a0f` | Python's test of blocked spellings compares with checks. | Stricter, now that it has fixed answers again. |
| `b5090a0f` | The mutant `copy-lacks-the-lockouts` follows its line. | As strict, now that it drops only the lock-outs again. |
| `27d33bb0` | A left-out file must have the revocation after a gap. | Deliberate. It must still be called incomplete. |
| `5d09b4cd` | The tests of an undo give each rename its new line. Unit tests of the release replace the expected failure about a middle name. | Deliberate, with more cases. |
| `ce54ac76`, just after this range | The tests of rations, and of an import into a group, have more cases. | Stricter. |
| several | The other expected failures that are now plain tests | Stricter. That of a site's lifeline has 20 scenes, with the same bound. |
| several | Shared test code follows new fields and signatures. 3 tests of the trail's copy begin caught up. | As strict. |

### New tests

- The oracle's new seed 1125000231 fails, and CI does not run it. No test is expected to fail for it.
- No test has a provider's request that was refused, and yet applied after a skip, although [its page](../skip_misreads_whole_entries.md) calls that mended.
- The 3 tests of a node that is cut off allow 4 s for what takes 1.4 s, and excuse no stall of the machine.
- Three tests could pass without their fixes, or with half of one, and were tightened: those of the stuck leader, the emptied old node and the AuthZEN batch.
- By their authors' accounts, many new tests were never run without their fixes.

## After that reading

No second reader has seen this. The helper that hangs two nodes' segments now waits until their logs have lost the entry that sealed it, and not only their first. A node could still make the segment from the log, so a new test failed by chance.

## After `7df3890e`

Another model read the later changes. Seed 1125000231 now runs in CI, and a provider's refused request has a test.

- The oracle's search after a skipped sweep is loosened narrowly, and takes the sweep's position from the product's trail. It also accepts an `unverified` join if an opaque bound store can deny by it.
- The tests of a relay's reload and of a stopped agent repeat slow rounds. The two tests of misdated backups can pass without their fixes on a stalled machine.
