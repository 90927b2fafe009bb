# A block on a group was verified while its members were still being copied to the store

State: mended.

**How it showed.** Just after `store bind` on 600,000 memberships, a block on `group:agency#member` was `verified`. A member went on reading until the copy reached her.

**Cause.** The receipt listed the group's members from the tuples that had been copied so far.

**Fix.** Every block and every removal of a tuple is `unverified` while its store is copying.

**Test.** `no_block_is_verified_while_its_group_may_lack_members`, in the ledger.

**Cost.** During the copy, such a command exits with 3, even if it concerns no group.

**Review.** A second reader went through all that binds a store, for a race with the copy. The console's tests had one, and now wait. The demo and the other tests wait already, or ask for no verdict during the copy.
