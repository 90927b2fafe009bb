# One node that booted with its clock before the certificates kept a whole cluster down

State: mended.

**How it showed.** In the promise check's `clock-and-power`, power failed on 3 nodes, and one booted 2 days behind. It took its peers' certificates for not yet valid, and the other two waited for it as for a dead node. Every server refused until the clock was set, which breaks promise 18. An agent with such a clock could reach no node either.

**Cause.** A handshake judged the peer's certificates by the machine's own clock alone, and they start only 1 day before they are issued.

**Fix.** A certificate that the authority has signed shows that its start has come. A chain that is too new by the member's clock is judged again at the latest of its start, the start of the member's own certificate and, on a node, the time that the nodes agree on. The time only moves forward, so nothing passes that has expired by the member's clock. Nodes, agents and the operator's links share this code.

**Test.** `a_clock_that_is_before_every_certificate_keeps_out_only_strangers_and_the_expired` in `crates/link`, and the cluster test `expiry::a_node_and_a_server_that_boot_years_before_every_certificate_recover_unaided`. The second failed without the fix, and the first without either of the two later times. `clock-and-power` failed before the fix and passed after it, with 3 nodes and the same seed.

**Cost.** Two kinds of certificate pass that did not:

- One whose start is still to come, at every member. So a certificate that the authority makes on a machine whose clock is ahead works at once, and lasts longer by as much.
- One that started after a member's wrong clock, and has expired since that member's own was issued. A node refuses it once the other nodes' clocks outvote its own, but a link that it made before stays open. An agent accepts it until its clock is set. Revocations, and the expiry of enrolment tokens in the log, hold as before.

A false chain can make a member try 3 times where it tried once.

**What remains.** A clock that is ahead past the expiry of the peers' certificates still keeps its member out. That member sees exactly what one with a right clock sees of an expired certificate, so no rule can admit one and refuse the other. It is among [the limits](../../docs/limits.md#failures). Clients of https still judge by their own clocks.

**Review.** The fix let [a server keep a postdated certificate](postdated_certificate_outlasts_its_lifetime.md), which is mended. Nothing else got past a right clock.
`no_later_start_in_a_chain_gets_an_expired_part_or_a_stranger_past_a_right_clock` tries an expired certificate under a postdated issuer, the reverse, a forged issuer with a later start, and a postdated stranger, in both directions.
By reading, each trial verifies the whole chain at one time that is no earlier than the clock, no revocation list's dates are judged, and the log bounds a postdated enrolment token.
Also by reading, an agent still times its renewal by its own clock. One that stays over 45 days behind may let its certificate expire, and must then enrol again.

A third reader attacked what remains. It falls short of promise 18 as first written, when clocks did not have to agree at all, but the argument holds. The one further hint is that the member's own certificate has expired too, and a machine that has been off for years sees that as well.
`an_expired_certificate_is_refused_even_by_a_member_whose_own_has_expired_with_it` pins the choice, and fails if such a member goes by its own certificate's start.
