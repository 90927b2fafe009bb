# Lists that cover stores

**Decision.** `permissions` and `holders` list the grants and then every store, and name each check or relation that they could not decide. Lists,
previews and audit filters take a name in both of its spellings. One module of the command line does all the printing, and escapes control characters.

**Status: stands.**

## The problem

[The review of a6aca4c](review-of-a6aca4c.md) showed four untrue answers, all from tools that were written before stores were.

| tool | said | although |
| --- | --- | --- |
| `holders patient:17` | "no access" | a tuple let Ana read that patient |
| the console's "Add to a group" | "The group gives nothing" | confirming opened a chart |
| `audit --subject user:ana` | nothing | the trail printed that very name |
| `permissions`, `holders`, `explain` | whatever a name's escapes left on the screen | other commands quoted names |

Reading the other tools found three more. `explain` said "no grant reaches it" with no word of stores. An offboarding's preview counted a team
as one person, and showed nothing at stake for somebody who had only tuples. `names` printed escapes too.

## Lists

Only the last of these was built, so there are no figures to compare.

| option | why not |
| --- | --- |
| Say "stores are not included" | True, but an auditor would then have to ask for every type and relation of every store. |
| Call the stores' `ListObjects` and `ListUsers` | Those are whole or an error. One tuple with a condition would hide a relation's other rows, and each page would judge up to 100,000 candidates again. |
| **Share their walks, and judge a page's worth** | Chosen. |

The walks propose candidates for every relation. A page keeps the first 20,000 after its cursor, and gives them to the workers' evaluator in order until it is full.
A check with no answer becomes an item of `left_out`, so a condition hides nothing but its own row.

The cursor is the last check that was *judged*, and not the last that was listed. So a page can end among 25,000 blocked users, or when its 2 s are over,
and the next one loses nothing. The price is that a page can be empty and not be the last, as the audit trail's already could.

The walks cannot be resumed, so every page repeats them. If they outlast the page, the next page starts at that store. Only when they outlast that page too is the store
named as left out. One slow store therefore never costs another its rows.

## What a list does not claim

- It asks each store's newest model. Nearly every store has older ones, so calling those "left out" would make every list incomplete, and the warning worthless.
- A userset can have less than its members do. Under `treats and clinician`, a group of clinicians reads no patient, and yet joining it can open a chart.
  So the console says "gives nothing" only if no grant and no tuple names the group, and never because its list is empty.

## Spellings

`spellings` in the crate `model` gives a name and its other spelling, in both directions. The alternative was to respell `user:ana` as `ana` at the API's edge.
That would have hidden a grant that was made to the literal name `user:ana`, which is a mistake that an auditor must be able to find.

## Escapes

Quoting at each place that prints a name is what had failed: three commands forgot. Escaping in `Name`'s `Display` would have corrupted cursors and keys, which use it too.
So the escaping is where text leaves the process, and Clippy refuses `println!` and `io::stdout()` elsewhere in the binary's crate. The escapes are JSON's,
so the same function serves `--json`, whose library lets `U+009B` and the bidirectional overrides through.

That place cannot tell a name's newline from a command's own. Tables escape those in every cell, but a sentence must still quote its names itself.
A node's or an agent's log does not pass through it.
