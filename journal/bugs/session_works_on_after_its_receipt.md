# A session worked on after a verified receipt

State: mended. 0.3 has it.

**How it showed.** The manual's own sample guarded a WebSocket of Python's library `websockets`. Its client had sent 12 orders of 0.1 s each. The revocation was `verified`, and 11 orders began after it.

**Cause.** The SDK confirmed the session as soon as `on_revoke` had returned. A closed socket still hands out the messages that it has queued, so the block ran on. Node and Java had the same rule, and a buffered reader does the same there. Go and Rust already confirmed only on release, and C has no holds.

**Fix.** One rule in every language: a session is confirmed when the application has released its hold and no callback is running.

That alone makes the receipt honest, but turns the sample's revocation into an `unverified` one, and leaves the 11 orders running. So Python cancels an `async with` block that is still running after half of `close_within`, as `inforce hold` sends SIGKILL after half. The block then raises `Denied` or `NotCurrent`. Three other ways were weighed and not built:

- To cancel at once would cut short a block that tidies up when its callback tells it to.
- To swallow the cancellation would let the code after the block go on as if the block had finished.
- To cancel after a failed callback would confirm a session whose socket may be open.

A thread cannot be interrupted safely, so a plain `with`, Java and Node only report such a session as `unconfirmed`.

**Test.** `test_a_session_that_works_on_after_its_callback_is_unconfirmed` failed in Python, Node and Java, at an agent and in the fake, and passed in Go. `test_in_python_an_async_block_that_outstays_its_callback_is_interrupted` failed too. The drivers' manner `closes` had relied on the old rule, and now releases its hold.

**Cost.** A program that gave a callback and never released its hold now gets `unconfirmed`. So does a unit test that revokes at the fake from inside the block.

**Review.** The cancellation made a false receipt of its own. A block that awaited `to_thread`, `run_in_executor`, `shield` or `wait` was left at once, and 9 of its 12 orders began after `verified`. A block is now cancelled only while its innermost await is asyncio's `sleep`, or one of its events, locks or queues. Any other runs on, and is `unconfirmed`. That includes `gather`, which would have been safe, but whose children no public attribute shows.
Calling every cancelled block unconfirmed was simpler. It would have spoilt the verdict for each chart that sleeps between updates, and a repeat would still have been false. `test_in_python_a_block_is_interrupted_only_where_that_ends_its_work` failed without the fix.
