# After the upgrade, `audit explain` allowed a spelling that servers denied

State: mended.

**How it showed.** An independent tester of the operator's tools found it. Under 0.2 `ana` was suspended, and `Ana` had a grant. The upgrade locked `Ana` out, but until the next request the trail said that she had been allowed.

**Cause.** The sweep made her a person without a record, so no time led to that position.

**Fix.** Each such entry has a record without changes.

**Test.** `the_users_of_the_last_release_become_people_only_by_the_sweep`, in the state, counts those records.
