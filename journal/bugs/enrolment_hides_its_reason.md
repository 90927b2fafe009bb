# An enrolment that failed could give the wrong reason

State: mended.

**How it showed.** `a_slow_clock_prolongs_no_token_while_a_node_is_down` failed in a full test run. After its 30 s, `inforce cert enrol` said "this server has only just asked", where the real reason was "this token may have expired".

**Cause.** A server asked again after 500 ms, but a node takes one request a second from it. So every other reply said "this server has only just asked", and the command reported whichever came last.

**Fix.** A server pauses for the node's own interval, and both use one constant.

**Test.** That same test, which is unchanged. Without the fix it fails only if the last try is a throttled one, which depends on timing.

**Cost.** An enrolment or a renewal that no node could serve is tried again after 1 s, and not 500 ms.

**Review.** By reading, a node starts its second before it replies, and the server pauses only after the reply, so a lone server is no longer throttled unless its clock runs faster than the node's by more than the time of a reply and a new handshake.
