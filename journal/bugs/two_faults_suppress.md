# Two faults were enough to get a server suppressed

State: mended.

**How it showed.** The guarantees say that a server which fails again and again is suppressed after 3 faults or more. In virtual time, with leases of 500 ms, the second of two pauses, crashes or broken feeds kept it out for 2 s, if it came within 2 s of the first.
Four tests demanded just that.

**Cause.** The account of outages forgives two. But each fault was also charged as lateness, with up to 500 ms, and 750 ms of that suppress. With leases of 100 ms, a silence costs too little for that, and only stalls of the feed added up so.

**Fix.** One stall adds at most 312.5 ms to the lateness. Two stay below the limit, and three exceed it unless 2 good seconds have cleared the account.

A fault that does not end is still judged by the time for which it holds writes up, and not counted. So a server that is slow for one write after another is suppressed, as is one that has stalled for 750 ms and then leaves without having caught up.

**Test.** Its tests went with suppression, which [the lease tree](../lease-tree.md) does without, so the bug cannot recur. The protocol's `however_a_server_flaps_no_write_waits_for_more_than_one_short_lease` demands that a server answers again after each pause, and that each costs a write one lease at most.

**Cost.** A server that fails in quick succession delays writes 3 times, where it did twice.

**Review.** A second reader checked the sums by reading. Two stalls cost 625 ms at most. Three full ones cost over 810 ms after the leak of two gaps of under 2 s, and stalls that are further apart cleared the account before, too.
How long one stall may hold a write has not changed, since that is counted without the cap. No fault was found.
