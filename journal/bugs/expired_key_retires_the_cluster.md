# A node's key could retire the cluster after its certificate had expired

State: mended.

**How it showed.** The threat model of a1a4c50e listed it as a limit. Whoever found an old node's key could sign a founding record that replaces the working history, and have any server carry it to the nodes.

**Cause.** Records were judged like backups, whose signatures must outlast the certificate. A record need not, since every node of its history signs it anew with each certificate.

**Fix.** Nodes and relays believe no record whose signer, or that signer's issuer, has expired by their own clock or by the cluster's. Judging by a date in the record would not do, since the signer chooses it.

**Test.** `a_founding_record_is_not_believed_once_its_signer_or_their_issuer_has_expired`, in the crate `link`.

**Cost.** A server that has only an expired signature retires no old node, just as with a revoked one. It still refuses to follow that node, and the new nodes still tell it themselves.
