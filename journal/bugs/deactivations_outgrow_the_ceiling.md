# A provider's deactivations can take a full state beyond its ceiling

State: open.

**How it showed.** A provider made users with long names who held nothing. When the state was full it deactivated them, and each name was added to the state. The directory's own limit bounds that at about half the ceiling.

**Cause.** A user is in the state only from her first fact on, and a deactivation is never refused.

**Fix.** None was tried. Refusing the deactivation would be worse. The state could set room aside for each user when she is created, which needs a count of the users whom it does not know yet.

**Test.** `known_issue_deactivations_take_a_full_state_beyond_its_ceiling` is expected to fail.
