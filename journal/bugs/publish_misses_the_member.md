# `--publish` succeeds for a directory that is no member's

State: open.

**How it shows.** An independent tester of the operator's tools found it in release 0.4. `cert revoke --publish` is given `cluster/node-1` in place of `cluster/node-1/tls`, and a directory that does not exist. It says "the authority's new list went to 2 members", and exits with 0. No member has the list, so a node with a new disk accepts the revoked certificate until it has read the log.

**Cause, by reading.** `publish_revocations` in [authority.rs](../../crates/link/src/authority.rs) creates any directory that it is given, and the command counts its arguments. `revoke-relay` publishes in the same way.

**Likely fix.** Demand that each directory holds this authority's `ca.pem`, and name those that do not. A typing mistake should not hold up the revocation itself. No fix has been tried.

**Test.** `known_issue_a_list_that_is_published_to_no_members_directory_is_a_success`.
