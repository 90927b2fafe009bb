# The console

The screen has the product's one job, in small: say "done" only when it is true. All figures here are from debug builds on
a busy machine (load 55 to 130 on 32 cores). The options that are not measured were weighed, and not built.

## Following one write

`POST /v1/changes` is silent until the write is in force, and the screen should show why it is waiting.

- *Poll `/v1/status` beside the write.* It needs no new API, but the page does not know its own position until the end, so it
  would show somebody else's wait. With 1,200 servers each reply is also 90 KB.
- *Reply at the commit, and let the client ask when that is in force.* This adds a success that is not one, which is the very
  mistake that the product exists to prevent.
- *Stream the write's own stages*, which we chose. It is the same code as any write, with a callback at the commit. The
  caches are only looked at, every 50 ms. Nothing that is shown decides anything: the last line comes from the vouches.

## A false failure is the harder one

Not claiming success is easy. But a node's `not_applied` is about one attempt, not about the write. If the first attempt applied,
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

## Finding a name among three million

The nodes keep no names in order, because that would slow every import ([ledger.md](ledger.md)), so a search reads them all.
With 3 million subjects and 3 million resources, in ms (medians of five, with and without a prefix; two runs before, one after):

| | subjects | groups | resources | from a key to the results (range) |
| --- | --- | --- | --- | --- |
| at first | 301 to 339 | 308 to 727 | 252 to 347 | 702 to 1,189 |
| now | 248 to 262 | 32 to 33 | 166 to 185 | 332 to 400 |

We guessed that allocating each name was most of the cost. Removing it gave a fifth to two fifths at most: the
machine was also quieter for that run. The clear gain came from
groups: few subjects have members, and that is known without reading a name. The page makes three searches and a node runs two
at once, so making one of them short removed a whole round. A shorter pause after typing gave 50 ms more.

A third of a second is usable, but it is not instant, and it grows with the number of names. Only an index would cure that.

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
