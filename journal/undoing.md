# The directory in an undo

**Decision.** Each request of the provider that created, renamed or removed members has one more line in the left-out file, with the resource's id and name. The held cluster's directory follows those lines as root repeats them.

**Status: partly replaced.** It stands for `--left-out`. A mistake is now [undone by judging the later requests again](an-undo-is-a-skip.md), which needs no file.

## The problem

The file has only changes to access. The release guessed from the ledger which of the provider's requests had been repeated, and each guess had a case in which it was wrong: [a user with no facts](bugs/undo_hides_an_unmentioned_user.md), [a removed member](bugs/undo_leaves_the_directory_behind.md), [a second rename](bugs/undo_renames_past_a_suspension.md), and [a rename that was the mistake](bugs/undo_gives_a_name_that_was_not_repeated.md).

## Options

| option | verdict |
| --- | --- |
| Remember more in the state, and guess better | Only the operator knows which requests were the mistake. |
| Take a user in when the provider next names her id | A search by name would still miss her. |
| A new kind of change, or an API for records | Every client and the trail's format would have to know it. |
| Repeat the provider's own requests | They would be judged again, and could fail or do something else. |
| **A `leave` of a reserved group, which changes no access** | Chosen. `apply`, staging and the trail carry it as they are. The records stay in the state, and a line can give only a name that the provider had given. |

## Checked

On real processes, 20 runs made up to 200 random requests over 9 names of users and 5 of groups, undid nothing, and repeated the file. In each, the export and every resource's name, `active` and members were as before.

## What remains

- Other attributes of a user who was not renamed, such as her title, stay as restored until the provider sends them again.
- Whoever root joins to a provider's group during the hold [becomes the provider's member](bugs/undo_loses_a_providers_removal.md).
