# One flipped bit in the last record dropped an acknowledged entry in silence

State: mended.

**How it showed.** With a bit of its length flipped, the log's last record seemed to reach beyond the end of the file. The start dropped it as cut short, and after a reboot the disk counted as sound. A cluster of 1 would have lost the change.

**Cause.** The checksum comes after the value, so a wrong length hid it.

**Fix.** No value is the beginning of another, so a record that was really cut short holds none. One that holds a whole value in fewer bytes than it claims is damage (D9).

**Test.** `disk::tests::a_last_record_may_be_cut_anywhere_but_no_flipped_bit_passes_for_a_cut` in `inforce-log` tries every cut and every bit.

**Cost.** None. No format changed.

**Review.** A second reader found nothing, by reading.
