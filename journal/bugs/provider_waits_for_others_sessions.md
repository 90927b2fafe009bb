# A provider waited for other people's sessions, and nobody heard of those that it left open

State: mended.

**How it showed.** An independent tester's deactivation of one user took 0.95 s, because somebody else's session was slow to close. Promise 20 says that no other write waits. Once, a rename also returned before its session had been told.

**Cause.** A provider's request has no key to tell a resend by, and may take several entries. So it waited for the holds of every earlier position.
The early rename is what promises 5 and 20 allow: its server was fenced, and a write waits no longer than that server's lease. Cutting the server off reproduces it, and the session is told within the promised 2 s. But a receipt would have said so, and SCIM and OpenFGA's API have none.

**Fix.** Each node notes which of the latest entries changed a fact for which of a provider's resources. A request waits only for those of its own resource.
A write without a receipt now counts in `inforce_writes_with_open_holds_total` if a session is unconfirmed or a server is unheard or missing, which raises an alert. An unconfirmed session is logged too.

Two other cures were rejected. Waiting 2 s for an unheard server breaks promise 5. An error would make the provider report a deactivation as failed although it is in force.

**Test.** The cluster's `sessions::providers`.
