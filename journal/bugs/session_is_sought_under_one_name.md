# A removal counted the stuck sessions of the wrong people

State: mended.

**How it showed.** A session stayed open after its user's rename, and her suspension under the new name was `verified`. So was the repeated deletion of a doctor's tuple, beside her delegate's open session. And a removal from `employee/bo` was `unverified` while somebody else's session was stuck.

**Cause.** A stuck session is known by the hash of its subject (L7). The node compared that with the name in the request, and told a person from a group by the marks in that name.

**Fix.** A subject stands for others if it has members, or if others can have a relation on it, and a tuple does if a model follows it as a link. Otherwise both spellings count, and [every name that its user has had](../proved-verdicts.md).

**Test.** The ledger's `a_removal_answers_for_everybodys_sessions_only_if_its_subject_stands_for_others`, and the state's `a_removal_answers_for_the_sessions_under_each_name_that_its_user_has_had`.

**Cost.** A rename from before the cluster's upgrade to 0.4 is not remembered.
