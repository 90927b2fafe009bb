# An enrolment token ended when its issuer's expired token was replaced

State: mended.

**How it showed.** An independent tester of the operator's tools issued an enrolment token with an API token that then expired. The enrolment token still worked. Once its issuer had a new API token, the enrolment was refused.

**Cause.** Issuing an API token forgets its holder's expired ones, and a forgotten token passes for a revoked one.

**Fix.** From the third edition on, an expired token is kept while an enrolment token relies on it, unless all 10,000 places are taken. So it can still be revoked. Taking every unknown token for an expired one would have let a revoked one's enrolment tokens live.

**Test.** The state's `an_enrolment_token_outlasts_its_issuers_expired_token_until_that_is_revoked`.
