# An operator could move the leadership after her dismissal

State: mended.

**How it showed.** She held back the body of a `drain`, was dismissed, and sent it. It got a 200, and the leadership moved.

**Cause.** Her right was judged when the headers arrived, and a hand-over is no entry, so the log did not judge it again.

**Fix.** A drain or a change of the roster judges its sender before each step, by rights that include all that was committed before.

**Test.** The cluster test `an_operator_who_is_dismissed_while_her_drain_is_on_its_way_drains_nothing`.

**Review.** By reading, the sender is judged before every step, and the test forces its order with `Expect: 100-continue`. Nothing was found.
