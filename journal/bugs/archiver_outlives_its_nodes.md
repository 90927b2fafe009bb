# The archiver archived nothing once its first nodes had been replaced

State: mended.

**How it showed.** An independent tester of the operator's tools replaced three nodes as the manual says, which rewrites the archiver's settings. It dialled the old addresses for ever, and a replay lacked every later revocation.

**Cause.** It read its nodes once, as did the probe. The log has no addresses of HTTP APIs, so neither could learn new ones from there.

**Fix.** Each starts again, in the same process, when the config file that gave it its nodes names others.

**Test.** The cluster's `the_archiver_turns_to_the_nodes_that_its_settings_name_now`.

**Cost.** Each reads that file every 2 s. One whose nodes are given by flags must still be restarted with new flags.
