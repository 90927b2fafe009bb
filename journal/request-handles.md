# One proof for a request, in the SDKs

**Decision.** `for_request` gives another handle on the same cache, which carries a proof that has begun. All the calls of a handle then work unchanged, and the handles made from it inherit the proof. The proof ages by itself, so nothing has to be closed in time.

**Status: stands.** Rule Q7 of [the rules](../docs/rules-servers.md#a-proof) states the promise.

## The problem

Where no clock is trusted, each check makes a round trip. A page that checks 10 things in turn makes 10, and waits for each, although the first could have travelled while the request was parsed.

## Options

| option | verdict |
| --- | --- |
| An argument `proof` on each call. | About 12 signatures in each of 5 languages, and each layer of an application must pass it on. |
| A block, with the proof in a thread's or a task's own variable. | Go and C have no such variable, and a pool's thread would lend one request's proof to the next. |
| **A handle for the request.** | Chosen. Stores and links are handles already, so the rule is 10 lines in `sdks/edge`, and each language has one new method. Go can also carry it in a context. |

## Misuse

A request's handle will be kept in a global, shared and forked. A check takes from it only the moment before which a proof is too old. It still reads the clock and obeys the lease, and still reads the newest state. After 1 s it ignores the proof, so a kept handle is a plain one. A forked child asks for itself.
`sdks/conformance/test_requests.py` tries each of these in each language. It shows that a request is local by freezing every node.

## What it gains

These are medians on loopback with `--clock none`, with 3 nodes, the agent and the driver on 2 cores. The machine's load was about 100 on 32 cores, so they give only the order. `cargo xtask overhead` prints the first table, as medians of runs' means.

| µs a check | C | Python | Node | Go | Java |
| --- | --- | --- | --- | --- | --- |
| a proof for each | 37 | 37 | 39 | 57 | 48 |
| 10 checks to a request, with no other work | 5.9 | 7.5 | 8.5 | 7.5 | 8.8 |

A loop in Python made 2,000 calls of each kind below, in turn. It ran once before asyncio watched the proof's socket, and once after.

| µs, median and p99 | a thread waits | the loop watches |
| --- | --- | --- |
| `check`, which did not change | 112, 906 | 84, 903 |
| `check_async` | 495, 1,627 | 205, 1,127 |
| `for_request` itself | 66, 480 | 39, 534 |
| `check_async` on that handle, 1 ms later | 51, 168 | 34, 141 |
| `POST /v1/check` by `http.client` | 924, 2,092 | 719, 2,119 |

Node's promises still wait on one thread of its pool, since JavaScript cannot watch a socket without reading it. We did not time them.

## Where a proof is not shared

- **The guard** begins a proof when it has read a request's head, and uses that for the first check only, which gains next to nothing. Each later check asks whether what has been read so far may be passed on. With the request's proof, a guard that was paused would pass on what the application sent after a revocation had returned. An application may accept that, but a default may not.
- **A hold** from an SDK makes a local check, which shares the request's proof, and then its agent makes one more. The agent cannot know that another process has a proof.
- **The agent's port** begins a call's proof before it reads the body. All checks of that call share it.

## Fine points of release 0.4

- **The handle's 1 s** does not count a long wait for the cache. The agent makes one more proof for a hold.
