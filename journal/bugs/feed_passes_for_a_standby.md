# With a `*` in `synchronous_standby_names`, the feed stood in for a replica

State: mended.

**How it showed.** An independent tester, who worked from other people's reports, started a feed on a database whose commits were to wait for any replica, while that was down. They returned, although no copy had them.

**Cause.** The feed always reported a flush, and PostgreSQL takes any such stream for a standby if its name fits.

**Fix.** The feed reads the setting before each confirmation. If it has a `*` and does not name the feed, it reports what it has written, and no flush. Refusing to run would have stopped revocations. Reporting an old flush would have let PostgreSQL choose the feed over a healthy replica.

**Test.** `the_feed_is_a_standby_only_under_its_own_name`.

**Cost.** The stream's temporary slot then never moves. So the feed starts again after each GiB of the log, and holds back the vacuum of the catalog until then.
