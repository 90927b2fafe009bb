# Any writer could fill the nodes' disks

State: mended.

**How it showed.** The threat model of a1a4c50e listed it as a limit. An administrator with `change` may log 24 GB a day, and twice that in revocations, while the trail is kept for at least a year. Nodes whose disks are full exit, and every check is then refused.

**Cause.** An allowance bounds a rate, and knows nothing of the disks.

**Fix.** A node whose disk is nearly full gossips what is left. Once the majority needs such a disk, the leader gives each administrator [a ration](../../docs/ceiling.md#full-disks) of that. Shrinking the allowances would not have done, since a writer who stays below their rate of refill is never in debt. Refusing every grant would have let one writer stop all the others.

**Test.** The node's `the_last_of_the_disks_is_rationed_and_root_is_not`, and those in `write/rations.rs`. They replace an expected failure that only added up the allowance.

**Cost.** Gossip has one more field. While the disks are short, a large request needs the root token.

**Review.** An independent tester of the fix spent a provider's ration, and then let the disks fill further. Its deactivations got a 429, since they shared an account with its other writes. Lock-outs and revocations now have one each.

**What remains.** Root can fill the disks, and so can dozens of administrators together. Each new leader gives out new rations of what is left then.
