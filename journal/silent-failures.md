# Silent failures

**Decision.** Whatever can stop without refusing a check, such as a token, a probe or a backup, shows in the metrics that Prometheus already scrapes,
and has an alert. No new port or scrape job is added.

**Status: stands.**

[The review of a6aca4c](review-of-a6aca4c.md) found that an identity provider's token could expire with no sign, that no alert covered a probe, a backup or a clock, that an agent never logged
its refusals, and that a reply counted a rebuilt server as fenced for 10 minutes. None of the options below was measured: we chose by what each would miss.

## Tokens

| option | what came of it |
| --- | --- |
| Count the 401s of the SCIM routes | Not built. Any stranger can raise that alert, and it comes only after the harm. |
| Warn of the holder's longest token only | Not built. A token that is issued and never installed would end the warning. |
| **Warn of every token in its last 21 days, and of an expired one that is a provider's or is still being shown** | Kept. Rotation ends with revoking the old token. |

Each node knows only the refusals that it made. That is why a provider's expired token is listed even if nobody has used it, on every node.
`/metrics` needs no token, so it has counts, and `status` gives the names to operators alone. One gap is left: issuing a token forgets the holder's
expired ones, so their further use looks like a mistyped token. The runbook says so.

## Probes and backups

| option | what came of it |
| --- | --- |
| The nodes time the probe's writes | Not built. One live probe would hide a dead one, and a node cannot see a stale answer. |
| The probe serves `/metrics` | Not built. It exits at a stale answer, which would then look like any crash. It would need a port and a certificate too. |
| **The probe writes one word to a file, and its agent exports that and the file's age** | Kept. The finding outlives the probe, and carries the server's label. |

A node sees a backup begin, but not whether it reached a disk. The archiver runs beside the backups and already reports to the nodes, so it adds the time of the newest file.

## An agent's refusals

Polling the region would miss the commonest case, in which the agent itself is stalled. The cache's driver follows the deadline that it publishes instead.
That needs no timer, and the length is exact even after a stall. It does not see what only a worker can, such as a damaged region.

## The count of fenced caches

| option | what came of it |
| --- | --- |
| Forget a silent cache once its name has a live one | Not built. Private caches share a name, so a frozen worker would never be counted. |
| Let each newcomer replace one silent cache | Not built. A worker that is added, or recycled, would hide a frozen one beside it. |
| **The same, for agents only** | Kept. A request now says whether it is an agent's. |

The record stays in the table, so the rules and the policy see what they saw before. A private cache that crashed is still counted for 10 minutes, which errs on the safe side.

## Findings from reading

| finding | tried by | outcome |
| --- | --- | --- |
| A restore beside an empty or absent archive used up no seal. A second restore then served at once, without the revocations in between. | `a_seal_beside_an_empty_archive_is_used_up_too` | Fixed: the backup's own history is marked too, beside the archive as well as in it. |
| `setup` kept a certificate that lacked the node's new host. | `a_node_that_moves_to_another_host_gets_a_certificate_for_that_host` | Fixed. |
| With the claim `sub`, a deactivation does not end an administrator's rights. | `a_deactivation_ends_an_administrators_rights_by_user_name_or_external_id` | Fixed where the provider sends its `sub` as the `externalId`: that administrator is deactivated with the user. We first called that a guess, but a wrong one only locks out somebody who bears another's id. Emails are not matched, since users can often set or share them. Dismissing her instead would have let one mistake of the provider's end every appointment for good. |
| Backups and the archive are not authenticated. | Restoring another cluster's backup under the real one's name | True, and in SECURITY.md. A key would have to outlive every node, and yet be out of reach of whoever can write the backups. |
| An ended enrolment token can take a valid one's place. | `any_token_for_a_name_takes_that_names_one_valid_invitation` | True, and stays in SECURITY.md. |
| After a restore that lacks its use, an enrolment token works once more. | Enrolling, restoring an earlier backup, and enrolling again | True, and stays in SECURITY.md. |
| A seal counts again in an earlier copy of the backups' directory. | Restoring from the directory, and then from its copy | True, and now in SECURITY.md. |
| 128 snapshots can begin together. | `snapshots_that_begin_together_exceed_the_burst_and_are_paid_for_afterwards` | True, and stays in SECURITY.md. After 128 of 400 MiB, that name gets none for 22 minutes. |

## Fine points of release 0.4

- **A node that is cut off** answers 503 to the requests that are waiting, and to each new one after 100 ms. One that knows that it is starved or congested says so, and the SDKs turn to another.
- **A write waits for a silent server's lease** even if the reply that granted the lease was lost.
