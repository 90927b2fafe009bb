# With `--share`, a slow server holds up the start of others for up to 45 s

State: open.

**How it showed.** The guarantees had come to except this from promise 18's 5 s. A server that passes the state on at little over 4 MB/s keeps all who load from it waiting for 45 s. One that falls silent costs them 2 s, plus 1 s for each server before it in the chain.

**Cause.** A cache leaves its source only if that falls below 4 MB/s, or after 45 s.

**Fix.** None. [Honest waves ran at only 18 to 25 MB/s](../sharing-snapshots.md), so a least speed that would load the full state in 5 s would send every such wave back to the nodes, whose links are slower still for so many.
A cache would have to compare its source with what the node can give at that moment. That has not been tried.

The rest of that exception is no defect. Loading takes the state's size over the speed of a disk or a link, so no design in which a server holds every permission can keep it within a fixed time.

**Test.** The cache's `known_issue_a_slow_source_holds_up_a_start_for_over_five_seconds` is expected to fail. It moves the clock itself.
