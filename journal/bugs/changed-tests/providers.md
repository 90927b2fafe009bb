# Changed tests: the identity provider and OpenFGA's retries

| test | change | why |
| --- | --- | --- |
| `each_way_to_change_members_changes_only_those_named` | It removes an unknown id, and not the word `nobody`. | A removal by anything but an id is now a 400, which `removals.rs` demands. |
| `filters_find_what_providers_look_for` | `sw` and `or` must find the right user, where they had to fail. Other malformed filters take their place. | They are supported. |
| `patch_retrying`, in the cluster's `scim.rs`; `a_sealed_cluster_is_replayed_whole…` | A removal's passing failure must be a 429, not a 503. | Okta retries only that. |
| `no_sdk_repeats_a_write_that_may_have_applied`; `a_node_that_is_cut_off_answers_nothing…` | 422 replaces 424. | The Go SDK retries a 424. |
| the oracle's model of the provider | Its requests also reach the subject `user:ana`, and a grant to that name of a leaver must be refused. A deactivation must now deny both names. | That is the new rule. |

## A model's second reading

All are as strict. A passing failure must still have exactly one status. The oracle's statement about a deactivation names the typed subject, which covers the plain one too.
