# Every start calls the roll

**Decision.** A cache calls the roll (H7) after every start and every reload. Nothing that its predecessor has left excuses it. Status: stands.

## The problem

Release 0.4 skipped the roll call if the last region had had a lease in the last 3 s. [That allowed what a restore had revoked](bugs/restarted_agent_misses_restore.md), in two ways: the region's lapse is moved forward so that checks go on waiting, and a paused machine's clock does not show the absence.

## Options

| option | verdict |
| --- | --- |
| Keep the end of the last true lease apart from the lapse. | Mends the stall, and not the pause. The header has no free word, so it needs a file. |
| Hand the nodes' wall clock on too. | The first plan was to read it from the region's word for expiries. But a cache publishes that word during a roll call too, so a restart just after a pause would inherit the new clock and skip the call. |
| Hand on the roll call's whole state, at a clean stop. | Sound only if the successor lists the same addresses. After a restore onto new addresses, the operator adds those and restarts the agent, which is just when they must be asked. Workers could also prove checks with the old nodes before the first reading of the clock. |
| Skip it only where the clock is steady. | Still needs the file and the list of addresses, and helps no virtual machine on default settings. |
| **Always call it.** | Chosen. It deletes the exception, and the lapse is then used for nothing but waiting. |

Only the last was built. The others were rejected by reading.

## Other deadlines that are moved

| value | moved by | used as |
| --- | --- | --- |
| the region's lapse | freeing a region, reading a checkpoint, a new region's start | how long a check waits, and whether `/readyz` still passes. It lets no check be answered. |
| the deadline without a clock | each sign of life, even an old grant that waited in the socket | whether a round is to be expected (K5). It also moved the lapse, which was a third way past the roll call. |
| the cover that parked holds inherit | nothing | the true end of a lease |

## What it costs

A restart's checks wait for the slowest listed address, as those of a first start always did. That is one round trip after a handshake if all answer or refuse, 250 ms if a member is silent, and 3 s if a listed node that is no member is silent.
Checks wait for up to 5 s in a restart, so they are delayed and not refused, unless they may not wait. Beside such a silent stranger, sessions no longer outlast a reload for a change of binding.
