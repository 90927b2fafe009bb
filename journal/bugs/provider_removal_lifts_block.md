# A provider's removal from a blocked group gave access

State: mended.

**How it showed.** Independent testing of a1a4c50e found it. A patient had blocked an agency's group. The provider took a nurse out of it, and she could read the chart. An administrator's `leave` would have been refused.

**Cause.** A removal carried over only a suspension of the group. A provider cannot be refused, and reads no receipt.

**Fix.** Wherever the safeguard would refuse the `leave`, the provider's removal leaves a tombstone of the membership. Leaving one after every removal was simpler, but each later block on a group would then have reached all its former members.

**Test.** `a_block_follows_whoever_the_provider_takes_out_of_its_group`, in the state. The oracle demands that no such removal gives access.

**Cost.** Somebody who really has left the agency stays blocked until an administrator deletes the tombstone, and new blocks on that group reach her meanwhile. If a supplied relation can block groups, every removal leaves one, since no node can see the rows.
