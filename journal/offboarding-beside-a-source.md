# Offboarding beside a source

## The problem

An offboarding removes a person's tuples, and cannot remove the rows that give them. Independent testers showed five bugs with that one cause: after the removal, nothing in the state shows the rows.
[A repeat was verified](bugs/repeated_offboarding_forgets_its_source.md), [a suspension was refused](bugs/advised_suspension_is_refused.md), [the name's next holder inherited](bugs/next_holder_inherits_the_rows.md), [a new row was swallowed](bugs/offboarding_swallows_a_new_row.md), and [a lock-out was trusted too far](bugs/offboarded_firm_returns_with_the_feed.md).

## The options

Only the last was built. The others were rejected by reading, so they have no numbers.

| option | why not |
| --- | --- |
| Withhold the tuple until its row changes, so that every offboarding lasts. | A feed that starts cannot tell an old row from a new one with the same tuple. Somebody who was taken on again while it was down would be kept out, and the store would no longer equal the tables. |
| Leave a tombstone of every tuple of a source. | Departures, stages and expiries would come free. But only a label that can deny has tombstones, and that mark changes receipts, emergencies and the order of a feed's parts. Every check of the relation would pay a lookup. |
| Go by the former names, which receipts have already. | They do not know when the rows go, so deleting the rows would never verify an offboarding. They also forget. |
| Note each tuple that is taken. | Chosen. |

## The notes

A note is the hashes of the name and the tuple, its expiry, its position, and whether others can get access through it. It ends in one of two ways.

- The feed writes or deletes the tuple. It deletes a tuple whose last row goes, whether or not the store has it.
- A feed that claimed the source after the note has finished comparing. That covers the rows which went while no feed ran.

One request notes 2,000 tuples singly, since an offboarding must be brief however much its subject holds. Beyond that a subject gets one note, which only a comparison ends. That errs towards `unverified`.

The first plan was to take notes where edges are removed, which every path passes. But the sweep of a stage no longer knows whose request it was, so a feed's own deletions would have been noted. A staged request is therefore read once more at its commit, if the cluster has a source and the request is no feed's. That entry takes time in proportion to the request, which was not measured. A feed's staged changes end their notes a piece at a time, with the table of repeats.

## The next holder

She could be suspended, as somebody is whose rename would shed a block. But the provider would see a success, and the suspension would outlast the rows. An administrator's `resume` would then give her the rows that nobody had deleted.
A refusal shows at the provider, says what to do, and ends by itself with the rows. The name stays deactivated meanwhile.

It goes by the name, and not by which rows are older than the deletion. A rota that goes on making shifts for somebody who has left would otherwise give them away. The price is that a return needs a handover, and so does a rename that is taken back: old names are remembered by name, and cannot show that nobody else has had this one in between.

## What is left

- A row that the feed has not yet copied has no tuple to take, so an offboarding does not know of it.
- A comparison ends the note of a tuple that the nodes refuse. That tuple is a bad row, and comes back if they take it later.
- After a `resume` or a handover, the tuples come back only with a new row or the feed's next start.
