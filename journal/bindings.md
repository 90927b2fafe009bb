# Five languages over one reader

**Decision.** The SDKs for C, Go, Java, Node and Python are thin bindings over one Rust reader, so the lease is checked in one place. All but C write
with their own language's HTTP client, and one suite of tests holds them to the same behaviour.

**Status: stands.** A frozen node no longer costs those clients 3 s, since they [probe it](slow-writes.md#leaving-a-frozen-node).

## The problem

Workers are written in whatever their teams chose, and the lease check must be written once. A binding should
add under 1 µs. It must also never turn one name into another, which each host offers to do unasked.

## What a binding costs

`cargo xtask overhead` has each language make the same 20,000 checks as a Rust program, in turns, 41 times. The
table has the median of the nanoseconds added, loop included, as the range of three such runs. The machine was
oversubscribed two to three times. The state is small, so the Rust check is at its quickest: 220 to 380 ns, and
650 to 750 for the long names.

| | how | 12 to 20 bytes | mail addresses, UUIDs | not ASCII | 3 × 256 bytes |
| --- | --- | --- | --- | --- | --- |
| C | pointers and lengths | 54 to 73 | 60 to 118 | 73 to 92 | 65 to 149 |
| Go | cgo, over the C library | 161 to 224 | 130 to 193 | 162 to 178 | 154 to 258 |
| Java | raw JNI, UTF-16 on the stack | 148 to 272 | 146 to 252 | 202 to 216 | 257 to 332 |
| Python | PyO3 and a Python method | 347 to 461 | 272 to 444 | 292 to 401 | 315 to 373 |
| Node | napi-rs, UTF-16 on the stack | 383 to 581 | 448 to 595 | 379 to 505 | 418 to 545 |

In its worst tenth of turns Node added up to 1,340 ns, and the others up to 860.

[The design study](design-study.md#bindings-and-identity-providers) had ruled out ctypes (770 to 840 ns for the bare call) and the `jni`
crate's strings (870 to 1,450). These we tried ourselves, one run each, and did not keep:

| tried | added | why not |
| --- | --- | --- |
| Node, with napi-rs's own `String` | 680 to 1,020 | slower, and wrong: see below |
| Go, without `#cgo noescape` and `nocallback` | 610 to 830 | slower, most likely because the room for an error moves to the heap. Hence Go 1.24 |
| UTF-16 decoded one character at a time | Node 1,580, Java 1,240, for 3 × 256 bytes | we had measured only short names at first |

ASCII is now copied in bulk. Other text still takes that last path, at 1 to 2 ns a character, so several hundred
characters of it will take Node and Java past the microsecond.

## Every host wants to mend a name

Node gives a lone surrogate to native code as U+FFFD, Java encodes it as `?`, and Go's JSON turns bad UTF-8 into
U+FFFD. Each of those may be somebody else's name. [The design study](design-study.md#bindings-and-identity-providers) suggested `GetStringUTFRegion`, which spells
😀 in six bytes, and so would deny its owner for ever. So Node and Java hand over UTF-16 for one strict decoder, and
every client encodes strictly. The suite grants the mended names first, and then asks with the broken ones.

## The administrator's client is written four times

Binding the Rust client would have kept one copy of the retry rule, and its HTTP/2 pings leave a frozen node within a
second. But every worker would then carry an async runtime and TLS, where the library is now 0.5 to 0.9 MB; its
threads would not survive gunicorn's fork; and a blocking native call heeds no context, signal or interrupt. So each
language uses its own HTTP client, and the suite holds the four copies to one behaviour. The price is 3 s, once, for
a frozen node. C has no such client, and borrows the Rust one behind a feature. We did not build the other way.

For the same reason a waiting check sleeps in its own language, and asks again every 2 ms.

Our first clients cut the last attempt short to fit their patience. That turns "no node could be reached" into
"unknown" for no reason but the clock, so for a while every attempt got its 3 s. But then a caller could not bound the call.
Now the timeout ends an attempt again, and a client backs off only if 250 ms then remain for the next.

## Smaller choices

- **Node's `check` returns a boolean.** `if (cache.check(…))` on an object would let everybody in.
- **Go and Java have no `close`.** It could race with a check, and the collector cannot.
- **Go links a `.syso` file**, which the build cache tracks. It does not notice a library named in `LDFLAGS` changing.

## Can the suite fail?

We broke six things by hand, and a test failed for each: Node's own strings, lax encoding in Go and in Java, a new id
for each node, forgetting an earlier attempt's doubt, and an application that remembers its decisions. A panic planted
in the check reached Python, Node, Go and Java as an error, and the next check worked. Only C's panic has a standing
test, beside that of the shared `shield`, since we would not ship a way to make the others panic.

## Stores

A check under a model also needs a store, and perhaps a model's id, a context and contextual tuples. Neither of the first 2 options was built.

| option | why not |
| --- | --- |
| more arguments on every check | each language has up to 6 ways to check, and Node and Java would convert 2 more strings each time |
| more fields in each question | the same, and it changes the size of C's `inforce_question` under programs that are already built |
| **another handle on the same cache, which holds them in native memory** | chosen: 1 new function in each binding, and no check changed its signature |

The price is that a batch cannot mix stores, and that a request with a context makes a handle of its own.

The fake's ledger checks the types of conditions, so every SDK carries CEL whether or not it is used. Each native library now takes 8.8 to 9.1 MB,
against 4.4 to 4.8 MB when [the fake](the-fake.md) was first built, before conditions.

## Fine points of release 0.4

- **What the SDKs lack.** Use Rust or the HTTP API to mix stores and grants in one call, for `strict` writes, or for `bind_groups`. C takes each request as JSON, with an `id` of your own. In Node, an option that a call does not have is an error.
