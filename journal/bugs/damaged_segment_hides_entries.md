# Damage to a segment's Bloom filter hid entries from searches

State: mended.

**How it showed.** With one page of a filter zeroed, `audit --subject` showed nothing for 9 of 20 people, and `audit explain` said deny of a time when they were allowed.

**Cause.** A search read single words of the filter, and checked none.

**Fix.** Each word has a checksum, which also covers its place, the size of the filter and the segment. A word that fails it counts as a possible match, so the segment's records are read and checked.

**Test.** `no_damage_to_a_file_hides_an_entry_from_a_search`, in `inforce-audit`, damages every byte in 10 ways.

**Cost.** A filter takes 3 bytes for each name instead of 2. The format of segments changes.

**Review.** By reading only, a second reader found nothing: a filter that cannot be opened, read or checked always counts as a possible match.
