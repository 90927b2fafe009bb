# A condition with a macro over a number was accepted, where OpenFGA refuses it

State: mended.

**How it showed.** The comparison with OpenFGA's own code draws a new seed for each run. In a full test run of de9ace72, the seed 1643237306851501869 found one difference in 160,000 verdicts.
The expression applied `map` to an `int`, on the right of an `||` whose left was true. OpenFGA refuses such a condition, and we answered `true`.

**Cause.** Our checker's library admits a macro over any type. Evaluating one over a scalar is an error, which the comparison accepts, so it showed only where an operator hid that error.

**Fix.** A macro must go through a list, a map or a `dyn`. That seed now passes, and so did 24 new ones.

**Test.** `an_invalid_expression_is_refused_with_a_reason` in `inforce-condition` has the case, and failed without the fix.

**Cost.** A model with such a condition is refused when it is written. The check runs before the log, so stored models and formats are unchanged.

**Review.** A second reader found that the library gives a mix of `dyn` and a scalar the scalar's type. So a valid range such as `(b ? x.a : '')` is now refused too, with the advice to wrap it in `dyn`, which `dyn_lets_a_macro_go_through_what_may_be_a_list` holds.
We kept that cost, since a refusal when the model is written is safer than an answer that OpenFGA would not give.
