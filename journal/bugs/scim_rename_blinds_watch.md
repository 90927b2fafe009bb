# One SCIM request about very long names stopped every watch

State: mended.

**How it showed.** A user had 21,000 grants whose names were control characters, and the provider renamed her. The entry's changes were 390 MB of JSON, which no caller's budget holds, so no watch got past it.

**Cause.** Only an entry's effects had a limit. A client's changes are bounded by the size of its request, but a provider's short request can stand for a write of any length.

**Fix.** Changes of more than 128 MiB are only counted, and the entry lists its effects instead, as far as their own limit goes. A search by subject or resource still finds each change. Characters that JSON spells in 2 bytes are now weighed as 2, so that no client's request reaches the limit.

**Test.** `changes_that_no_caller_could_pay_for_are_only_counted_and_can_still_be_searched`, in `inforce-audit`.

**Cost.** If the effects are too long as well, a mirror must take a new export, as after a mass expiry.

**Review.** A second reader found nothing, by reading.
