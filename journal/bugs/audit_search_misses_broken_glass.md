# A search by resource misses broken glass that changed nothing

State: open.

**How it shows.** An independent tester of the operator's tools found it in release 0.4. `audit --resource chart` leaves out a refused `break-glass open read chart`, and a successful one by somebody who had a longer access already. The whole trail has both. So whoever asks who has tried to open one chart gets too short a list.

**Cause, by reading.** `matching` in [entry.rs](../../crates/audit/src/entry.rs) finds a resource only among an entry's changes and effects, and these entries have neither. It tries the act itself with no resources.

**Likely fix.** Try the act with the resource that it names. A search skips segments by [their filters](../../crates/audit/src/bloom.rs), which lack that name too, and those of sealed segments are already written. No fix has been tried.

**Test.** `known_issue_a_search_by_resource_misses_broken_glass_that_changed_nothing`.
