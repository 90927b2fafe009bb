# The console's CSV named no store for an effect, and hid that some were left out

State: mended.

**How it showed.** It was a tester's lead, confirmed by reading. The same tuple's removal from two stores gave two equal rows. An entry with `effects_omitted` looked complete.

**Cause.** The console has its own sentences for effects, which had not followed those of `inforce audit`.

**Fix.** They name the store, and end with the number of further effects.

**Test.** The console's `the CSV names each tuple's store, and counts the effects left out`.
