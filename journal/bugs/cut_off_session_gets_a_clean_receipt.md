# A stuck session on a server that stays cut off is in no receipt

State: open.

**How it showed.** An independent tester of the core cut off a server whose application ignored its revocation. An offboarding 3 s later was `verified`, with nothing unconfirmed and nobody unheard.

**Cause.** A relay strikes a silent cache off its roll 2 s after its last lease (L2). By then every hold there has been revoked, but no word can come of whether its session ended.

**Fix.** None. The nodes cannot tell such a server from one that has crashed or been scrapped, whose sessions have all ended.
Counting it until it returns would make every removal `unverified` for good after any machine was lost. A longer limit would only move the case. A cure needs an operator's word that a server is gone, which would be a new command.

**Test.** The cluster's `known_issue_a_stuck_session_on_a_server_that_stays_cut_off_is_in_no_receipt`.
