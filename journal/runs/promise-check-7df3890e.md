# Check of the promises, at commit 7df3890e

An independent tester judged 7,154,290 decisions and 187,453 writes under 759 faults, mostly 2 runs at a time on 6 cores. No change was lost, and no check was stale or wrong. The checker also judged held sessions. Later fixes are not covered by this table.

| scenario | nodes | seed | clock | options | decisions | writes | staged | holds | faults | s | result |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| brief | 3 | 1 | mixed |  | 64,378 | 2,031 | 0 | 0 | 3 | 13 | pass |
| mixed | 3 | 11 | mixed |  | 302,063 | 8,422 | 0 | 0 | 48 | 79 | pass |
| staged-faults | 3 | 12 | steady |  | 155,738 | 4,272 | 0 | 0 | 23 | 64 | pass |
| no-leader | 3 | 13 | auto |  | 72,736 | 2,416 | 0 | 0 | 2 | 23 | pass |
| overdue | 3 | 14 | steady |  | 48,584 | 1,697 | 0 | 0 | 1 | 17 | pass |
| power-cut | 5 | 15 | steady |  | 140,019 | 8,205 | 0 | 0 | 6 | 46 | pass |
| amnesia | 3 | 16 | steady |  | 143,809 | 5,710 | 0 | 0 | 11 | 54 | pass |
| staged | 3 | 21 | steady | --holds 0.01 | 117,075 | 3,541 | 414 | 2,492 | 0 | 30 | pass |
| mesh | 3 | 22 | steady | --holds 0.01 | 226,272 | 5,209 | 0 | 4,770 | 46 | 58 | pass |
| roster-storm | 5 | 23 | steady | --holds 0.01 | 206,398 | 5,054 | 0 | 4,251 | 27 | 53 | pass |
| relays | 3 | 24 | mixed | --holds 0.01 | 287,637 | 7,074 | 0 | 7,295 | 12 | 63 | pass |
| site-nodes | 3 | 25 | steady | --holds 0.01 | 255,878 | 5,015 | 0 | 5,322 | 10 | 52 | pass |
| sites | 3 | 26 | steady | --holds 0.01 | 314,026 | 8,341 | 0 | 7,326 | 6 | 69 | pass |
| site-split | 3 | 27 | mixed | --holds 0.01 | 91,777 | 2,077 | 0 | 2,086 | 3 | 32 | pass |
| snapshots | 3 | 28 | steady | --holds 0 --padded 1 | 168,898 | 4,844 | 303 | 4,041 | 26 | 46 | **Expiry** (note 1) |
| chaos | 3 | 17 | steady |  | 142,888 | 4,656 | 30 | 0 | 76 | 48 | pass |
| staged-faults | 3 | 31 | steady | --holds 0.01 --snapshot-every 100 | 146,589 | 3,952 | 522 | 3,193 | 27 | 55 | pass |
| mesh | 5 | 32 | mixed | --holds 0 --padded 1 --snapshot-every 200 | 137,020 | 4,903 | 236 | 3,588 | 49 | 59 | pass |
| fleet | 3 | 33 | steady | --holds 0.01 | 282,789 | 3,058 | 0 | 7,083 | 23 | 33 | pass |
| flapping | 3 | 34 | steady | --holds 0.01 | 297,212 | 2,986 | 0 | 6,989 | 40 | 39 | pass |
| site-nodes | 5 | 72 | auto |  | 171,062 | 9,167 | 0 | 0 | 10 | 63 | pass |
| limping | 5 | 35 | steady |  | 378,926 | 10,173 | 0 | 0 | 6 | 66 | pass |
| staged-faults | 3 | 44 | steady | --holds 0.01 --scopes --snapshot-every 300 | 173,693 | 4,181 | 479 | 3,789 | 32 | 51 | pass |
| no-leader | 3 | 45 | mixed | --holds 0.01 | 65,703 | 1,619 | 0 | 1,775 | 2 | 23 | pass |
| site-returns | 3 | 36 | steady | --holds 0 | 130,613 | 5,262 | 41 | 4,264 | 1 | 41 | pass |
| site-chaos | 3 | 37 | mixed | --holds 0 --snapshot-every 150 | 204,796 | 2,589 | 20 | 4,910 | 144 | 51 | pass |
| roster | 5 | 38 | steady | --holds 0.01 | 64,227 | 2,559 | 0 | 1,731 | 7 | 19 | pass |
| frozen | 5 | 39 | steady | --holds 0 | 300,536 | 6,065 | 0 | 7,162 | 8 | 50 | pass |
| waves | 3 | 40 | steady | --share | 211,806 | 3,198 | 28 | 0 | 5 | 31 | pass |
| mixed | 3 | 41 | steady | --holds 0.01 --pause 2 | 527,500 | 200 | 0 | 5,950 | 45 | 87 | pass |
| large | 3 | 50 | steady |  | 196,840 | 5,921 | 20 | 0 | 0 | 52 | pass |
| burst | 3 | 50 | steady |  | 59,750 | 22,510 | 9 | 0 | 0 | 15 | pass |
| offboard | 3 | 50 | steady |  | 201,103 | 7,549 | 13 | 0 | 0 | 53 | pass |
| mass-expiry | 3 | 50 | steady |  | 71,941 | 2,590 | 17 | 0 | 0 | 19 | pass |
| replay | 3 | 50 | steady |  | 165,062 | 4,511 | 13 | 0 | 2 | 48 | pass |
| power-cut | 3 | 43 | steady | --holds 0.01 --pause 2 | 163,343 | 92 | 0 | 1,138 | 6 | 44 | pass |
| sites | 3 | 42 | mixed | --holds 0.01 --pause 2 | 290,476 | 174 | 0 | 3,631 | 6 | 69 | pass |
| mesh | 5 | 61 | auto | --holds 0.01 --lease 500ms | 175,127 | 5,630 | 0 | 4,448 | 46 | 59 | pass |

Note 1: the checker's error. It dropped a tuple that was written in the millisecond of its expiry. With that mended, the same record passes.

## Scripts of known bugs

All 260 ran once, on a busy machine, and 255 passed.

| script | result |
| --- | --- |
| `large_requests_starve_servers` | **Failed**: healthy servers refused 1,018 of 17,850 checks. It needs idle cores, and had none. |
| `rehearsal_overrules_the_cluster` | **Failed**, since [it makes a real restore](../bugs/spare_with_a_rehearsal_stops_the_servers.md). |
| `torn_append_discards_the_log`, `late_resume_grants_again`, `verify_misses_removed_segment` | No scene. Each passes once its scene allows for staging and compression. |

## The tests

At `a3f47607`, on a busy machine, 49 of 52 stages passed. `tidy` and `clippy` failed on a new test file. `verify-absences` failed because no check was owed an answer.
