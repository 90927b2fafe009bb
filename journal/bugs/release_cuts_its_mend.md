# A release cut the change that it told root to apply

State: mended.

**How it showed.** An independent tester of restores found it in the release that judges by effect. For a left-out model of three relations the JSON ended in an ellipsis, so `apply -` could not read it.

**Cause.** Each doubt was cut at 250 characters, to fit the 2 KiB at which every problem's detail is cut. By reading, that limit also cut a long list of undone lock-outs in the middle of a line.

**Fix.** Only the doubts that are mere words are shortened, and this one refusal is not cut at 2 KiB. That limit is for details that quote a stranger's request. This is for root alone, and still names at most 6 doubts or 100 lock-outs.

**Test.** `by_effect_a_long_change_is_printed_whole`, in `crates/cli/tests/cluster/undoing/releasing.rs`, applies the printed model of 60 relations and releases. Without the fix `apply` refused the line.

**Cost.** A refusal can be as long as six models.
