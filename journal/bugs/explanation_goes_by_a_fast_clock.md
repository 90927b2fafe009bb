# After a minority's clocks were fast, `audit explain` denied access that somebody had

State: mended.

**How it showed.** An independent tester of the operator's tools found it at `1ba67a3f`. With the leader 4 s ahead, a grant was in force 2 s after its acknowledgement, and the explanation for that moment denied it.

**Cause.** A record had only the leader's time.

**Fix.** If that leads a majority's clocks by 1 s or more, the record says by how much, and a question about a time in between is refused. A search with `--until` lists the entry if it may have come before that time. Dating records by the majority's time would have moved the error: 2 fast clocks of 3 that are heard look just like one slow one. It would also date an entry before its request whenever gossip is delayed.

**Test.** The trail's `no_time_is_explained_that_an_entry_may_have_come_before_or_after` and `a_search_until_a_time_finds_the_entries_that_a_fast_clock_may_have_dated_after_it`, and the cluster's `a_leader_whose_clock_is_seconds_ahead_makes_no_change_pass_for_a_later_one`.

**Cost.** Such a record has a few more bytes before its token, from the third edition on. While one node is down and another's clock is slow, sound questions are refused too. Searches of two adjoining spans may both list such an entry, and one with `--until` may read one more segment.

`--since` misses nothing, since a leader whose clock is behind dates no entry before a majority's time.
