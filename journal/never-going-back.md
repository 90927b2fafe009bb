# Never going back in the database's history

**Decision.** Each request of a feed carries a *mark*, which the ledger keeps through every claim and does not read. It has the system, the database, the timeline, the LSN and the last mapped commit. On a server that does not reach it, the feed only takes access away, until an operator moves the mark.

**Status: stands.**

## The problem

Each run makes the store agree with the rows. An independent tester gave it older rows, by a standby that lagged and by a replaced primary, and a confirmed revocation was undone both times.

The options below were weighed by reasoning, and only the chosen ones were built.

## Telling that a server has gone back

| sign | catches | misses |
| --- | --- | --- |
| Its LSN is below the mark's | a server that has only just come up | the same server a minute later |
| The timeline's history, which the replication connection gives | a standby that lagged, a replaced primary, a recovery to a point in time | two standbys that take one number, unless the timeline's beginning is kept too; a disk that is put back |
| Another run on the same timeline has no slot | a base backup that is started as it is | a copy of the whole disk |
| The stream lacks the last commit that was in force, by its end and its time | that copy, whose slot is from before the commit | a change that no stream has, such as `ALTER TABLE … USING` |

We use all four. The slot's own position is no sign, since a plain crash can take it back. Nor is the commit's transaction id: a copy that is given similar work gives the same id and LSN to another commit.

Our first design judged each run afresh. But three of the signs fade: the log grows, the feed makes a slot, and the slot moves on. The second run would have applied everything. So a run that sees one of those first writes into the mark that its timeline is ambiguous.

The mark's LSN moves only with commits to mapped tables, and when a run starts. If it followed the end of the log, nearly every asynchronous failover would need an operator.

## What to do then

| option | verdict |
| --- | --- |
| Stop | Revocations on the new primary would not come into force. |
| Apply it all, and warn | The nurse is in before anybody has read the warning. |
| Hold back only what the lost commits had taken | That needs every past removal with its LSN. And a new row may be safe only beside a block that was lost. |
| **Apply what only takes access away** | Chosen. A relation that both grants and denies is held back either way. |

If nothing is to be held back, the feed moves the mark by itself. It does not on an earlier timeline: it would then stay with a replaced primary, and no longer look for its successor.

An acceptance is an ordinary `advance_source` under the running feed's claim, with the mark that the feed has offered. So it needs no new right, command of the log or audit record. It names the server, which the dry run prints below the list. A digest of the list would be stricter, but on a busy database it would never match.

## What a second tester broke

We had thought that a diverged run need not touch the mark. But its removals are in force too, and [the replaced primary lacks them](bugs/replaced_primary_wins_a_diverged_feed.md). So such a run on a later timeline now records that timeline.

The four signs miss [a disk that lacks only a migration](bugs/put_back_disk_grants_again.md). Moving the mark by itself is wrong for [a dump that is still being restored](bugs/restored_dump_grants_again.md). [A drop forgets the mark](bugs/drop_forgets_what_the_rows_may_give.md), and [a harmless failover can need an operator](bugs/harmless_failover_needs_an_operator.md). Those are open.

## Upgrades

A mark needs version 14. A feed that starts before that writes none, and starts again once the version has risen. A source has no history to go by until its first mark.
