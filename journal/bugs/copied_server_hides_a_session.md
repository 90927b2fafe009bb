# A reverted or copied server took holds without being on record

State: mended.

**How it showed.** An independent tester of leases reverted a guest to a snapshot from before an earlier session, or ran an agent for 2 s on a copy of a busy server's disk. The server was later cut off with a stuck session. It was not missing, and an offboarding exited with 0.

**Cause.** The log had a later stint for the agent, which was off the record: that of the undone run, or the one that the copy had given it. A node answered a wish to be on record with success for any stint that had been passed.

**Fix.** The node names the later stint, and the agent goes beyond it. An agent of release 0.4 is refused instead. An agent also goes on record anew after each absence, since a revert looks like one. A copy [no longer speaks for an agent that is heard](../evidence-of-a-sessions-end.md#who-speaks-for-an-agent).

**Test.** `an_agent_goes_on_record_again_beyond_a_stint_that_it_knows_nothing_of` and `an_agent_on_a_copy_of_a_running_servers_disk_leaves_that_on_record`.

**Cost.** One request and two replies are new in version 14. After a reboot, the last agent stays missing until the machine has been up for 8 s.
