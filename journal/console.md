# The console

**Decision.** The console shows the stages of a write as the node streams them. It says "done" only when the write is in force, and "failed" only when
no attempt can have applied. Names are searched in a packed copy that the first search builds.

**Status: stands.**

The console has the same job as the product: to say "done" only when it is true. All figures here are from debug builds on
a busy machine (load 55 to 130 on 32 cores). The options that are not measured were weighed, and not built.

## Following one write

`POST /v1/changes` is silent until the write is in force, and the screen should show why it is waiting.

- *Poll `/v1/status` beside the write.* It needs no new API, but the page does not know its own position until the end, so it
  would show somebody else's wait. With 1,200 servers each reply is also 90 KB.
- *Reply at the commit, and let the client ask when that is in force.* This adds a success that is not one, which is the very
  mistake that the product exists to prevent.
- *Stream the write's own stages*, which we chose. It is the same code as any write, with a callback at the commit. The
  caches are only looked at, every 50 ms. Nothing that is shown decides anything: the last line comes from the vouches.

## Never claiming a failure falsely

It is easy to avoid claiming a false success, and harder to avoid claiming a false failure. A node's `not_applied` is about one attempt, not about the write. If the first attempt applied,
its reply was lost, and the administrator was then dismissed, the retry is told 403 `not_applied` while the firm is locked out.
So only a first attempt can fail, and only for a reason that is final. A 503 is never shown as a failure, even at first,
because a browser may silently send a POST again when a connection that it has reused is reset.

That left one gap: such a hidden resend, with the right lost between the two. So a 401 or 403 that comes before the node has read
the request's id is no failure either, and the log answers a repeat whatever has become of its sender's rights. Alone, that would
tell someone who was dismissed an hour ago that their change may have applied. So the page first asks `whoami`, and if the right
is gone it sends nothing.

Retries stop after 30 minutes by the wall clock. A laptop that woke the next day would otherwise retry an id that the nodes
have forgotten, and suspend people who have been resumed since.

We broke the page on purpose in six ways: done at the commit, a new id for each retry, a late refusal shown as a failure,
retrying for five hours, invisible characters left in, and a faint colour. A test failed for each. The first made a frozen
server answer `allow` while the screen said done.

## Finding "patel" among three million names

At first a search read every name from the index: 250 ms for 3 million subjects, and only by prefix. We had guessed that
allocating each name was most of that. It was two fifths at most.

- *A trigram index* would answer in microseconds, but a new name would update about 15 lists on the thread that applies writes.
- *Scanning on every core* would take the cores that feed the caches.
- *A packed, lower-case copy of the names, built by searches*, which we chose. It comes in blocks of 1,024 ids. A write only drops
  the blocks in which it named or freed an id, and a grant between known names drops none. A pin shares the blocks, so a search is
  as linearizable as any other read. Each block is sorted, so a search for "a" leaves a block at the first name that is too late for the page.

Over HTTP, with 3 million subjects and 1 million resources, barrier included (21 requests each, load 130):

| search | median, ms | slowest, ms |
| --- | --- | --- |
| subjects, "patel" (3,000 match) | 27 | 38 |
| subjects, "a" | 16 | 22 |
| subjects, "zzzz" (none) | 33 | 43 |
| resources, "patel" | 8 | 18 |
| groups, "patel" (asks each id whether it has members) | 63 | 91 |
| the first search on each of 3 nodes, which builds the copy | 867, 1,081 and 1,086 | |

Writes pay for dropping blocks. Timed inside a release build of `cargo bench -p inforce-ledger --bench full_size -- 3000000` (last in `a6aca4c`), that took 1.0 to 2.5 ms
of a 346 ms batch of 250,000 grants (8.4 ms in the first), and 0.3 ms for 10,000 new pairs of names. A single grant took 2.9 to 3.6 µs with it and
3.0 to 3.6 µs without. Whole batches side by side were too noisy to compare: 340, 557 and 481 ms with it, and 310, 522 and 377 ms without.

The first search misses the target of 100 ms. The console makes it when the pointer first moves after a sign-in, since a screen on a wall never
searches and should add nothing to the log. A search of 3 million subjects then took 21 and 22 ms on 2 nodes, and 817 ms on the third, which was not warmed.
Building the copy at a node's start would
cost every node 9 bytes a name plus the text, whether or not anybody searches there.

## Every path, and who added it

Listing each grant that reaches a check is not enough: somebody who is in a group both directly and through a team keeps the access after
leaving once. So a path is a chain of groups, a grant, a chain of roles and a chain of parents. Their number is exponential in the
nesting, so the search is bounded and says when it stopped. The state does not know who added a fact, and 60 million positions would cost
480 MB. The audit trail does, and its Bloom filters find the entry.

## Stores

The page could have listed tuples through OpenFGA's Read. But that says neither when a tuple expires nor whether it can deny, and "is this a block?" is
what an administrator must see before deleting one. The page could work that out from the newest model, and would then disagree with `revoke_all`, which goes
by every model that the store has had. So `GET /v1/tuples` gives the node's own marks. A person's page has room for 100 tuples, and blocks come first.

## Signing in

The browser redeems the code at the provider itself. A relay on the nodes would spare the provider's CORS setting, but would be an
endpoint that anybody can make call the provider. Idle log-off at first just reloaded the page. The test of a laptop that
wakes an hour later then failed, and rightly: the reload wiped "Outcome unknown" before anybody had seen it. That one dialog now stays.

## 1,200 servers

We expected to need a canvas. With 1,200 real agents, plain elements that are touched only when they change cost the page's main
thread 22 to 26 ms a second, and keep their tooltips. The fleet's two requests take no barrier, so an open console adds nothing
to the log, which a test checks. The median wait of single writes, in alternating turns of 8 s:

| | | | | |
| --- | --- | --- | --- | --- |
| console closed | 33 | 147 | 150 | 136 |
| console open | 106 | 142 | 127 | 132 |

The machine's load doubled during the first two pairs, so this rules out only a large effect. Every other page does add an empty
entry to the log for each question, as all reads do.

The histogram in `/metrics` would have made a chart for free, but it counts only the writes that one node took, and would be
empty on the others. Every node applies every position, so each now times those instead.

## What looking at it changed

"Committed, not yet in force" was first in the product's teal, which at a glance was the green of success. It is blue now. The
preview first showed 17 of the people about to be locked out, to look tidy, which defeats a preview. And a server was first shown as the
worst of its caches, so one that had been rebooted would have looked broken for the ten minutes that its dead cache is remembered.

A person's page offered "Add a member", which would have given the member all of that person's access. A green "Live" sat under the red
outage banner. And "Done" was green above a receipt that said the access remains: the headline is now amber.

A patient's "History" left out the block, since the trail takes a tuple's object as a resource and the link asked for a subject. A block on a misspelled name
was a green "Done", so the preview now says that the name is new. The warning that a block would be lifted first came with its proof, 6 lines that buried it.
