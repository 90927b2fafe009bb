# The upgrade from 0.1, with both real binaries

CI opens files that 0.1 wrote, but never runs 0.1. These runs used its binary (`cc27b581`) and that of `c0c1958b`, on a shared machine. Their scripts are not in the repository.

## Method

Each binary went into its own commit's Debian package. `deploy/tests/boot.sh` booted 3 or 5 nodes, 2 servers and `admin` with systemd, and 0.1's deployment page was followed as printed. The clock setting was the default, which is `none` on this virtual machine.

Under 0.1 the cluster got grants, roles, parents, expiries, suspensions, stores with models and conditions, a binding, SCIM users and groups, administrators and tokens, a revoked certificate, idempotency keys, emergency accesses, decision logs, checkpoints, backups and an archive.

A writer granted and revoked throughout, and retried under one key. Three workers and an HTTP client kept checking the last acknowledged grant and revocation. Before and after, we compared 21 views: exports, lists, the audit trail, checks on both servers, and `audit explain` at two past times. The runs with 1 million grants left out `audit explain`.

## Results

| nodes | grants | history under 0.1 | agents restarted | longest time without an answer | longest time without a write |
| --- | --- | --- | --- | --- | --- |
| 3 | 20,000 | restored once | in turn | 1.5, 1.6 s | 2.2, 2.2 s |
| 5 | 20,000 | plain | in turn | 1.5 s | 2.2 s |
| 5 | 1 million | restored once | in turn | 2.2 s | 2.3 s |
| 5 | 1 million | plain | in turn, on 8 cleared cores | 2.3, 2.4 s | 2.3, 2.3 s |
| 5 | 1 million | plain | at once, by the changelog's block, on 8 cleared cores | 1.4, 1.9, 1.8 s | 2.3, 2.3, 2.3 s |

No answer was wrong, and no acknowledged write was lost. The trail verified against an anchor of 0.1, old idempotency keys and version tokens held, and a grant expired across the upgrade. The views differed in one intended way: `dee` was locked out, because the provider had deactivated `Dee`.

The clusters of the first three rows then restored a backup of 0.1, an archive of 0.1, and an archive that spans the upgrade. Each gave the views of the upgraded cluster.

One such restore was rightly refused, in the first run with 3 nodes. The script had started an emptied node before the others had stopped, so it copied the old log. The second run stopped them all first, as the runbook says.

Agents discard 0.1's checkpoints, so a large fleet's outage is that of a cold start. That was not measured here.

## Mistakes

None of these gave a wrong answer or lost a write.

| mistake | what happens |
| --- | --- |
| An old agent with a lease of 2 s runs on beside new nodes, with or without `--trusted-lease 2s`. | It refuses before the first write returns. The nodes log its address. |
| A new agent meets old nodes. | It refuses. Its log and `doctor` say "no wire version in common". |
| A worker opens the other release's cache. | It refuses, and names both formats. |
| The nodes are drained and restarted in turn. | The second `drain` gives up, and the old majority goes on serving. Restarting the rest completes the upgrade. |
| 0.1 starts on an upgraded disk, or is given a backup of 0.2. | It names the format. Every file on the disk keeps its hash, and 0.2 starts there again. |
| 0.1 replays an archive that spans the upgrade. | It fails at an entry that is "perhaps a newer release's". The earlier backup alone then restores, with the original views. |
| `--max-version 8` is left in the settings. | The member does not start, and names the versions that it takes. |
| 0.1's systemd units are kept. | All works, except that an agent without a token answers 401, since it cannot ask the kernel who calls. |
| The command line is of the other release. | `status` works. The old `backup` and the new `export` fail with an error. |

In the mixed cluster, `status` at the new node told the operator to start nodes that were running, or else to excuse them. It now points to `doctor` first. The changelog gained steps for `--max-version`, the units, the discarded checkpoints and the way back.

## Kubernetes

0.1's manifests were applied to a real API server, and their nodes ran as local processes under `deploy/tests/kubelet.py`. Helm refused to install over them. After the changelog's step, the chart's nodes used the same five claims, the trail verified, and a pool agent allowed a grant made under 0.1. The step for an agent on each machine comes from reading the templates, and was not run.

## 0.1's user documents against 0.2

| what | result |
| --- | --- |
| the README's tour, and the pages on deployment, nodes, backups, certificates and the runbook | They pass the tests that replay today's pages. |
| 57 commands, from the other pages' examples and for `--json` | The exit codes are the same, and no JSON field is gone. `watch` shows a bound store's tuples once. |
| `--help`, 77 pages | No command is gone. `release --other-nodes-are-stopped` is, and `--trusted-lease` is hidden. |
| both OpenAPI files | Only the parameter `other_nodes_are_stopped` is gone. |
| metrics | Only `inforce_relayed_caches` is gone. |
| 0.1's exports, and a directory of its `up` | They import, and it resumes. |
| 0.1's conformance suite and examples, on today's SDKs for Python, Node, Go, Java and C | Two tests of about 90 fail in each language: the fake has no `suppressed`, and a receipt has the new field `holds`. C's driver first needed the changelog's new verdicts. |

Rust's public items were compared by reading the diff. The examples for nginx and Envoy and the `fga` commands were not run.
