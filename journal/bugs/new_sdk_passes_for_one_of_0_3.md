# An agent of 0.4 reports an SDK of 0.5 as one of 0.3

State: open.

**How it shows.** An independent tester of sessions and certificates had a program of 0.5 make one check at an agent of 0.4. That release's `status` and `doctor` then reported "an SDK of release 0.3", which the upgrade's steps say to be rid of. It did so in 2 runs of 2, and not with a program of 0.4. Only the report is wrong.

An agent of 0.5 also leaves its predecessor's files `cache.v2` and `cache.old-sdk` beside the region.

**Cause.** Release 0.4 knows its own SDKs by their opening the region under a second name, which ends in `.v2`. `open_region` in [linux.rs](../../crates/index/src/region/linux.rs) stopped doing so when the code that served 0.3 was deleted.

**Likely fix.** Open the second name again, if it is there. That code would serve only a report of the older release, and upgrading the agents before the SDKs avoids the case. No fix has been tried.

**Test.** None. It would need a running agent of 0.4.
