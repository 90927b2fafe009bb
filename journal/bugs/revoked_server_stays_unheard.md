# A revoked server is still awaited when a relay is revoked

State: open.

**How it shows.** An independent tester of the operator's tools found it in release 0.4. [The manual](../../docs/certificates.md#who-has-heard) says to revoke a server that is gone for good, so that later revocations can exit with 0. After `revoke-server`, one with a certificate from `cert issue` still makes `revoke-relay` exit with 3. So does an enrolled one after `cert revoke`, which is said to do the same as `revoke-server`.

**Cause, by reading.** There are two lists of servers, and each hears of only one command. `unheard` in [hearing.rs](../../crates/cli/src/commands/cert/hearing.rs) takes issued certificates from the authority's register, which only `cert revoke --ca` changes. `note` in [enrolments.rs](../../crates/state/src/enrolments.rs) forgets an enrolled server only at `RevokeServer`.

**Likely fix.** Have the nodes say which servers' names they have revoked, and take those off both lists. No fix has been tried.

**Test.** `known_issue_a_server_with_an_issued_certificate_stays_unheard_after_revoke_server` and `known_issue_an_enrolled_server_stays_unheard_after_its_certificate_is_revoked`.
