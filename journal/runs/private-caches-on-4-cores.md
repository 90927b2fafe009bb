# Private caches on 4 cores, which are taken away for 5 s

    inforce-lab bench steady --shape private --servers N --checks $((N*1667)) --grants 20000 --seconds 18 --seed 5

The nodes' priority was raised by 9 steps, as it is among 9,600 caches. From 4 s into the run, busy loops of the highest priority ran for 5 s. **The machine's other cores were full**, at a load of 130 to 600, so these cores' speed varied and no time here is a figure. [The bug's page](../bugs/private_caches_collapse.md) has the conclusions.

The nodes were always those of `1598ff51`, so **no run has the relay's fix for hellos**. The workers were those of `1598ff51`, or else a build without LTO that had switches for the fixes.

| caches; loops | workers | healthy checks refused, % | handshakes after the loops, s |
| --- | --- | --- | --- |
| 640; 12 | all fixes off | 31, 31, 32 | 4, 8, 8 |
| | **all on**, in turn with those | 17, 27, 18 | 0, 0, 1 |
| 832; 4 | `1598ff51` | 57 | to the end |
| | the old link and the cheap refusal, and no wake-ups for H7 | 60 | 11 |
| | **all on** | 42, and one that **had not ended** after 70 s | 3, and to the end |
| 960; 3 | `1598ff51`, for 24 s | 61 | to the end |
| | the old link and the cheap refusal | **had not ended** after 80 s | to the end |

From 832 caches on, the cores were full before the loops began, and the fleet took 17 to 44 s to start. With 1,216 caches of `1598ff51` and nodes of the usual priority, it had not started after 200 s.

## A run of `verify` that failed before and after

    inforce-lab verify --servers 4 --checks 2000 --writes 100 --duration 40s --holds --sites 1 --separate-hosts --clock none --seed 3803685943

Debug builds ran it once each, on the same 4 crowded cores. Both **broke `Available`**, and no other rule: 36 times with the fixes, and 24 times at `1598ff51`. The breaches that were printed were waits of 300 to 410 ms, several at the same moments in both runs. We did not trace them.
