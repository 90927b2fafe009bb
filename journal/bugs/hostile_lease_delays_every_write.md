# A server with a fixed lease of 2 s could delay every write by 250 ms for ever

State: mended.

**How it showed.** In a fleet with short leases, a server asked for a fixed lease of 2 s, and always trailed by a little less than such a lease tolerates. It was never suppressed.

**Cause.** Credit pays for a long lease, and for the leniency that comes with it. But a server spent credit only while it was late by its own, lenient thresholds.

**Fix.** It spends credit whenever it would be late by the fleet's thresholds. After 2 s of that it has the fleet's thresholds, and is suppressed like any other server that trails.

**Test.** The protocol's `a_server_that_abandons_long_leases_gets_only_the_longest_that_the_fleet_allows` and `a_server_that_sits_on_every_write_soon_costs_each_only_the_usual_lease`.

**Cost.** An honest server that always trails its fleet by over 62.5 ms can no longer stay in by a long `--lease` alone. It needs the nodes' `--trusted-lease` too.

**Review.** By reading, a fleet whose servers all have the same fixed lease spends no more credit than before, since the fleet's thresholds are then at least as lenient as each server's own. Nothing was found.

**Under the lease tree.** Suppression went, so one server could again hold every write, for its lease of 100 ms. Each relay now adds up the time for which a server, while it had a lease, lacked what was long due. Beyond an eighth of the time, the server gets only the fleet's usual lease, and still answers.
In `a_server_that_sits_on_every_write_soon_costs_each_only_the_usual_lease`, in virtual time, a write waits over 70 ms at first and at most 36 ms later. That is 45 lines, where suppression had 1,000.
It binds a faulty server more than a determined one, which has its eighth at each relay, and is not charged for an incarnation that never speaks again. So the bound for a hostile server is still one longest lease.
