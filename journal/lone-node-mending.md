# A lone node mends its files

## The problem

A node with no peer checked only its snapshot, and could write anew only the layers. A bad bit in the log or in a file of idempotency keys left it acknowledging writes that its next start set aside, with all the rest.

## The keys

They are the one part of the state that is not in memory. We built only the last option.

| option | verdict |
| --- | --- |
| Drop the bad blocks, and refuse the retries that they may cover. | This was the first plan. But 1 new key in 4,000 passes a file's filter, and would be refused here and applied by a replay of the archive or by a node that joins. The states would part. It also needs a new format. |
| Forget those keys. | A late retry of a grant would apply again, after its revocation. |
| Parity in memory. | It mends a block, and not a file that is cut short. |
| Keep all keys in a lone node's memory. | Exact, but 1 GB at 5,000 requests a second, which is what the files were made to save. |
| Stop at once. | Nothing more is lost, but the next start still sets all aside. |
| **A spare on disk, with no name.** | Chosen. |

The node reads only the spare, and its next start reads only the named file. If the named file goes bad, the cure that backups already use copies the spare over it. If the spare goes bad, the node stops at the read that finds it, and starts from the named file. So the ledger needs no change, and no outcome depends on the damage. Damage to both at once still needs a restore.

The spare is made before its snapshot is published, and at each start. Making it at the next check would have left each new file without one for 10 s.

## The log

The entries are in memory. The check decodes every record off the device, on another thread than the writer's, up to the length that the writer had synced. After damage the writer makes a new directory from memory, reads it back, and moves it into place. Writes wait for that, so none is acknowledged on top of known damage.

Patching only the bad file would need each old record's exact bytes, and memory has neither the truncated entries nor the old votes. Swapping the two directories in one step needs `RENAME_EXCHANGE`, which not every file system has. So a rename to `wal.next` decides, and a start finishes the move.

## What it costs

On a lone node only: the keys' disk space twice, a copy of them at each start, and a read of the log at each check, which still takes 1% of the time at most. None of this was timed at full size.

A node with peers is as it was. It runs on beside a bad file of keys, which is dropped within 76 minutes, and a start before then copies from a peer.
