# A network that loses packets

**Decision.** Every link sets TCP's least retransmission timeout to 20 ms, where Linux would wait 200 ms. A dial that has had no answer for 100 ms is
raced by a second one.

**Status: stands.** The figures are for fixed leases, which were then the default.

## The problem

On [20 machines](runs/real-machines.md) with 1% of packets lost each way, the median write took 230 ms, a 250 ms lease refused 380 to 633 healthy
checks in 100,000, and a 500 ms lease up to 111. The bound is 1. Every write waits for the unluckiest of 300 caches, so what is rare on one
link is the rule for a write.

## Reproducing it

A network namespace sends all its loopback TCP through a TUN device. A forwarder of 30 lines, not kept here, drops 1% of packets and holds each
for 1 to 3.5 ms, in order within a connection. In it runs `inforce-lab bench --servers 300 --workers 1 --checks 60000 --grants 200000 --seconds 10`, on ten
cores that were otherwise idle; the disk was shared with a busy machine. With no loss the wait is 47/58 to 47/93. Waits are p50/p99 in ms, refusals are of healthy
checks in 100,000, and no answer in any run was stale or wrong.

It gave the machines' waits, and their refusals at 250 ms. It did not give their refusals at 500 ms in the steady scenario; killing a node did.

## Three causes

1. **A message that travels alone is resent by a timer**, after 200 ms at least. Lease requests and their replies are stop-and-wait, and so is the last
   range or report before a pause. Raft's appends and the gossip are pipelined. A 250 ms lease is usable for 220.
2. **One lost lease reply made a cache change its feeder**, since 200 ms is more than a round. That was about 1,000 new connections in a run, each
   with a handshake to lose packets in. With a 1 s lease a round is 250 ms, which would explain why that had the *shorter* wait on the machines.
3. **A lost SYN costs a second.** When a node dies a hundred caches dial at once, and about two lose one. Each holds up every write,
   and may be fenced out for it.

## The options, in the steady scenario

| | 500 ms: wait | refused | 250 ms: wait | refused |
| --- | --- | --- | --- | --- |
| as it was (`c1b6728`) | 224/480, 257/808, 190/437 | 0, 0, 0 | 217/493, 233/482, 231/551 | 353, 260, 313 |
| keep a feeder whose ranges still come, and renew in turn (`e8cfe40`) | 147/441, 151/439, 152/599 | 0, 0, 0 | 112/491, 94/298, 148/525 | 207, 113, 320 |
| that, and race a second SYN after 100 ms | 123/276 | 0 | | |
| both, and repeat a lease request after 30 ms (`a0571bb`) | | | 91/270, 79/289, 107/285 | 0, 0, 0 |
| `e8cfe40`, with `rto_min 20ms` on the route | | | 75/123 | 0 |
| `e8cfe40`, with `TCP_RTO_MIN_US` of 20 ms (`89bfe90`) | 66/111 | 0 | 71/107 | 0 |

**We took the socket option and the second SYN.** The option mends every link, Raft's included, in one line. The SYN matters when a node is killed: with 500 ms
leases the p99 was 1,005 and 686 without it, with 20 and 0 refused, and 184 to 269 in four runs with it, with none.

**Repeating an overdue request** mostly works (in one run a worker logged being fenced out, though no refusal was counted), since the second segment reveals the loss of the first, and it needs no new kernel. But it doubles the requests to a
node just when that node is slow, and leaves the feed as it was. On a kernel before 6.15, which refuses the socket option, a route's `rto_min` does more, and
[the runbook](../docs/runbook.md#a-network-that-loses-packets) says so. We removed it.

**Linear timeouts for thin streams** did nothing: 507/1,292 against 537/1,354, in one run each on crowded cores. They help with a second loss, and our trouble was the first.

**Forgiving lateness on a lossy network** had been [tried before](fencing.md#wrong-guesses). The policy was right: those caches *were* holding up writes.

## The result

Three runs of the four scenarios, with the code of `aed6910`:

| lease | steady | storm | 20,000 revocations | leader killed | refused, in the 12 |
| --- | --- | --- | --- | --- | --- |
| 500 ms | 66 to 71/109 to 135 | 72 to 81/442 to 524 | 399 to 909 | 65 to 70/184 to 259 | none |
| 250 ms | 69 to 72/149 to 544 | 75 to 77/239 to 250 | 356 to 558 | 68 to 71/184 to 246 | 0 in five, 7 to 73 in seven |
| 250 ms, `net.ipv4.tcp_rto_min_us=20000` | 61 to 71/92 to 140 | 64 to 74/224 to 228 | 300 to 389 | 63 to 70/163 to 172 | none |

In the second row the same few servers refused again and again. The benchmark reaches those that a storm will cut off through proxies, whose sockets
still waited 200 ms; the sysctl covers them too. So **250 ms holds at 1% loss, and halves the storm's wait, if every hop resends early**. One ordinary proxy on the
path, or an old kernel, is enough to spoil it.

All this needs processor time. One run on twelve cores with a load of 250 to 490 refused 328 to 13,730 with 500 ms leases; on such cores even a run without loss refused over 700.

## The price

None that we could measure on a clean network: [fencing.md](fencing.md#what-it-all-costs) has the runs. When the forwarder itself was starved of processor time, 3% of
segments were resent needlessly, against 0.1% before.

## Not tried

Any least timeout but 20 ms. Loss in bursts. An old kernel at one end only, whose slower acknowledgements should cause some needless resending. The
administrator's own connection is left as it was, since it may cross any network.
