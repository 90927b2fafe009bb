# A first reading

Can a newcomer install and run inforce from the manual? A model that had seen neither the code nor the manual tried it at `c9bcaf96`.
It used the README, `docs/`, `deploy/` and `--help`. It read the example's source to find one route, and the product's only after the trial.

## What was not real

- There was one machine, a KVM guest with 32 cores, shared with other builds at a load average of 100 to 3,000. The times below are no benchmark.
- Loopback addresses stood in for machines, so no site was distant, and none was cut off.
- There was no systemd or ssh, and no service user. The units' commands ran from a shell. The paths and `0.0.0.0` in the settings were rewritten for each member.
- The tarball and the Debian package were unpacked, and not installed. The build was stopped after them, so `SHA256SUMS` and the wheel were not tried. Python's SDK came from `pip install ./sdks/python`.
- While the package built, a release build of `c0c1958b` ran the tour and the cluster. The package then ran the example, resumed that cluster, and repeated one kill, one freeze, the hold and the archive.

## The bug: an idle archive reports false gaps

With no writes, `inforce archive` logged `THE ARCHIVE HAS A GAP` and took a whole backup every 10.3 s with 5 nodes, and every 6.4 s with 3.
A replay from an earlier backup stopped at the first such gap, and said so. `inforce up` and an archiver are enough to show it.

The trial noticed only because the newest backup had a name that nobody had given it. Its first guess was the sites or the clock, and both were wrong.
By the source, `GET /v1/log` relied on `refresh_rights` to append a barrier to an idle log. Since `5b63cf29` that call is a read index, so the batch was empty, and each node answered `gone`.
The tests' `wait_for_archive` writes while it waits, which hides this.

## What did as the manual said

The README's tour and every command of the application's page printed what those pages show. A revocation returned after the example's stream had ended, and counted 1 closed session. With its agent frozen, the example answered 503.

The cluster had 5 nodes, 2 sites with 2 relays each, 4 enrolled servers, TLS and default settings. The default clock came out as `none`.
In each run below, a script granted and revoked one permission, with 30 ms between writes. It checked on every server, with 5 ms between checks, and compared each answer with the last acknowledged write. No answer was stale, and no check was refused.

| event | runs | slowest write | slowest check |
| --- | --- | --- | --- |
| none | 1 | 53 ms | 38 ms |
| a relay is stopped cleanly | 1 | 45 ms | 20 ms |
| a relay is killed | 2 | 72 ms | 44 ms |
| both relays of a site are frozen | 5 | 76 ms | 338 ms, and at least 310 ms on that site's servers in every run |
| they are thawed | 4 | 65 ms | 57 ms |

`status` and `doctor` named the lost relays, and the servers returned to them unaided. A rehearsal on one spare node had the right state, and left the real cluster alone.
A real restore held both sites until `release`, and neither relays nor agents needed a restart.

## Where the manual failed

| place | what happened | mended |
| --- | --- | --- |
| Rehearsing | It did not say how a spare node gets a certificate and settings. The obvious `setup cluster spare-1` drops the real nodes from the settings, without a word. | with the steps and a warning |
| Rehearsing | Its example failed with "cannot replay archive", since `monday.backup` has no archive beside it. | yes |
| Deploying, step 4 | Its servers refuse holds, and mending that means enrolling them again. | yes |
| Build an application | It gave no way to see a hold close. `/charts/1/live` is only a page, and the stream is `/charts/1/events`. | yes |
| Holds | Its first example raises `Unanswerable` with the application's store of the same name, for want of `links`. | reported |
| Installing | `cargo xtask dist` cannot build only some packages, so a Python shop needs Node, Go, Java and Maven too. | it now says so, and points to the other way for an SDK |
| Several sites | Its table did not cover a site whose relays all freeze. | yes |

## Messages that misled

This trial changed none of these.

- Before `init`, `status` advises the downtime procedure, and does not mention `init`.
- At a good rehearsal, `status` says `OUTAGE`, exits with 75, and shows the node as `starting`.
- A rehearsal without `--peer` goes to the real nodes. They refuse it, but advise "add a node instead".
- While the cluster is held, a check says "the cache has stopped", and not why.
- `status` shows a node's idle relay as `current` at position 10 while 16 is in force, and a cache with 34 ms left of a 25 ms lease.
- `doctor` warns about the cost of checks on the administrator's machine, which makes none.

A revocation that closed `inforce hold -- sleep 20` took 43 to 80 ms at a load of 120, where grants took 8 to 17 ms. At loads above 500 it took 166 to 257 ms. The cause was not sought.
