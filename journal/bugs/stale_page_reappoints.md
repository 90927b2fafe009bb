# An edit on a stale page appointed a dismissed administrator again

State: mended.

**How it showed.** A colleague dismissed Maria while the list of administrators was open. Taking one right from her there gave her back all the others.

**Cause.** The console sent an `appoint`, built from the list as it had been loaded.

**Fix.** An edit is now an `amend`, which names the rights that it starts from. It is refused at its position unless the administrator has exactly those.

**Test.** `an_amendment_gives_back_nothing_that_was_taken_since_the_rights_were_read`, and "an edit on a page that is out of date appoints nobody again", in `changes.test.js`.

**Cost.** The log, the audit trail and the API have a new kind of change of rights.

**Review.** Nothing was found by reading.
