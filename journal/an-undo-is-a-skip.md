# An undo is a skip

**Decision.** `restore --without POSITION` replays the archive twice: once as it was, to learn what became of each attempt, and once without the mistake. Nobody edits what later requests did. What a restore knows to be missing goes into the audit trail, where the release finds it.

**Status: stands.**

## The problem

The runbook had the operator restore to just before the mistake, delete its lines from a file of the later changes, and apply the rest. That file has the identity provider's requests as the changes that they came to, on a state that had the mistake. So a rename copied the mistaken grant to the new name.

We first had a held node compare each repeated rename with a new one. [Testers found 7 ways past that](bugs/undo_keeps_the_mistake_after_a_rename.md), each with a cause of its own. One had no rename at all: a member whom the provider removed got no tombstone, since the mistake had deleted her group's block. Any comparison would have had to be the provider's whole logic again.

## How to judge the later requests

| option | verdict |
| --- | --- |
| Compare more facts in `vet_rename` | It closes the cases that we know. Deleted. |
| Treat the mistake as a damaged record, and write the later requests to the file | A trial passed 6 of the 7 cases. But it guesses from the next 64 MiB of the log which attempt had decided a request, dismissals and tokens stay out of the file, and the directory is rebuilt from lines. |
| Run the true state and the undone one side by side | It is exact, and needs twice the memory on an operator's machine. |
| **Replay twice, and restore the second state itself** | Chosen. The first replay keeps only the attempts that did not simply apply. Administrators, tokens, idempotency keys and every attribute of the directory come along, and there is no file to apply. It costs one more replay, which we have not timed. |

With `--until` and `--left-out` too, the second replay fills the file, for an operator who wants to read the later requests first.

We expected that a provider's staged request could never be judged again, since a stage has only the write that it came to, and meant to stop the undo there. But unless a request is long, the leader first logs it whole with fuel, and stages it only when that runs out. The first replay keeps that attempt, and the second applies it at the commit. So the rename of a user with 6,000 groups is judged again. Only a long request is not. Stopping at it would have left a site that sends its large groups every night with no undo, so it applies, and is a doubt.

## What if a later request no longer applies?

A `strict` deletion of the mistaken tuple now fails, and takes the revocations of its request with it.

| option | verdict |
| --- | --- |
| Apply its removals alone | A removal can lift a block, and its sender had asked for all or nothing. |
| Refuse the restore until the operator names that request too | The old cluster is stopped by then, and a wrongly appointed administrator may have made thousands. |
| **Restore, list it, and have the release ask for `--accept-doubts`** | Chosen. No server answers meanwhile. |

## How the release knows what was left out

| option | verdict |
| --- | --- |
| Let the restore repeat dismissals itself | The dismissal may be the mistake, and so may 5,000 deactivations. Repeating one by hand, as the runbook of 0.3 says, would then fail. |
| A new field in the snapshot | The backup may be of a cluster that is not yet at the version which has it. |
| The reason of the restore's own entry | It holds 4 KiB. |
| **Entries after the restore's own, marked as not applied** | Chosen. They need no new format, have any size, outlast a second restore, and tell an auditor what was left out. |

A removal of the hold that removed nothing is a doubt if there is a provider, which may [send a lost rename again](bugs/release_lets_somebody_back_in.md). We thought of asking only if the directory lacks the name. That misses a lost membership, and a name that has passed to another user. Our first rule also doubted a removal that the left-out file had repeated at its own place, and an old test showed that to be a false alarm.

## The old way

An administrator's request is in the file as she sent it, so deleting lines is right as long as only such requests follow. Each line that ends a request now has a digest of it, and names the request before. `apply` refuses a provider's request after any edit. It looks in the audit trail for the request before the file's first, so a file can still be applied in parts. Refusing only renames would have missed the tombstones.

## Checked

`any_request_is_undone_as_if_it_had_never_been_sent` makes 12 random logs of 14 requests, sent whole, after running out of fuel, or staged, with unanswered retries between them. It undoes each applied request in turn, and compares the facts, the users' names and the dropped requests with a state that never got the mistake.

## What remains

- A part of a request cannot be undone. The operator repeats the part that was right.
- The new trail shows the past without the mistake. Only the old archive shows who really had access.
- Nothing that a restore has shows whether a name has passed to somebody else in the lost time. So [the release asks](bugs/revocation_hits_another_holder_of_the_name.md) about every name of the provider's in a removal.
