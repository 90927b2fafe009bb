# A leader whose long packets were lost kept its term, and no write succeeded

State: mended.

**How it showed.** An independent tester of the core dropped the leader's packets of over 1,400 bytes, as a wrong MTU does, and sent one request of 200 grants. No write succeeded at any node in the next 46 s, and all nodes said that they were ready.

**Cause.** Heartbeats are short and have connections of their own. So they satisfied D7 and kept the followers from an election, while every connection for entries stuck at the first long one.

**Fix.** The leader notes entries whose connection broke although their follower had gone on answering for 1 s. If that follower still lacks them 1 s later, it does not count. A leader that has no majority without such followers resigns.
It has the longest log and would win again, so it does not campaign for 3 s. A rule on the time of a commit would have deposed leaders on slow disks, whose connections do not break.

**Test.** The cluster's `a_leader_that_gets_only_its_heartbeats_through_is_replaced`.

**Cost.** Writes still stop for about 4 s. If the fault is that of the only follower which is up, the leader resigns in vain, and no write could succeed either way.
