# A request of over 1,024 changes was not searched for other cases

State: mended.

**How it showed.** Independent testing of a1a4c50e found it. A suspension of 1,025 names had `Pat.Lowe`, whose grant was to `pat.lowe`. It was verified, while one of 1,024 was not.

**Cause.** The other cases were looked up on the log's thread, so a long request skipped them, and said nothing.

**Fix.** The receipt takes a shared copy of the index of cases, and looks them up on its own thread. It tries all of a name's cases and not only 8, and a search that runs out of steps leaves its change unchecked. Another case of a *resource* is still sought only in a request of up to 1,024 changes.

**Test.** `a_long_request_is_searched_for_other_cases_too`, in the state.
