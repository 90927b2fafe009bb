# A large request that was overtaken 10 times holds up other writes

State: open.

**How it showed.** It is the price of [mending a starved offboarding](removals_starve_an_offboarding.md). On 4 overloaded cores, in the tests' build, a lock-out waited 3.9 s behind such an offboarding of 250,000 people.

**Cause.** After 10 spoilt plans a request is logged as one entry, which every node applies whole (G7).

**Fix.** None is built. [Four other designs](../starved-requests.md#the-options) either starve the request or make lock-outs wait as long.

**Test.** The state's `known_issue_a_request_that_was_overtaken_10_times_is_one_entry`.
