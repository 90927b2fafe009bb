# Supplying or binding a source's relation stops its feed

State: **open**.

**How it showed.** An independent tester of the clients and connectors ran `store supply` on a relation that a source owned, but that had no tuples just then. It exited with 0, and so did `store bind`. After the feed's next lost connection, its claim was refused each time, and revocations in its other tables no longer came into force. Their waits failed, so nothing was confirmed wrongly.

**Cause**, by reading. `may_change_source` in `crates/ledger/src/sources.rs` refuses a claim of a relation that is supplied or bound. `objection_of_sources` looks only at tuples, and so lets the reverse order pass.

**Likely fix.** In the newest edition, refuse to supply or bind a relation that a source owns.

**Test.** `known_issue_supplying_a_sources_relation_stops_its_feed` and `known_issue_binding_a_sources_relation_stops_its_feed`, which play the feed through the API.
