# An administrator who passes to another user in two steps keeps the first one's tokens

State: open.

**How it showed.** An independent tester of restores appointed `office` with `--user maria`, then with `--outside-directory` while she was active, and then with `--user omar`. The provider deleted Maria, and her token still granted.

**Cause.** `restate`, in the state's `appointments.rs`, ends the tokens if the user changes. The middle step forgets whose they were.

**Fix.** None yet. The state must remember the last user of an administrator who is outside the directory, or end the tokens at the middle step. Until then, revoke her tokens by hand, or dismiss the administrator first.

**Test.** `known_issue_a_reappointment_in_two_steps_keeps_the_first_users_token`, in `crates/cli/tests/cluster/undoing/releasing.rs`, is expected to fail.
