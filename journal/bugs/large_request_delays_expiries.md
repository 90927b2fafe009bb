# On a full machine, a large request puts servers over 1 s behind

State: open.

**How it showed.** [A check from outside](../runs/promise-check-0.4.md#what-broke) sent requests of 250,000 changes to 5 nodes, which shared 8 cores with their servers and clients. In 5 runs of 6, a server still had a grant 1.1 to 1.4 s after its expiry, where promise 15 says 1 s. No such grant decided a check. Small writes waited for up to 1.7 s, a guard was silent for 1.5 s, and once a healthy server refused a check. No such run with 3 nodes broke that bound, except beside 52 agents.

**Cause.** Unknown. In one run, two servers each stood at one position for about 0.5 s, twice in a row for one of them, while the nodes went on committing. The nodes run at a raised priority, so the servers may only have lacked CPU time. Release 0.3 passed the one run that we repeated with it, which is too little to call this a regression.

**Fix.** None yet.

**Test.** None.
