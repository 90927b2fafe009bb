# After one wrong clock, an excused member that came back undid later changes

State: mended.

**How it showed.** An excuse ran while one node's clock was 2 days ahead. Later, another member was excused beside an old disk, and a revocation was acknowledged. That member returned with a higher log, and the revocation was undone.

**Cause.** An excuse [raised the term](excused_member_returns.md) to each node's own time in milliseconds. After the wrong clock the terms were ahead of that, so the second excuse raised nothing.

**Fix.** An excuse also raises the term by 65,536, whatever the time. The time is now the median of the nodes' and the operator's clocks, so one wrong clock puts no term ahead that a later excuse could fail to know of. A skip and a forced excuse date their histories in the same way.

**Test.** `an_excused_member_undoes_nothing_though_the_terms_are_ahead_of_the_clock` and `one_wrong_clock_does_not_date_an_excuse`, in `inforce-log`.
There, `so_are_an_excuse_and_the_history_that_it_founds` and `a_skip_is_dated_by_the_median_of_the_clocks` fail if those commands go by one machine's clock.

**Cost.** Messages between nodes changed. A history that is founded just after an excuse can be dated a few minutes ahead.

**Review.** By reading, repeated rounds and excuses at several nodes only raise the term further, and a server's word never reaches it. No fault was found.
