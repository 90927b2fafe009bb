# Whoever the provider removes is out

Scripts against 0.1.0 showed four ways in which a provider's removal was lost: a form that was not understood got a 2xx, the request failed and was never sent again,
the provider itself was locked out, or the applications checked the name in another case.

## Forms

One parser now takes RFC 7644's whole grammar, and each part of a body is obeyed, known to decide nothing, or an error. A filter on members becomes a list of ids before the log, so replay does not depend on the parser.
Single quotes, bare ids, Entra's list after `remove` and SCIM 1.1's `"operation": "delete"` come from vendors' pages and public bug reports. No real provider was run, and no sample from OneLogin or JumpCloud was found.

- Refusing every unknown attribute would break providers that map their own. A document may have them if it also says who has access.
- Refusing the removal of `active` was the first plan. But the standard lets a client remove any optional attribute, so that deactivates.

## Failed requests

Each request has a part that only removes. If the whole fails for any reason, the node proposes that part alone, and again through an election. That needs no new rule in the state.
Answering every passing failure with 429 was rejected, since Okta's retry of an old `active: true` could follow a later deactivation.

A provider that nothing identifies can still remove people once it is locked out. It may also look one up, since Okta reads first. Treating `--provision` alone as `--outside-directory` was simpler, but would leave a departed person the whole right.

## Case

| option | why not |
| --- | --- |
| Fold names in each check. | Every check gets slower, and names that differ today would merge. |
| Put the provider's names in lower case. | It misses `ANA`, and breaks applications that check the provider's spelling. |
| Index every subject by its folded name. | Names in lower case need no entry, since the table of names finds them. |
| Deactivate a new spelling when it is first granted something. | The grant would seem to work. A 409 names the cause. |

So only subjects that differ from their folded name are indexed, and the provider's changes are repeated for each. One pass after the upgrade does the same for earlier deactivations.

These runs loaded 60 million grants into one ledger, in requests of 250,000, on 6 cores of a busy machine. It is the worst case: all 3 million subjects have a capital, and no two adjacent rows share one. There were 200,000 leavers. The runs alternated.

| | index and check switched off | on |
| --- | --- | --- |
| memory | 1,169 MB each time | 1,213, 1,216 and 1,213 MB |
| loading | 53, 73 and 56 s | 74, 72 and 67 s, of which the check for leavers took 7 s |
| opening the snapshot | 1.3, 1.4 and 1.0 s | 1.8, 1.9 and 1.6 s |

Finding a name's spellings takes under 2 µs. The check first looked each folded name up in the ledger. That took 2.5 s with rows sorted by subject, but 17 to 19 s in the order above, even with prefetching, and so it now asks a set of the leavers' hashes.
Building the index on 4 threads showed no gain above this machine's noise, though it now finds the leavers too.

Restating the rule in the oracle showed that the rename of an inactive user left her new spellings active.
