# `no_room` had a status that settles an unknown attempt, and did not settle it

State: mended.

**How it showed.** A retry got a 409 (`no_room`), which the documents say is final. The first attempt then applied, once the ceiling had been raised.

**Cause.** That refusal is not remembered under the idempotency key, so that the same request can be sent again once there is room.

**Fix.** Its status is now 422.

**Test.** `a_lack_of_room_has_no_status_that_settles_an_earlier_attempt`, in the `api` crate.

**Cost.** The status changes, for SCIM too. The type is as it was.

**Review.** The second reader read the change, and found nothing.
