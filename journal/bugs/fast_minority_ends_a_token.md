# A minority's fast clocks made a valid token a 401, and could end it for good

State: mended.

**How it showed.** An independent tester of the operator's tools found it at `1ba67a3f`. 2 nodes of 5 were down, and 2 an hour ahead. A token with 30 minutes left got a 401. Once the next had been issued, it stayed so.

**Cause.** Tokens were judged, and forgotten, by most of the clocks that were heard.

**Fix.** A token that has expired only by clocks that may be a minority's gets an error that clients retry. From the third edition on, it is forgotten only once a majority's clocks have passed its end.

**Test.** The state's `a_token_that_has_expired_only_by_a_minoritys_clocks_is_not_forgotten`. The other error was seen with the tester's script, and has no test.
