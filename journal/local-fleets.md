# One way to run a cluster on one machine

**Decision.** `inforce up`, the tests and the benchmark all start real processes through one crate, now called `local`. Network faults are made by TCP
proxies, which need no root.

**Status: stands.** The tests no longer fix the lease at 1 s: see [testing the leases that ship](testing-default-leases.md).

`inforce up`, the end-to-end tests, the benchmark and the fault tests all need real processes that
they can freeze, kill and cut off. They share the `fleet` crate, so the demo's start-up path is the
most tested code there is. It knows inforce only by its command line, and so can run an older binary.

`up` took 2.2 s to be ready with 4 servers and 3.3 s with 300 (one run each, on a busy machine). Two
of those seconds are N4's silence. An idle agent had 2 threads and 1.9 MB of private memory. The
choices below were argued, not measured against each other.

## Ports

Binding port 0 and passing the number on is the usual way, and it breaks just where we need it: the
port is ephemeral, so while a killed node is down any outgoing connection may take it, and a fleet
makes thousands. Ports therefore come from below the ephemeral range. Fleets keep out of each other's
way by binding an abstract Unix socket named after the port. Lock files would do too, but need a
folder that all users can write, and do not follow network namespaces.

## Children that never outlive their test

A frozen agent that survives a killed test holds its region for good.

- Killing in `Drop` does nothing when the test itself is killed.
- `PR_SET_PDEATHSIG` fires when the spawning *thread* ends, which in a test runner or an async
  runtime is any time, and setting it needs `unsafe`.
- Chosen: all children join the process group of a shell that reads a pipe from us and kills its
  group at the end of it. A second shell removes the regions. That one holds the folder's lock, so
  that it cannot remove those of an `up` that has resumed meanwhile.

The separate group also keeps Ctrl-C from the members, so `up` can stop the agents while the nodes
can still hear them leave.

## Network faults without root

Members dial through TCP proxies by way of `--route`, a flag that NAT needs anyway. A cut holds back
bytes *and closes*, and delivers them on healing, as a real partition does under TCP. A proxy that
closed its sockets instead would test only the easy case, where both ends learn of the fault at once.
What this cannot show is the kernel's retransmission back-off, or loss within a connection.

## Tests on small machines

A cluster that is starved of CPU loses its leases, and a test of "no refused check" then fails for
no fault of the product. So the end-to-end tests take turns, one cluster for every four cores, and
use a lease of 1 s. All 78 of that time passed when pinned to two cores of a busy machine, in 414 s.

A test that cannot fail is worth nothing, and the one in which a cache lies about another looked
like a candidate. With the binding of an incarnation to its certificate taken out, it fails with a
stale `allow`, as it should.

## Resuming must not grant again

Running `up --import FILE` a second time, or an interrupted `import`, would quietly undo every
revocation made since. `up` remembers the digests of the files that it has imported. `import --resume`
keeps a bookmark for each file and cluster history, and sends the batches that were in flight under
their old ids. Resuming is explicit, since a forgotten bookmark that skipped rows would be as wrong.
