# A skip dropped a later model in silence

State: mended.

**How it showed.** An independent tester of the operator's tools skipped one entry of a sweep. A model that had been acknowledged 3 s later was gone, a blocked user got in, and the audit trail had nothing of it. Random load lost unbindings in the same way.

**Cause.** A model or a binding waits while a sweep is under way, and its node sends it again. After a skip the log has too few sweeps, so the attempt that had applied was told to wait, with nobody left to repeat it.

**Fix.** After a skip, an attempt does the sweeping that it would wait for. One that had really been told to wait [is noted as declined](skip_applies_a_refused_request.md), and stays so.

**Test.** The state's `a_model_applies_although_the_log_now_lacks_one_of_its_sweeps`.

**What remains.** If that sweeping copies or removes a binding's tuples, the audit trail does not list them, since they have no entry of their own.
