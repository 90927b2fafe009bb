# With a stolen issuer, one spent token's serial number enrolled any name

State: mended.

**How it showed.** A thief won the race for one server's token. He then signed a token with the same serial number for another name, and got another node's certificate, which outlasted the revocations of that server and of the issuer. By reading, he could also sign his key into the revoked server's next generation, and have it renewed.

**Cause.** A spent token was accepted again for the same key, whatever the name. Revoking a server left its keys and its unused tokens in the log.

**Fix.** A spent token is accepted again only while its key is one of that very server's. Revoking a server forgets its keys and its unused tokens.

**Test.** `a_spent_token_serves_no_other_name_and_nothing_outlasts_its_servers_revocation` in `crates/state/src/enrolments.rs`.

**Review.** By reading, a spent token's repeat is judged as a renewal of that very server, which its revocation ends. Nothing was found.
