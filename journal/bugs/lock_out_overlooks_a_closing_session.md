# A lock-out was verified while an earlier revocation's session was still closing

State: mended.

**How it showed.** An independent tester suspended somebody in the second in which her revocation waited for her session. The suspension was `verified`. One page of the manual allowed that, and another did not.

**Cause.** A later write counted only leftovers, and a session becomes one when its time to close has run out.

**Fix.** The nodes already know which entries are still waiting for sessions. Each now keeps the requests of the last few seconds while it knows of holds. A removal counts such an entry's sessions as `revoked_earlier`, unless both requests name only people, and different ones. It still waits for none.

Making every revoked hold a leftover at once would be exact, and was the first plan. But each closed session would then stay in every node's table for 10 s, which each receipt reads. A mass lock-out would also push real leftovers out of that table, which has 20,000 places.

**Test.** The cluster's `a_lock_out_counts_the_session_that_an_earlier_revocation_is_still_waiting_for`.

**Cost.** A removal beside a group's lock-out is `unverified` while that closes its sessions. A repeat is `verified`.
