# A removal during a binding's copy sheds the group's blocks

State: open.

**How it shows.** An independent tester of the operator's tools found it in release 0.4, in plain use. A chart blocks the group `agency`, and the cluster's first binding is still copying 100,000 memberships. Meanwhile the provider takes Sam out of the group, Pat is offboarded, and an administrator runs `leave` for Lee.
Sam and Pat get no tombstone, and the safeguard does not refuse the `leave`. Once the chart is open to everybody, all three read it, for good. The provider got a 204, and the offboarding was `verified`, although [the manual](../../docs/blocks.md#the-directorys-groups) says that a removal is `unverified` during the copy.
If the chart is open already, the offboarding says `access_remains`, and still sheds the block.

A restore brings it about with no haste on anybody's part. `apply` of a whole, unedited file of `--left-out` sends later offboardings straight after the binding, although they had come long after its copy. With 20,000 memberships, all 5 leavers read the chart, and with 5 memberships none did.
In 0.4 a plain `release` then passed. Now that [it judges by effect](../a-release-judges-by-effect.md), it is refused, and lists the missing tombstones.

**Cause, by reading.** Only the tuples that the copy has reached count.

- `tombstones_for_leaving` in [blocks.rs](../../crates/ledger/src/safeguards/offboarding/blocks.rs), and `first_unblocking` in [safeguards.rs](../../crates/ledger/src/safeguards.rs), demand `view.contains(tuple)`. So the provider's deletion of a group should shed blocks too, which nobody has tried.
- `revoke_all` buries only the tuples that exist. The membership is then gone, so the copy never makes its tuple.
- `owed_to_joins` in [memberships.rs](../../crates/ledger/src/stores/memberships.rs) copies ahead for a `join` alone.
- `awaits_copy` in [the receipt](../../crates/ledger/src/receipt/tuples.rs) finds no store for a `revoke_all`, and so lets it be `verified`.
- `send_in_turn` in [apply.rs](../../crates/cli/src/commands/apply.rs) does not wait for the copy after a binding, as `import` does.

**Likely fix.** While a copy is being filled, let a membership stand for its tuple: copy ahead for whoever is removed, as for a `join`, and judge the removal after that. The groups above hers must count too, since the copy may lack their nesting. That changes a rule of the state machine, and so needs the newest edition.
`apply` should also call `wait_for_copy`, since a repeated tuple may open a chart whose blocked group is still empty. No fix has been tried.

**Test.** `known_issue_a_removal_during_a_bindings_copy_sheds_the_block` and `known_issue_apply_repeats_an_offboarding_before_a_bindings_copy_has_ended`. Nothing outside a node can stop a copy, so each plays its scene again with more memberships if the copy has ended first.
