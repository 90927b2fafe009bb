# A clean stop of an agent that lately had holds makes removals unverified for 2 s

State: open.

**How it showed.** An independent tester of verdicts stopped an agent 1 s after its only hold had been released. For 2.3 s every revocation was `unverified`, with one server unheard.

**Cause.** A cache stays on the rolls for 10 s after its last hold, and leaving does not strike it off. L7 has made an unheard server count towards the verdict.

**Fix.** None was tried. A cache that leaves with no hold and no leftover could say so, and its relays could then strike it off at once.

**Test.** There is none, since a write would have to arrive within those 2 s.
