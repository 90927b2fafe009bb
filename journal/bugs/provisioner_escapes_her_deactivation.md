# A person with the right `provision` could escape her deactivation

State: mended.

**How it showed.** In 3 ways, she could still write after her user was deactivated. She had been appointed before the directory, and wrote to it once. Or she changed her user's `externalId`, and wrote once more. Or she gave her `externalId` to a decoy.

**Cause.** [The rule on unrelated names](unrelated_sub_escapes_deactivation.md) took every unidentified writer for the provider, and matched the others by attributes that they could change.

**Fix.** A write ties its sender to the user that she was before it, by that user's id. An unidentified administrator's write is refused, unless she is the only holder of `provision` and has no other right.
Nobody else then gets `provision`, and she gets nothing more, until an operator says who she is. So no other administrator can send a deactivation that would miss her.
One that root sends [locks her out](presumed_provider_outlasts_deactivation.md).

**Test.** `no_write_to_the_directory_parts_its_sender_from_her_user` and the two tests after it, in `crates/state/src/trust_tests/departures.rs`.

**Cost.** A provider that has other rights, or is not the only holder of `provision`, needs `--outside-directory`. Its first write gets a 403 that says so.

**Review.** On 3 nodes and an agent, a provider that was set up as [the documents say](../../docs/scim.md#setting-it-up) created users and a group, and deactivated and deleted users, before and after all nodes were killed. Each of them lost her access and her rights, and nobody else did. So it was without `--outside-directory`.
By reading, one more escape was found, which [is mended](presumed_provider_outlasts_deactivation.md).
