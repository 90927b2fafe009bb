# An enrolment token ends when its issuer's expired token is replaced

State: open.

**How it showed.** An independent tester of the operator's tools issued an enrolment token with an API token that then expired. The enrolment token still worked. Once its issuer had a new API token, the enrolment was refused. She has to issue another enrolment token.

**Cause.** Issuing an API token forgets its holder's expired ones, and a forgotten token passes for a revoked one.

**Fix.** None was tried. The state would have to remember which forgotten tokens had only expired, or keep them while an enrolment token depends on them. Taking every unknown token for an expired one would let a revoked one's enrolment tokens live.

**Test.** `known_issue_an_enrolment_token_ends_when_its_issuers_expired_token_is_replaced`, in the crate `state`.
