# A costly SCIM request was refused although its deactivation had applied

State: mended.

**How it showed.** It was found by reading. An administrator who deleted her own user, which was in 3,000 groups, was refused for having no right, and yet the user was deactivated. The same followed if the provider's token was revoked, or the cluster was sealed, at the wrong moment.

**Cause.** The deactivation in a costly request [goes ahead by itself](cheap_requests_wait_among_costly_ones.md). A failure of the rest was reported as an unknown outcome, but a refusal of the rest was passed on as that of the whole request.

**Fix.** Such a refusal is a 503 too, unless the deactivation was refused as well. The audit trail shows both entries as they were judged.

**Test.** The node's `a_request_whose_deactivation_has_gone_ahead_is_not_said_to_be_refused`.

**Review.** A second reader looked for another refusal of the rest, such as of a name that is taken between the two steps. By reading, a request that deactivates then applies without its rename, and is answered with the user as they are.
