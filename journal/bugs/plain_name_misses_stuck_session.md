# A lock-out by a plain name with a slash was verified beside a stuck session

State: mended.

**How it showed.** An independent tester of the core repeated `suspend employee/ana` while the session of `employee:ana` was stuck. It was `verified`. So were `suspend user/corp/bo`, and `revoke_all team/night` beside a member's session.

**Cause.** Server and node compare hashes of folded names (L7), and folding unites the typed and the plain name only for a user without a slash. A team whose members are given by tuples was also taken for one person.

**Fix.** A name with a slash may stand for anybody, as one with a colon does.

**Test.** The cluster's `a_repeat_counts_the_stuck_session_although_it_does_not_spell_its_subject`.

**Cost.** While any session is stuck, each removal from such a name was `unverified`, until [both spellings were counted](session_is_sought_under_one_name.md) in its place.
