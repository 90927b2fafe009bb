# Revoking a site's last relay blocked its checks for about 3 s

State: mended.

**How it showed.** An independent tester of the operator's tools revoked each relay of a site. With a state of one grant, the last revocation blocked a check for 2.9 to 3.7 s.

**Cause.** The server [dropped its state](forgery_outlasts_a_relays_revocation.md). Its download then spared the nodes for 2 s, and backed off meanwhile, although no relay could answer.

**Fix.** A download turns to the nodes as soon as each of the site's relays has shown a revoked certificate.

**Test.** `the_nodes_are_not_spared_for_a_relay_that_is_revoked` in the crate `cache`.

**Cost.** None.

**What remains.** A revoked relay that is stopped shows no certificate, and may come back with a new one. It is waited for like any relay that is down.
