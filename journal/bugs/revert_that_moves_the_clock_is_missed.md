# A server missed a revert that moved its clock forward

State: mended for servers.

**How it showed.** A reader of C11 asked what happens if a hypervisor sets the guest's clock forward as it loads a snapshot, and offers no vmclock. The simulation always froze the clock. Once half of its reverts moved it instead, seed 147 of the scene `pauses` gave a stale answer.

**Cause.** A cache knew of a revert only by a leap in the host's lead over its own clock. If both have run on, there is none. The cache then kept its name, and its relay still credited that name with what the undone run had reported. A lease from before the snapshot could also still be running, although that run's reports had released it.

**Fix.** One trace remains: the reverted cache has read no clock since the snapshot. So without markers a cache reads the clocks every 50 ms, a check uses no reading that is over 200 ms old, and a gap of that length is a break like any other. The region's format is unchanged, since it already held the last reading.

| option | why not |
| --- | --- |
| Trust the host's clock only with vmclock. | Few hosts offer it, so nearly every guest would pay a round trip for each check. |
| A gap of 60 ms, to match the bound for other reverts. | A stall looks the same, and a container's quota stalls a process for up to 100 ms. Each would cost a handshake with every node. The quickest revert that we have made took 1.54 s. |
| Take a gap for a revert only if a link has broken, as nodes do (D11). | The undone run may have reported on a link that the snapshot knows nothing of, while an old one sat idle and survived. |

**Test.** `pauses::a_revert_that_moves_the_guests_clock_forward_shows_as_a_gap_in_the_agents_readings` in `inforce-worker`, and the simulation: 3,000 seeds of `pauses` pass, with 11,556 reverts. No real hypervisor was made to move a clock.

**Cost.** Only with the host's clock and no vmclock: the cache wakes 20 times a second, and takes a new name after a stall or a load of over 200 ms. A second stall within 3 s makes its checks take round trips until those have passed.

**What remains.** Such a revert is sure to be noticed only if its snapshot is over 0.3 s old. A worker with the library of release 0.3 does not test the reading's age, so it depends on its agent waking first. A [node](../paused-nodes.md#what-remains) sees such a revert as a frozen process. To restart it as after a reboot for every freeze would turn one stall, beside one dead node of 3, into an outage that needs an operator. So the manual asks for vmclock there.
