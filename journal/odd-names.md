# Holding lists and verdicts to checks, over odd names

## The problem

Receipts and lists [took a guest for nobody](bugs/guest_is_passed_over.md), and a wildcard [covered a blocked spelling](bugs/wildcard_list_covers_a_blocked_spelling.md). The oracle had run thousands of histories and seen neither, because its 14 names are all tidy.

## Options

| option | verdict |
| --- | --- |
| Give the oracle's entities odd names | A tuple cannot spell them, so the reference model would have to learn which writes are refused, and how a rename treats each spelling. Every old seed would be another history. |
| Immutable ids in place of names | It removes the cause, but three editions must still replay by names, and applications' rows hold names too. |
| **Histories with no reference model** | Chosen. Checks were right in every such bug, so a worker's answers are the truth. |

[The histories](../lab/oracle/src/odd_names.rs) use one model with a wildcard, a block and a way past the block. A provider and an administrator act at random on names with `#EXT#`, another `#`, a colon, a space, capitals and a type, and the provider renames users and groups. After each step, ListObjects, ListUsers, `permissions`, `holders`, filters with and without links, AuthZEN's searches and the verdict are compared with the checks.

## What it found

We ran it first on the code in which the two known bugs were mended.

| finding | how often | what was done |
| --- | --- | --- |
| `permissions` of `group:Ward #4` lacked the grants of `group/Ward #4` | at the third seed | The text alone cannot pair such names, so a list also covers the other spelling if a fact mentions it. |
| A member called `gus#1` was in no list, and not in `left_out` | about 1 history in 3 | A list dropped each candidate whose text parsed as something else. It now names that check in `left_out`. |
| `suspend urn:fay` was `verified`, and a grant to `user:urn:fay` stayed | once in about 300 histories | Receipts use the same pairs as lists now, from one function, `counterparts`. |
| `user:*` covered `ana`, who was blocked through the member `user:ana`, which had a way past the block | 2 of about 450 histories | The search for a denied spelling drops the type first. |
| Offboarding a guest by her typed name was `verified`, and `user:*` still let her in | 1 of about 1,200 histories | That name covers no plain one, so nothing asked about wildcards. It now does. |
| Deleting a block was `verified`, and let in other spellings of the same person | about 1 history in 11 | The rule for verdicts covers it. |

Two failures were the test's own. A rename moves what another spelling held to the new name's folded spelling, which the test did not ask about. And a block on an empty group is `verified` although the userset's own check is allowed: verdicts speak of people.

## What stays

No check can name `user:gus#1`, which is a userset by OpenFGA's grammar. She gets an error, and never access. Preferring the stored name would let a membership change what a check means.
