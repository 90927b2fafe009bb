# One clock of two that was behind kept an expired grant allowing

State: mended.

**How it showed.** One node of 3 was dead, and the others were restarted, one with its clock an hour behind. A grant still allowed 4 s after its expiry, and would have for the hour.

**Cause.** This came with the fix of [one_wrong_clock_ends_grants](one_wrong_clock_ends_grants.md). Of two clocks that have never agreed the earlier counts, and both nodes also put that time in their leases. So no server saw that the expiry was overdue.

**Fix.** In that case a lease carries the later time. The grant is not ended, and the checks that depend on it are refused (rule C8).

**Test.** `a_clock_that_is_behind_from_the_start_delays_an_expiry_but_not_its_being_overdue`, in `inforce-log`.
The end of `expiry::nor_does_a_node_go_by_the_earlier_of_two_clocks` fails if a real node's leases carry the earlier time.

**Cost.** If the later clock is the wrong one, checks that depend on a grant which expires between the two times are refused, until that clock is set or the third node is back. Tokens still go by the earlier time.

**Review.** On real processes, a second reader found that [a node's own answers](node_answers_by_overdue_expiry.md) still went by the earlier clock. It explained an allow, and let the glass be broken, by expired grants.
Those now go by the later clock too, which `expiry::nor_does_a_node_go_by_the_earlier_of_two_clocks` holds. That costs more than at a cache: while any expiry lies between the two times, a node refuses every check, list and explanation, and nobody can break the glass. Setting the clock, or starting the third node, ends that.
