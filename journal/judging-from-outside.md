# Judging a run from outside

The checker and `inforce verify` were written from the promises and the documents, without reading
the implementation. Three problems shaped them.

## What "afterwards" means

Promise 2 is about checks that start after an acknowledgement.

| option | why not, or why |
| --- | --- |
| Timestamp everything and search for a linearization | The search does not scale to millions of checks a second, and servers may rightly disagree about a change in flight, so checks are not linearizable to begin with. |
| Timestamp everything and compare clocks | Works on one machine only. Clocks on two differ by more than the window in which an early acknowledgement shows. |
| **The administrator tells the workers** | A worker records the highest position that it had been told of before it asked. No clock is involved. |

Every answer names its position, so the search disappears: an answer must be right for its position,
and that position must be at least the one told. The product reports the position itself, but a lie
does not help it: a stale answer under a fresh position is a wrong answer for that position. It also
makes every check a witness against early acknowledgements, not just those about the changed grant.

Telling 9,600 workers of 500 changes a second by socket would be 4.8 million messages a second. So
a few workers are woken by wire, which gives the tightest race, and the rest read a small file in memory.

## Knowing every right answer

Keeping the whole state for each of a million positions is too much, and replaying it beside the
checks would tie thousands of files to one cursor. Instead the world is many small wards with exactly 128
questions each. The right answers of a ward at a position are one word, each worker's file is judged
by itself, and the model can be as naive as it likes. The price: no subject here holds many grants.
The index's own tests have to cover those.

No client learns the position of an expiry. The model keeps the grants that are surely there and
those that are possibly there; more grants never allow less, so the two give bounds on each answer.

## Rules about time on a busy machine

"One lease at most" and "no refusal" are false on a machine that gives a process no core. Slack
large enough for the worst stall would also hide a write that waits two leases. The limits
were fixed before the first run instead, and bystander threads measure what the machine withheld.
The union of all cores' stalls would excuse nearly everything on a busy 32-core machine, so only the
worst single core counts, and a run in which everything was excused fails for want of evidence.

## Does it notice anything?

The first run found a real fault (expiries were not yet appended), but passing runs say little about
a checker. So six of the weakenings were built into the binary, unread, and each got one
four-minute run on four servers, on a busy machine.

| weakening | stale answers that the checker reported |
| --- | --- |
| one vouch for a majority | 6,178 |
| a closed connection taken as leaving | 5,247 |
| a lease counted from receipt | 491 |
| no floor | 147 |
| no silence after a start | **none**; then 9,060 in one minute, with a new fault |
| a gap in the feed stepped over | **none** |

I had guessed that restarting nodes and cutting off servers side by side would meet the need for
silence by chance. It takes three steps within one lease, so the saboteur now plays them on purpose.
The last one is left to the simulation; my guess is that a TCP stream never has the gap.
