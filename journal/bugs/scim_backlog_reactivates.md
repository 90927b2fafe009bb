# A node that woke with many unread SCIM requests let deactivated people back in

State: mended.

**How it showed.** A follower was frozen for 15 s, with 3,000 requests for `active: true` in its sockets, and their 20 users were deactivated through another node. When it woke it refused 2,704 of them and applied 296. All 20 users were active again.

**Cause.** A SCIM request counted as having arrived before a pause only if it was read within 500 ms after it. Reading these took 790 ms.

**Fix.** After a pause of over 2 s, SCIM follows the rule that [other writes](abandoned_attempt_grants_again.md) have: all that is read counts as having arrived before the pause, until the node has run for as long as it had paused, or for 1 minute. The rule of 500 ms stays for shorter pauses, which a busy machine has often.

**Test.** The cluster test `an_activation_that_is_read_long_after_a_longer_pause_does_not_undo_a_deactivation`.
It fails if a request does not heed the pause, and the unit test below fails if the short pause is forgotten.

**Cost.** For up to 1 minute after such a pause, that node answers 503 to a request that would restore what was removed since the pause began. A node cannot see how much it has yet to read, so this remains a bound on time.

**Review.** By reading, the new rule took the place of the old one, so a short pause just before a long one was forgotten. The earlier of the two positions now counts, as `a_long_pause_does_not_hide_a_short_one_just_before_it` tests. The rule refuses only what restores access.
