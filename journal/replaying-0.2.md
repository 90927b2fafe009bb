# Replaying release 0.2 exactly

**Decision.** Entries of the second edition keep their replies, their fuel and their ids. A recording that 0.2's own code made holds every build to that.

**Status: stands.**

## The problem

Nodes take snapshots at different positions. After an upgrade, one has a state that the old code worked out, and another replays the same entries with the new code. If they differ in one id, the next staged request applies to other people on one of them.
Whether a fueled entry applied depends on the exact count of its reads, so even a harmless new read can undo an acknowledged write.

## Options

| option | verdict |
| --- | --- |
| Replay old entries with unlimited fuel, and old stages whole | A request that had run out would apply at another position, so trails and ids would differ between nodes. |
| Have the old release take a snapshot as it stops | It is released, and it may be killed. Archives have entries anyway. |
| Keep the old crates beside the new | Exact, but 40,000 lines twice. |
| **Branch on the entry's edition** | Chosen. `Ledger::edition` tells it to the ledger, the directory and the rights. The old shapes are in `second_edition.rs`. |

## The recording

[This patch](runs/recording-0.2.patch) to `a1a4c50e` copies each entry that a state applies, and replays the copies to note each reply, its fuel, and some snapshots. We ran it under that commit's tests of the state, and 700 histories of the oracle.
All 200,640 entries replayed exactly. `recorded/0.2.zst` keeps the small histories of the tests, 160 of the oracle's, and one with an overtaken search and a directory that is behind, which the others lacked.

Our first comparison, of snapshots' bytes, failed in 1,468 of 7,296 histories. The index now packs a leaf's columns in other widths, which means nothing. The test compares names by id, edges, and all other bytes.

## Release 0.3

[The same patch](runs/recording-0.3.patch), fitted to `b8d87f4a`, ran under that commit's tests of the state and 300 seeds of each of the oracle's tests, which left 23,790 histories. `recorded/0.3.zst` is a random sample of 734:
450 small and 25 larger ones of the tests, and the rest of the oracle's. None had an overtaken search, so one that has was added. The patch now stores snapshots uncompressed, so that one pass of `zstd -19 --long` over all of them finds what they share: 40.6 MiB became 2.3 MiB.
