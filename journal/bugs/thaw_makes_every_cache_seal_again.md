# When nodes thawed, every cache sealed its notice again, and a crowded machine refused

State: mended.

**How it showed.** An independent study of collapses froze two nodes of 5 for 3 s, under 1,200 agents on one machine. The freeze cost no refusal, but the thaw did: nearly every check was refused for 9, 36 and 40 s. A probe counted 9,900 seals in 2 s, against 50 a second before.

**Cause.** Three steps, each harmless alone.

1. Each node signs the founding record for itself, and shows it to a relay that reconnects. The relay took the other signature for news, and showed its records to every cache again.
2. A cache posted its notice for each record that it was shown, and each posting made a new seal.
3. A seal locks every directory above the region. All agents of a machine share `/`, `/dev` and `/dev/shm`, whose locks the kernel keeps in lists under spin locks. The caches' threads spent 12 cores there, and their leases lapsed.

[Costly refusals](refusals_starve_their_cache.md) then kept the machine full.

**Fix.** A cache seals its notice only if the text has changed, or the file was missing. And a relay shows its caches the records again only if they say something else.

Simply never showing a new signature would have been wrong. A cache carries its record to old nodes so that they retire, and they believe no signature of a revoked node. So a revocation shows the records again, and so does the first fresh signature after it.

**Test.** `a_notice_is_sealed_again_only_if_it_has_changed_or_was_missing` and `caches_are_shown_another_nodes_signature_only_around_a_revocation`.

**Cost.** A revocation of a certificate sends each cache one or two more small messages.
