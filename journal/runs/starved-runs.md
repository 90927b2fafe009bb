# Starved runs of `verify`, on 1ba67a3f

Three runs at a time shared 2 cores, in a release build, on a machine whose load was mostly over 200. Each had `--checks 8000 --writes 100` and a new seed. None had a stale or wrong answer, or lost a change.

## Restores

35 runs had `--servers 4 --restores --duration 190s --nodes 5 --clock none`, with seeds from 51001 and from 52001. They answered 288483 checks. 6 passed. The others **failed** only `Evidence`, since the cores were too starved for the run to prove availability.

## The other scenes of the soak

Most **failed** rules about time, which were not traced one by one.

- Each breach of `Trail` was a node that did not answer. The hashes that came agreed.
- In 53004, two sessions ended 2.5 and 2.6 s after a receipt that had promised 2 s. Their application read the agent's last word 1.9 s after that receipt, and ended them 1 s later. Whether the agent or the application had been held up was not traced.
- In 53007, the replacement of a dead node timed out.

| seed | flags | checks of grants answered | rules broken |
| --- | --- | --- | --- |
| 53001 | `--servers 4 --duration 390s` | 1951909 | Wait, Evidence |
| 53002 | `--servers 4 --duration 65s --large 50000 --only server` | 492211 | Wait, Progress, Evidence |
| 53003 | `--duration 40s --scopes --sites 1 --servers 6` | 653714 | Wait, Trail, Progress, Evidence |
| 53004 | `--servers 4 --holds --duration 40s --sites 1 --only freeze` | 435406 | Wait, Holds, Evidence |
| 53005 | `--servers 4 --duration 35s --absences --nodes 5` | 226562 | Wait, Progress, Evidence |
| 53006 | `--servers 4 --restores --duration 190s` | 265803 | none |
| 53007 | `--servers 4 --clock none --duration 220s` | 40978 | Wait, Available, Trail, Progress, Evidence |
| 53008 | `--servers 4 --clock none --duration 45s --sites 1 --distances 85ms --only all relays` | 11970 | Wait, Evidence |
| 53009 | `--servers 4 --duration 160s --nodes 5 --layout private` | 251714 | Wait, Progress, Evidence |
| 53010 | `--duration 220s --sites 2 --distances 20ms,85ms --servers 6` | 616364 | Wait, Progress, Evidence |
| 53011 | `--servers 4 --lease 500ms --duration 160s --sites 1 --nodes 5 --layout private` | 234358 | Wait, Progress, Evidence |
| 53012 | `--servers 4 --lease 500ms --duration 390s` | 817893 | Wait, Trail, Progress, Evidence |
| 53013 | `--servers 4 --lease 500ms --duration 160s --nodes 5 --layout private` | 217166 | Wait, Progress, Evidence |
| 53014 | `--servers 4 --duration 220s` | 1022419 | Wait, Evidence |
| 53015 | `--servers 4 --duration 390s` | 1295396 | Wait, Evidence |
| 53016 | `--servers 4 --duration 65s --large 50000 --only server` | 895158 | Wait, Progress, Evidence |
| 53017 | `--duration 40s --scopes --sites 1 --servers 6` | 852886 | Wait, Trail, Progress, Evidence |
| 53018 | `--servers 4 --holds --duration 40s --sites 1 --only freeze` | 769786 | Wait, Evidence |
| 53019 | `--servers 4 --duration 35s --absences --nodes 5` | 374742 | Wait, Progress, Evidence |
| 53020 | `--servers 4 --restores --duration 190s` | 236000 | none |
| 53021 | `--servers 4 --clock none --duration 220s` | 57816 | Wait, Available, Evidence |
| 53022 | `--servers 4 --clock none --duration 45s --sites 1 --distances 85ms --only all relays` | 9252 | Wait, Evidence |
