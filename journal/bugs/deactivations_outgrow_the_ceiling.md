# A provider's deactivations could take a full state beyond its ceiling

State: mended.

**How it showed.** A provider made users with long names who held nothing. When the state was full it deactivated them, and each name was added to the state, by up to half the ceiling in all.

**Cause.** A user is in the state only from her first fact on, and a deactivation is never refused.

**Fix.** The state keeps room for the deactivation of every user, from her creation to her deletion. That room counts towards the ceiling and the scopes' shares, so a deactivation only uses what was set aside.
A name that the state knows counts too, since any revocation may be the last that mentions it. No deactivation is refused.

**Test.** `a_full_state_has_kept_room_for_every_deactivation`.

**Cost.** 3 million users take about 270 MB of the ceiling, or 7% of the default. The status has a new field, `reserved_bytes`, which `inforce_state_bytes` includes.

**Review.** By reading, the reserved room is a sum over the users, which a snapshot's reader computes again in the same way, and no deactivation, deletion or revocation consults it. Nothing was found.
