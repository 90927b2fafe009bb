# A server with a fixed lease of 2 s could delay every write by 250 ms for ever

State: mended.

**How it showed.** In a fleet with short leases, a server asked for a fixed lease of 2 s, and always trailed by a little less than such a lease tolerates. It was never suppressed.

**Cause.** Credit pays for a long lease, and for the leniency that comes with it. But a server spent credit only while it was late by its own, lenient thresholds.

**Fix.** It spends credit whenever it would be late by the fleet's thresholds. After 2 s of that it has the fleet's thresholds, and is suppressed like any other server that trails.

**Test.** `a_long_fixed_lease_is_no_licence_to_delay_every_write`.

**Cost.** An honest server that always trails its fleet by over 62.5 ms can no longer stay in by a long `--lease` alone. It needs the nodes' `--trusted-lease` too.

**Review.** By reading, a fleet whose servers all have the same fixed lease spends no more credit than before, since the fleet's thresholds are then at least as lenient as each server's own. Nothing was found.
