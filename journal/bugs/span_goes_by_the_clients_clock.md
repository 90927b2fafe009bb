# `--expires 12h` went by the client's clock

State: mended.

**How it showed.** A developer followed up a suspicion, and ran the command line with a false clock. With one that was a day fast, `grant --expires 1h` succeeded, and gave 25 hours. Tokens' spans were counted in the same way, and `audit --since` missed entries. A probe whose clock was 2 hours slow reported a stale answer from a sound server, since its canary had expired before it was granted. An independent tester of the tools found it too, with an `audit trim` that deleted young entries.

**Cause.** The command added a span to its own machine's time, and the nodes judged the sum by theirs. The console and the SDKs take only absolute times, and `break-glass` sends its span as it is.

**Fix.** `/v1/whoami` tells the time that the nodes agree on, and spans count from that. An idempotency key keeps it, so that a repeat is the same request.

If the two times are over 5 minutes apart, the command fails. The nodes may be the ones that are ahead, and a grant that counted from their time would last too long once they were set right. The probe does not fail, since its canary gives nobody anything.

`restore --until` has no working cluster to ask, and `cert issue` asks none.

**Test.** In the cluster's `expiry`: the three tests whose names begin with `a_span`, and `a_probe_whose_clock_is_behind_calls_no_server_stale`.

**Cost.** One more request for each span, and for each round of a probe.
