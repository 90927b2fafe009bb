# A change that was noted twice at one position could stop every node

State: mended.

**How it showed.** Independent testing of a1a4c50e found it by reading. It takes a staged request that repeats a tuple, from a sender of keyless writes, whose sweeps lie over 10 minutes apart.

**Cause.** The table of repeats took a hash and a position for one sighting. Forgetting the first of two such sightings removed the hash, and forgetting the second then indexed a map that lacked it.

**Fix.** A sighting is told by its time too, and a hash that is missing is no error.

**Test.** The state's `a_change_that_is_noted_twice_at_one_position_is_kept_until_the_later_is_old`.
