# Paused servers

**Decision:** a server that may be paused does not go by its own clock alone. It also reads its host's, or else each check waits for a lease that was asked for after it began. **Status:** stands.

## The problem

A hypervisor stops a guest's clocks, so after a pause the guest spends the rest of a lease that the nodes have already waited out. At `cc27b581`, under QEMU, checks allowed what had been revoked after 10 of 13 pauses and moves, even one of 0.15 s. The manual forbade migration, but VMware and the clouds migrate without asking.

## The options

Only the last two were built. The others lost on paper.

| option | why it lost, or what it costs |
| --- | --- |
| Nodes wait 2 s for a silent guest. | A longer pause is still stale, and every silent guest costs writes 2 s. |
| Checks read the RTC. | It counts whole seconds, and a hypervisor may stop it too. |
| The agent notices the pause. | Workers may run first. |
| Checks read the host's clock. | It takes a system call and a hypercall, and only KVM and VMware offer one that runs on. |
| Checks wait for a round trip. | It works everywhere, and takes 0.2 ms on loopback. |

Compute Engine says that its clock jumps forward after a blackout of up to 5 s, and leaves longer ones unclear. So no hypervisor is trusted by name.

### Waking the agent

| way | why it lost, or what it costs |
| --- | --- |
| a page that workers may write | One worker could erase another's call. |
| a socket or a FIFO beside the region | It is a second file to permit and to mount, and a FIFO raises SIGPIPE in the host program. |
| inotify on reads of the region | A user has 128 instances by default, which busy machines use up. |
| asking the nodes without pause | An idle server would cost as much as a busy one. |
| **a futex in the read-only region** | It costs one thread and one more wake-up. A hostile reader could move the sleeper to another futex, so ordinary renewals carry rounds too. |

### Asking the nodes

A round's requests ask for empty leases, beside the ordinary renewals. Real leases at 15,000 a second would have passed through the lease table and the policy, which takes a link that is always waiting for a slow one. They would also have used up the server's 3,200 requests a second. A check still needs the deadline too, so a server refuses in the same cases whichever clock it has.

## Figures

A check on a server with no clock took this long:

| the relay's clock | median | p99 |
| --- | --- | --- |
| `steady` | 0.24 to 0.26 ms | 0.92 to 1.4 ms |
| `none` | 0.47 to 0.52 ms | 2.1 to 3.1 ms |

These are the ranges of 3 runs of [`latency`](../crates/worker/examples/latency.rs), with 8 threads at 1,657 checks a second, 3 nodes and no writes. Everything ran at a raised priority on one machine of 32 cores, whose other work had a load of 110. Add your network's round trips.

At 1,655 checks a second the p99.9 was 0.38 to 0.83 ms in 5 runs, and 3.7 ms in the sixth. Light load is slower than one busy thread, probably because every thread on the way has to be woken. The machine's other 26 cores were overloaded throughout.

With a steady clock, the `baseline` example ran 5 times for each build, in 600 alternating batches of 5,000 checks on one core:

| build | the quickest batch, ns a check | the median batch |
| --- | --- | --- |
| `cc27b581` | 185 to 187 | 203 to 223 |
| keeping the first reading | 190 to 193 | 207 to 227 |
| also inlining the first attempt | 185 to 189 | 206 to 222 |

## Wrong guesses

- **That a revert is only a long pause.** At first a cache on its host's clock took round trips for 3 s after a pause, until its older leases were over. But nodes credit an incarnation with what it reported in the run that was undone, and vouch without waiting for it. The simulation found stale answers in 99 of 1,600 seeds. The cache now takes a new incarnation and keeps its region. Loading again would have refused checks for seconds after every migration.
- **That a cache cannot hear of its own leaving.** One that was reverted to before a restart was refused for ever, in 11 of 4,000 seeds. It now loads again.
- **That a failed reading of the host's clock can be skipped.** The first good one then had nothing to be compared with, and 14 of 8,000 seeds were stale.
- **That we could test `ptp_kvm`.** Our machines are guests themselves, and no kernel booted under their KVM. A throwaway driver of the same name, whose time the test advanced by each pause, showed that the device is found and read, and 4 pauses gave no stale answer. Under the name `hyperv` it was ignored.

## Costs and thresholds, as of release 0.4

- A server on its host's clock waits for a new lease after a pause or a step of the host's clock. Without vmclock, it also does after its agent has stalled for 0.2 s.
- Each of its checks makes a round trip if that happens twice within 3 s, or while the guest's clock is being slowed by over 0.3%.
- A worker without a clock sends its datagram to one steady relay or to a majority of the nodes. If a reply is late, it asks all the others.
- The leader turns away an attempt whose node has since been silent for 0.5 s, so a freeze cannot slip in after the node's own look (N7). If the node was not paused and the client still waits, the node tries again by itself.
