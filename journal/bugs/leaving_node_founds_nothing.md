# During a change of the roster, a forced excuse or a skip could leave the nodes stuck

State: mended.

**How it showed.** A node that was leaving the roster had the highest log. A forced excuse reported that a new history had begun from that log, but the voters never took a write. A skip was refused for ever, saying that the node was not parked.
By reading, a forced excuse could also choose such a node if its log was only as high as the others'.

**Cause.** The new history had the voters that the change was to end with. Its founder was not among them, and a node copies a founding only from a voter. A skip chose its founder among those voters alone, but then demanded that no leaving node had a higher log.

**Fix.** Both commands choose the highest log among all who may still vote, and prefer a node that stays. A founder that was leaving stays in the roster, and can be removed again afterwards.

**Test.** `roster_foundings::` in `inforce-log`, which also founds histories in a joint consensus, and restores a backup that was taken during a change.

**Cost.** Messages between nodes changed.

**Review.** By reading the change alone, both commands now rank the nodes by one rule, which prefers a node that stays only among equal logs. A founder is added to the new roster only if its own log calls it a voter. Nothing was found.
