# A first user of the feed and the guard

A language model that wrote neither did this testing, in about 25 minutes. It set both up from the manual, but had read the feed's source, and the guard's for paths and headers, before it chose its cases. It ran a debug build on 3 nodes and 2 servers with leases of 500 ms, PostgreSQL 15, nginx 1.22 and JupyterLab from PyPI. The machine was crowded, so nothing was timed. Most cases ran once, and each check asked one server.

## `inforce sync`

Each case ran SQL, waited for its LSN, and then checked `reader: nurse but not blocked`.

### What broke

| case | what happened | now |
| --- | --- | --- |
| A standby whose file lacks the table of blocks takes over | A block was committed, the wait succeeded, and the check allowed. Nothing was logged. Likewise a deleted shift stayed in force once its table had left the file. | A feed refuses a file that gives up a relation. |
| `ALTER TYPE … RENAME VALUE` of an enum under a domain | The old name stayed in force after the wait. | The fingerprint follows domains. |
| A block until `9999-12-31 23:59:59-08` | That is the year 10000 in UTC, so it was a bad row. It was counted, and blocked nobody. | It means never. |
| A `remote_apply` deletion just after a table is replaced or unpublished | The commit returned, and the check allowed. | [It is not confirmed](../bugs/standby_confirms_past_a_replaced_table.md). |

Each fix was run against the real database and cluster, through the crate's `follow`.
The first fix compared only relations, and [a digest of the file](../bugs/older_file_takes_a_source_over.md) came later.

### Where the manual misled, or said nothing

- `revoke-all` advises a suspension, but `suspend` then refuses the name as unknown, since its tuples are gone. The next start of the feed let her in again. Suspending first held.
- After a failover, the LSN of a lost commit got a 409, but succeeded once the new log had passed it. The store agreed with the surviving rows throughout.
- A detached partition still gives its tuples.
- Under a model that did not admit a tuple, its row's expiry was moved into the past. After a rollback of the model, the tuple allowed until the next retry. The wait counted a bad row.
- In a `SQL_ASCII` database, one mapped value that is not UTF-8 stops the feed, and revocations with it. Waits do not succeed meanwhile.
- It did not say that the store must exist, or how to change the file.

The page now says each of these, but for [the partition](../bugs/detached_partition_keeps_its_tuples.md) and [the expiry](../bugs/refused_tuple_keeps_its_expiry.md), which are mended. One message is still poor: an id that is too long or has a space is told how a user "must be spelled".

### What held

- Two rows for one tuple, changed keys, NULLs, savepoints, `TRUNCATE`, prepared transactions, `VACUUM FULL` and `session_replication_role`.
- Large keys and values, and twin rows under `REPLICA IDENTITY FULL`. Rows that move between partitions, and `TRUNCATE` of their parent.
- Expiries in the past, at the epoch, in the year 1, at both infinities, and a block that runs out.
- Quotes, backslashes, braces, emoji and a `LATIN1` database. `*`, a colon, a tab and 2,000 letters were bad rows.
- Columns converted, swapped, dropped and added again. A table replaced. A publication altered and put back in one transaction, or dropped. A dropped slot.
- A frozen feed that woke after a takeover. `source drop` and writes by hand were refused while a feed ran.
- An LSN beyond the log's end got a 409. A failover to an older base backup was followed.
- 20 of 20 `remote_apply` commits were in force when they returned.

Not tried: a restore of the cluster, TLS, SCIM's renames, huge transactions, and load.

## `inforce guard`

No case let anything through that should not pass.

**JupyterLab** ran behind the manual's nginx block, with other ports, and one route for `/{*rest}`. A script drove it, with no browser. A cell printed the time every 5 ms over the kernel's WebSocket. After each of `revoke`, `suspend` and `revoke-all`, the receipt counted 1 closed session, the socket was dead, no stamp was later than the command's return, and the next request got a 403.

The manual failed in four places, and is mended:

- Saving a file of 2 MB got nginx's 413. The guard's own test sets `client_max_body_size` outside the manual's block, and so had hidden that.
- Under a public host name, JupyterLab answered 403 itself, which looks like a denial. It needs `ServerApp.allow_remote_access`.
- The revoked user's cell ran on to its end, and wrote its file.
- Files named `a;b.txt`, `a%20b.txt` or `100%ab.txt` cannot be saved. That is by design, but the page did not draw the conclusion.

**Against a small upstream that recorded what it got:**

- 24 paths, with dot segments, encoded slashes, double encodings, fragments and other capitals. None reached a route that its user lacked.
- A missing, empty, doubled or folded subject, `X_User`, `Connection: X-User`, overrides of the method and the path, `h2c`, two lengths, and too many headers. Each was refused or removed.
- A missing, short or empty secret got a 403, also on a connection that had shown the right one. The application never saw it. `--shadow` still demanded it, and logged what it would have denied.
- An event stream and a download had no late byte after a revocation. With the guard frozen for 3 s, the receipt said that 2 sessions might be open, and still no late byte came.
- At SIGTERM the event stream was cut at once, a short download finished, and a long one was reset at 5.0 s. A revocation during the drain cut its connection.

Not tried: TLS and client certificates, Unix sockets, systemd, and routes under a store.
