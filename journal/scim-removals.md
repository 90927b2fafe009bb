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

## The rules in full, as built

### When a request fails

A provider may never send a failed request again, so **the removals in a request apply even if the rest does not**.

| situation | result |
| --- | --- |
| A deactivation comes with something invalid, such as a name that is taken. | It applies alone. The reply is a 200 that shows the user as they now are. |
| A removal from a group comes with something invalid. | It applies alone, and the reply is the error. A list of members that cannot be read empties no group. |
| The leader is lost. | The node proposes the removals again for 10 s. If that fails, the reply is a 429 with `Retry-After`, after which Okta retries. A read gets the same 429. What gives access is not repeated, and gets a 503. |
| A deletion or a rename is costly, and must wait its turn. | The user's deactivation goes ahead as an entry of its own. If the rest fails, a retry completes it. |

### Letter case

To a provider, `Ana.Ruiz` and `ana.ruiz` are one person, although a check compares bytes. So a deactivation, reactivation, deletion, rename or removal from a group reaches every spelling that any fact mentions.
That covers Unicode's case, composed and decomposed accents, Turkish `İ` and `ı`, and the subject `user:ana.ruiz`. Only the provider's own spelling joins its groups.

| situation | result |
| --- | --- |
| `Ana` is deactivated or deleted. | `ana` is deactivated too, even if nothing mentions it. A later grant, membership or tuple for a new spelling, such as `ANA`, is a 409. |
| `Ana` is renamed to `Bea`. | What `ana` holds moves to `bea`, and what `ANA` holds moves to `Bea`. |
| The provider has the group `Nurses`, or the user `IT`. | Giving `group/nurses` or `it` its first member is a 409. |
| An administrator has a group `group/nurses`. | The provider's new group `Nurses` is a 409 until that name is handed over. Its removals then reach both. |

### Two locks

The provider's deactivation and an administrator's suspension are separate locks. A person has access only when both are open, and neither side can open the other's by accident.

| situation | what happens |
| --- | --- |
| The provider sends `active: true` for somebody whom an administrator suspended. | The person stays suspended. |
| An administrator runs `resume` or `revoke_all` on somebody who is deactivated. | The person stays deactivated. |
| The provider removes somebody from a suspended group, or deletes that group. | The person is **suspended individually**, at the same position. Resuming the group does not release them, so run `inforce resume NAME`. |
| The provider deactivated somebody by mistake, and is now down. | `inforce leave NAME scim/deactivated` lets that spelling of the name back in, until the provider next updates the user. **Never resume the group `scim/deactivated` itself.** |

When the provider reads a user or a group, it sees what it sent. It does not see suspensions, or memberships that an administrator added or ended, and sending its list of members again undoes neither.
There are two exceptions, which matter when you repeat lost changes by hand after a restore:

- If you join a user to `scim/deactivated`, the provider sees that user as inactive, until you undo that or the provider says whether they are active.
- Suppose that the restore lost a user's rename or deletion, and you make the same changes by hand, with the root token. inforce then forgets that SCIM user, and the provider has to create them again. This keeps a request for the old user from reaching a new holder of the name.
  Nobody else's changes make it forget a user, since she could then no longer be deactivated.

### Whose name it is

The provider must not be able to take over, or lock out, a group that an administrator made. So when it creates or renames a user or a group, the result depends on how the name is already used. A refusal is a 409.

| the name | as a user's name | as a group's name |
| --- | --- | --- |
| has members | It is refused. | It is refused, unless it was handed over. |
| once had a member, and still holds a grant or a membership | It is refused, unless it was handed over. | It is refused, unless it was handed over. |
| holds a grant or a membership, and has never had a member | **It is accepted**, as the name of that same person. | It is refused, unless it was handed over or the provider also has the right `change`. |

To hand a name over to the provider, run `inforce join NAME scim/adoptable`. For example, you need to do that if you granted to `group/nurses` before the provider sent that group.

The last row has a risk. A group that has grants but no members yet looks just like a person, and inforce must accept people, because the provider cannot deactivate somebody whom it could not create.
So start your own groups' names with `group/`, which no user's name can. Otherwise, give a new group a member before its first grant: `inforce join NAME NAME` is enough.

The protection also works the other way. An administrator who tries to `join` somebody to a SCIM user gets a 409. That stays so after the user is deleted or renamed, until you run `inforce leave NAME scim/deactivated`.

### What is supported

| part of SCIM | support |
| --- | --- |
| attributes | inforce keeps `userName`, `externalId`, `active`, `displayName`, `name`, `emails` and `members`. It drops the other attributes of the standard and of extensions, including passwords, before they reach the log. |
| what might be a removal | It is a 400 if it is not understood: an unknown attribute, an extension's `active`, a null `active` within a patch's `value`, a patch of a user's `groups`, or a member to remove who is not named by `id`. A whole document may have unknown attributes if it also has `active` or `members`. |
| a removal in the wrong place | It is a 400: `active: false` anywhere but as a user's own attribute, such as on a group, or SCIM 1.1's `meta.attributes` with `members`, `groups` or `active`. |
| groups | Groups may contain groups. A new member whose id is unknown is left out. |
| PATCH | The standard's forms work, as do Okta's, and Entra's with or without `aadOptscim062020`. A path selects members by `value` with `eq`, `ne`, `and`, `or` and `not`, and emails with `eq`, `and` and `or`. Patching a group returns 204. |
| filters | All operators work, in up to 32 comparisons. `eq` on `id`, `externalId`, the name or an email uses an index, and any other filter reads every record. |
| Bulk, sorting, ETags and `/Me` | These are not supported. |
