# The key of a change of rights was forgotten after 10,000 others, however soon

State: mended.

**How it showed.** 10,000 changes of rights took 14 s. A retry of an earlier appointment then applied again, and undid a dismissal. By reading, the same held for breaking the glass, once a full review list had dropped the access.

**Cause.** These keys were kept by their number, and not by their age.

**Fix.** They are kept for as long as a write's, by the same clock, and so are those of emergency accesses. At 100,000 keys, a new change of rights is refused with `no_room`, unless it dismisses somebody or revokes a token.

**Test.** `an_appointment_is_remembered_however_many_follow_it` and `an_emergency_access_is_remembered_when_the_review_list_has_dropped_it` in `crates/state/src/trust_tests.rs`, and `a_full_table_forgets_no_key_early_and_refuses_no_dismissal` in `crates/rights/src/attempts.rs`.

**Cost.** Snapshots have a new format. Appointments are limited to about 25 a second, over an hour. A retry of an emergency access that has left the review list applies nothing, but gets a 503, since its reply is made from that list.

**Review.** By reading, no key goes before its time, and a dismissal is never refused. On real nodes with fast clocks, an appointment's key held at minute 55, after a change of leader and a restart. Nothing was found.
