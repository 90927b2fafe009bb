# The fake

**Decision.** Each SDK has a fake for applications' unit tests. It is the real ledger, feeding a real region in ordinary memory, which the ordinary
handle reads. It needs no cluster, and does not need Linux.

**Status: stands.**

## The problem

Tried as a new user would, inforce offered no way to unit-test an application: every check needed an agent, a cluster and Linux.
A team would write a mock, and a mock knows nothing of nested groups, suspensions or refusals. Checks over HTTP needed no agent, but
the library did not compile on other systems, since the index called Linux from 6 files.

## Options

The first 3 were judged on paper, and not built.

| option | why not |
| --- | --- |
| a small evaluator in each language | 6 more copies of the rules, each free to drift |
| start `inforce up` from the test | processes and ports for each test, and Linux only |
| give a handle a neighbour that asks a ledger | no change to the handle, but the ledger needs regions all the same, and a refusal would be `no_neighbour`, after a backoff |
| **the real ledger, feeding a real region, read by the ordinary handle** | chosen |

A region may now have no file. It is then 64 MiB of anonymous memory, whose deadline the fake sets to for ever or to zero. So a refusal
takes the same path through the handle as in production. The size is fixed because readers hold slices, so the memory cannot move. It is
small because Windows sets aside swap for all of it.

Each SDK's administrator builds the request that it would send to a node, and the fake takes those bytes. So a new kind of change needs
no work in the fake or its 5 bindings. The steps of a write (object, take the receipt, apply) are about 20 lines that mirror the node's,
and a test holds them to it: 150 random writes in each language, with the same outcome and the same 216 answers after each.

## What it costs

All measured, on a machine with a load of 60 to 80 on 32 cores.

| | before | after |
| --- | --- | --- |
| instructions in a production check, by callgrind, over 1 million checks of 1 grant | 2,946 | 2,953 |
| the same check's time, 3 alternating runs of 10 million | 246, 263, 254 ns | 343, 250, 255 ns |
| each SDK's native library | 3.3 to 3.7 MB | 4.4 to 4.8 MB |
| make a fake, grant, check and drop it, from Python | | 103 µs (median of 2,000) |
| resident memory of each of 5,000 live fakes | | 67 KB |
| grants until it is full, 20 to a subject, nearly each on a resource of its own | | 800,000 |

The check's source gained no step: one inlined function grew by 13 instructions and another shrank by 6. A Rust worker links the fake only if
it depends on `inforce-fake`. The other SDKs carry it always, since a second package for each language would cost more than 1.1 MB does.

## Other systems

Debian 12 ships a Windows standard library only for Rust 1.63, but it ships the source for 1.96. `-Zbuild-std` builds that, MinGW links it,
and Wine runs the result: [elsewhere.sh](../sdks/conformance/elsewhere.sh). [docs/sdks.md](../docs/sdks.md#other-systems) says what has
and has not run. The script is not part of `cargo xtask test`, since it needs one release of Debian and builds everything twice more. There,
both paths run with an empty `/proc` and `/dev/shm` instead, in which a real cache is shown to refuse. That would not catch a new call to Linux that needs neither.

## Traps

- A region closes when its writer is dropped. In a language with a garbage collector, `Fake().cache` would have begun to refuse at some
  later collection. A region with no file stays open.
- The ledger may leave a thread running after a write, and a forked child would wait for it. The fake joins it before returning.
- A ledger that has run out of room has already remembered the request's id, so a retry would have been told that it had applied. A full fake fails for good.
- With no local cache, a call of over 1,000 questions was refused with "is the agent running?". It now has a reason of its own.
- Go's library was `inforce_linux.syso`, which claimed every processor, and with cgo off the build failed with undefined names.
- A test that fills a fake took 104 s under Wine, nearly all in one loop of Wine's `ntdll`. Built with fewer small allocations, it takes 1 s.

## Fine points of release 0.4

- **A fake** refuses without waiting, holds 64 MiB, and its `admin` has every right. A forked child gets a copy.
