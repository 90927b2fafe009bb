# On slow disks, an election took twice as long after a leader's term had lapsed

State: mended.

**How it showed.** With syncs of 2.2 s and 1 of 3 nodes dead, the other follower paused for long enough to end the leader's term. A new leader came after 16 s.

**Cause.** After a slow vote, a node holds back the next election for 3 syncs, so that the one under way can end. The vote that only ends a lapsed term (D7) was taken for such an election.

**Fix.** A node waits only in a term in which it knows of a campaign: its pre-vote was granted, it was asked for its vote, or a leader handed over.
After a lapse only the former leader campaigns at once. In 24 runs a leader then came after 4.4 to 11.1 s.
A first attempt let every node campaign at once. Their slow syncs end together, so they split the vote, and 2 of 21 runs took 20 and 31 s.

On a crowded machine the vote still split, and 6 of 8 runs took 18 to 29 s. The lapsed vote names a peer, so the former leader granted that peer's pre-votes for the term that it was in already.
The peer counted such a grant after it had synced that term, and campaigned together with the former leader. A node now grants a pre-vote only for a later term than its own. In 24 runs a leader then came after 8.4 to 11.2 s.

**Test.** The log's `a_slow_vote_holds_up_the_next_election_only_if_somebody_campaigns_in_its_term`, and `a_pre_vote_is_granted_only_for_a_later_term`.

**Cost.** The peer that a lapsed vote names can no longer win that term, which was the quickest case, at 2 syncs.

**Review.** By reading, a node holds back for 3 syncs at most, so the others still campaign if the former leader is gone. It was not run with 5 slow disks.
A later reader ran the case again, and found and mended the split above. By a further reading, it only withholds pre-votes, so it cannot cost safety, and a node that is refused for its term learns the later one from the refusal.
