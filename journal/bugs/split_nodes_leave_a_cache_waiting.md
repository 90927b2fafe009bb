# While 5 nodes were cut off from each other, a healthy cache refused a check

**State: open.** It has no test, and we do not know its cause. No answer was stale.

**How it shows.** At `1598ff51`, in the release build on 3 cores of a crowded machine:

```sh
inforce-lab verify --servers 4 --checks 2000 --writes 100 --seed 786279583 --duration 160s --nodes 5 --layout private
```

The nodes were split from 23.5 to 26.2 s, and the caches lived on partial leases (T12). At 25.4 s one private cache of the spared server lost its lease, and had none until after the split. A check waited 1 s and was refused. The other cache of that server went on, and no core had stalled for 20 ms since 23.4 s.
When the split ended, the 5 other caches that we looked at each kept a check waiting for 240 to 280 ms, of the 300 that are allowed.

We then ran 70 s of only that fault, with `--only 'from each other'`. Each row is one run.

| build | fleet | seed | load | result |
| --- | --- | --- | --- | --- |
| `1598ff51` | 5 nodes, private caches | 358573602 | 173 | 11 checks waited too long. Those that it printed took 304 to 470 ms |
| 0.3 | the same | 633938480 | 607 | passed |
| `1598ff51` | 3 nodes, agents | 753586289 | 479 | passed |
| 0.3 | the same | 977547139 | 388 | passed |

The checker excuses more at a higher load, so this does not show that 0.3 was better.
