# One entry with many control characters stopped every watch and audit export

State: mended.

**How it showed.** 40,000 grants whose names were control characters expired together. The entry was 500 MB of JSON, which no caller's budget holds.

**Cause.** The limit on an entry's effects counted raw bytes, and JSON makes 6 of a control character. A watch also sent each page as one piece.

**Fix.** Effects are weighed as JSON spells them, and a watch sends a page in pieces. A page that a caller cannot pay for is refused with a 429.

**Test.** `effects_are_weighed_as_json_spells_them`, in `inforce-audit`.

**Review.** By reading, a client's changes and the limited effects together stay within a caller's budget. On real processes, a provider's changes did not: see [scim_rename_blinds_watch](scim_rename_blinds_watch.md).
