# One caller's costly lock-outs kept every large request out of the log

State: mended.

**How it showed.** A provider deactivated and renamed one user again and again, through each of 3 nodes. A request of 5,000 revocations had no reply after 20 s. It had taken 0.08 s before [costly requests shared the leader's window](costly_requests_add_up.md).

**Cause.** The line of lock-outs always went first, and one caller could keep it from ever being empty. Large requests and SCIM's removals from groups wait in the other line.

**Fix.** While both lines wait, they take turns. Only a lock-out from a caller who has had no turn of late goes first regardless, and it also passes those of the callers who have had one.

**Test.** The two lines gave way to [the scheduler](../scheduling-writes.md). The node's `a_flood_in_any_lane_puts_little_ahead_of_the_others_and_starves_none` floods the lane of lock-outs too, beside a burst. `callers_and_kinds_have_the_stage_in_turn` holds the turns of staged requests.

**Cost.** A burst of costly lock-outs gives every other turn to any other costly or large requests.

**Review.** By reading, newcomers cannot starve the other line either: each passes once, and is new again only after another caller's turn has moved the line on. Nothing was found.
