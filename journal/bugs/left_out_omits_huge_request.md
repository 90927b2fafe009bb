# `restore --left-out` passed over a very large SCIM request without a word

State: mended.

**How it showed.** By reading. A request whose changes pass 128 MiB, such as the deletion of a group of over a million people, was neither in the file nor among the requests to repeat by hand. The command said that the file had all the later changes.

**Cause.** The file is written from the audit trail, which [only counts such changes](scim_rename_blinds_watch.md).

**Fix.** The request is listed among those that `apply` cannot repeat.

**Test.** `commands::restore::left_out::tests::a_request_whose_changes_are_only_counted_is_named` in `inforce`. It makes up the trail's entry, and sends no request of that size.

**Review.** By reading only, a second reader found no other request that is in neither the file nor the list.
