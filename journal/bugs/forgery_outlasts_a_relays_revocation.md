# What a stolen relay had forged outlasted its revocation

State: mended.

**How it showed.** The threat model of a1a4c50e listed it as a limit. A server whose relay was revoked moved to another, and went on from the state that the first had given it. A forged grant stayed until an operator deleted that server's checkpoint.

**Cause.** A cache did not know where its state had come from.

**Fix.** A cache remembers the certificate of every site's relay that it has had a link to, and its checkpoint lists them. Once the log, another relay or `crl.pem` says that one is revoked, it leaves, discards its checkpoint and loads afresh. A relay sends its list of revocations before its first lease.

Counting only the relays that had sent a range would spare some servers. We did not, since any path that was missed would keep a forgery.

**Test.** The cluster's `a_sites_servers_drop_what_a_revoked_relay_gave_them_even_if_they_were_off`. It shows that the state is dropped, and forges nothing.

**Cost.** Revoking a relay makes its whole site load the state again, even if the key was never stolen. Checks wait for that, and are refused if it takes over 5 s. The checkpoint has a new format.

**What remains.** [A server that reaches only the thief](revocation_is_unheard.md) hears of no revocation.
