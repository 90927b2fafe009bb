# An export of the trail that a trim overtook lacked its middle, and exited with 0

State: mended.

**How it showed.** An independent tester of the operator's tools found it at `1ba67a3f`. An export of 25,001 changes into a slow pipe wrote the first 10,000, and then those after the trim.

**Cause.** A search took a cursor from before the trim, and went on from the first segment that was left.

**Fix.** Such a page is a 410, as it is for a watch. A search from the newest entry back just ends where the trail now does, which leaves no hole.

**Test.** The trail's `a_search_fails_if_a_trim_overtakes_it`.
