# Proved verdicts

**Decision.** `verified` needs a proof, and a search may only lower it. A change that leads to a block which it could lift, now or by an expiry, is `unverified` unless the request waives `lifts_lockout`. Each name of a removal or a block must be known. One function says which changes can take access away.

**Status: stands.** It replaces the parts of [true verdicts](true-verdicts.md) on who got in and on typos.

## The problem

`verified` speaks of everybody, by every route, but it rested on searches that chose which checks to try. Scripts on real nodes got it 11 more times while somebody stayed in, got in, or kept a session. Two others got a false alarm.

| what was missed | why |
| --- | --- |
| A permission called `excluded`, whose deletion let somebody sign | Five names of relations counted as mere blocks. |
| A contract's end, which lifted a team's block | Only an expiry that was brought forward counted. |
| A spelling that no fact mentions | The search tried the ones that it could think of. |
| A block on `chart:mrn-ab12` for `chart:MRN-ab12` | A guess at a typo decided, and it left digits and mixed cases alone. |
| A `join` by a caller without `read`, and a new condition | Three lists said which changes matter, and disagreed. |
| A member's typed spelling, a delegate's session, a renamed user's session | Each search took a name for one person. |

Each earlier round had added a search for the instances at hand, and the next round had found others.

## Options

| question | option | outcome |
| --- | --- | --- |
| Did anybody get in? | More searches | Nobody can list whom to check for a wildcard, a row or a spelling. |
| | **Ask whether edges lead from the tuple to a block** | Chosen. It names nobody, and goes by marks that hold for every model that the store has had. The search now only gives an example. |
| Is every deleted link a lifted block, under `but not banned from ward`? | Yes, by its label | Every discharge would raise an alarm. |
| | **Only if a tuple that can deny is below it** | Chosen. A discharge from a ward that bans somebody still does. |
| A team's block is written after its member's expiry. | Judge only the tuple that is written | The order of two writes would decide. |
| | **Look below a written tuple for an expiry** | Chosen. A block's own expiry is passed over, or each admission to a ward with a temporary ban would raise an alarm. That ban needed the waiver itself. |
| Where does the waiver apply? | In the command's exit code, as before | Programs that read `verdict` could never unblock anybody. It also excused a change that both lifted a block and reached nobody. |
| | In the receipt's searches | The receipt is worked out from the entry's changes, on three paths, and is shared by retries. |
| | **In the reply** | Chosen. The receipt says which changes nothing else spoils. |
| Has a removal that removed nothing missed? | Always | The simplest rule, and it would delete all of `misses.rs`. But the manual tells people to repeat a removal until its sessions have closed, and every job that runs twice would fail. |
| | **Unless all its names are known** | Kept. It already decided nearly every case that the guesses did, so those went: about 290 lines, and the suggestions for typos. Misses between the same names stay. |
| Is a block's object misspelt? | Look it up in any case | It mends one instance. |
| | **The store must have a use for it** | Chosen: a tuple that can grant on it, one that leads on from it, or rows that may, which is `unverified`. |
| What is a `join` without a receipt? | Always `unverified` | It fails every feed of a rota that has no right to read. |
| | **So only while a bound model subtracts memberships twice** | Chosen. It tells such a caller one bit about the models, and nothing about any fact. |
| Whose is a session from before a rename? | Anybody's, if its name is given up | One leaver's stuck session would spoil every removal, and the node has only a hash of the name. |
| | **Remember each rename as one hash, of two halves** | Chosen. It lies among the former names, so no format changes, and the fourth edition writes it. |
| Was a name deactivated by hand, or given up? | Only a person's name is ever given up | A provider can also rename a name that is no person's, which would be a false `verified`. |
| | **Remember a name that held something when it was deactivated** | Chosen. Whatever is forgotten or older errs towards an alarm. |

## What it costs

- Unblocking, and a block that expires, need the waiver to be `verified`.
- Leaving a blocked team is `unverified` even for somebody who has no way to the blocked chart.
- Under a model that subtracts twice, as `auditor: [user] but not reader` does, each block on `reader` lifts something.
- A block on an object that nobody has access to yet reaches nobody. Send it in one request with the first grant.

## Wrong guesses

- We first judged a written tuple that the same request had ended again. The oracle's seed 25 showed the false alarm.
- The oracle excused every unchecked suspension. Once it did not, seed 953 showed that a person's own suspension shared the doubt of her firm's in the same request. We mended that for people alone, and seed 1644 showed the same of a group.
- We took two exclusions for two relations. An independent tester wrote `but not (blocked but not exempt)` in one, which counted as none, since the walk kept only their parity. The same tester bound a store after the `join`. Both were `verified`, and are mended.
- We meant to learn of renames from a request's changes. A user who holds nothing of her own is renamed by none, and may still have a session through `user:*`. The directory's difference is used.

## What is missed

- A rename is forgotten with the former names, after 50,000 removals or more. A session that has been stuck for so long then counts only against the old name.
- A name that holds nothing when it is deactivated by hand, or that a staged request or an earlier release deactivated, still counts as given up.

A block on an object that only rows may have, and one that is lifted only under an older model, [were missed at first](bugs/receipt_trusts_rows_and_the_newest_model.md).

## Fine points of release 0.4

- **Keeping receipts.** A node keeps only its latest 64 MiB of receipts. If it has forgotten one, lags behind the other nodes, or has been busy with other receipts for 1 s, the write still succeeds, and the reply says `receipt_unavailable`.
- **Changes that miss.** `reached_nobody` lists a `suspend` that locks no person out, and a `revoke_all` or a block of a name that nothing shows to be anybody's. It lists a block on an object that only blocks mention. It also lists a removal that removed nothing, if any of its names is unknown, and any removal from a name that the provider has given up.
- **Whose a name is.** A name is somebody's if it is a provider's user or group, or an administrator, has members, or has had a grant, a group or a tuple other than a block. Once the provider has renamed or deleted a user or a group, the old name is nobody's whatever it holds, until the provider uses it again or it gets members. A name that was deactivated by hand stays somebody's.
- **Who got in.** A change is listed by where it leads, whatever its relation is called. Deleting a link to a ward counts only while the ward has a block. Also listed is a tuple, a `join` or a binding that leads through two `but not`s of any model that is not retired, as an exemption or a ban from a blocked team does.
- **Without the right `read`**, a `join` or a binding without the waiver, while the model of any [bound store](../docs/blocks.md#the-directorys-groups) subtracts memberships twice, is `unverified` too.

Besides the causes that [the manual](../docs/receipts.md#what-is-unchecked) lists, these changes are unchecked:

- a `leave`, an `unset_parent` or a group's suspension that spares another spelling of a name, or of a member's;
- a block whose expiry has passed;
- a removal from, or a block on, a provider's user whose name is in use in over 8 other cases;
- a tuple that only an older model admits, or whose user keeps a relation that the model only subtracts;
- a block on an object that only the rows of a supplied relation may have;
- a block or a deletion while its store is copying the directory's groups.

A change is also unchecked if its search passes a budget. For one request, the budgets cover about:

- 200,000 grants, memberships and parents on other ways to the same access;
- 5,000 resources under a revoked parent, and 100,000 suspended people;
- 12,000 checks that meet a `but not`, or far fewer if the request has over 10,000 deletions and blocks, where a check counts once for each model that differs;
- 250,000 memberships and tuples that `revoke_all` takes, but only about 1,000 tuples of groups once those are over 10,000.

After about 1,000 findings, further ones have only their index.
