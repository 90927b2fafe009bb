# A route with Flask's placeholder guarded nothing

State: mended.

**How it showed.** An independent tester with other people's software copied `/wards/<int:ward>/admin` into the routes. The guard started, and a reader got the page.

**Cause.** The segment was taken for text, so no request matched it, and a wider route decided. Only a few signs were refused.

**Fix.** Text may have only listed signs. Any other stops the guard at its start, unless it is percent-encoded.

**Test.** `another_frameworks_placeholder_is_a_mistake_unless_it_is_encoded`, in `inforce-guard`.

**Cost.** A route with a literal `$`, `:` or bracket must now encode it.
