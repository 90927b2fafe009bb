# The archive of an idle cluster reported gaps

State: mended. Independent testing of a1a4c50e found it too, and the archives of 0.2 keep their gaps. The test is `the_archive_of_an_idle_cluster_goes_on_without_a_gap_or_another_backup`.

With no writes, `inforce archive` logged a gap and took a whole backup every 6 to 10 s. A replay from an earlier backup stopped at the first such gap. [A first reading of the manual](../runs/first-reading.md) found it.

`GET /v1/log` relied on a read to add an entry to an idle log. When [reads left the log](../reads.md), its batch came out empty, and each node answered `gone`. The route now commits a barrier itself.
Every test had kept writing while it waited for the archive. The other callers of that read need no entry.
`inforce_archive_lag_seconds` and the time on the `GAP` line go by the same barrier. A backup, a late SCIM request and a node's start each commit their own.
