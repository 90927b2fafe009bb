# `excuse` lost a revocation without `--force`

State: mended.

**How it showed.** A deposed leader's uncommitted entries made its log look long enough (`excuse_trusts_a_longer_log`), or the command ran before the servers had redialled (`excuse_outruns_the_servers`). It exited with 0, and a server allowed what it had seen revoked.

**Cause.** The only safeguard was a comparison of positions with whichever caches had been heard.

**Fix.** The command is refused if the absent and the bad disks are a majority, whatever the caches say. For an old disk that no watermark shows, it also listens to the caches for 4 s, and compares terms as well as positions.

**Test.** `histories::a_member_that_was_excused_by_force_…` in `inforce-log`, and the cluster test `disks::histories::an_excuse_waits_for_the_servers_…`.

**Cost.** An excuse without `--force` takes 4 s. With 1 of 3 dead and 1 emptied, it always needs `--force`. Lease requests and spans carry a term.

**Review.** A second reader found nothing in the test of the caches, by reading. The choice of the best log [preferred a rehearsal](rehearsal_wins_a_skip_or_excuse.md).
