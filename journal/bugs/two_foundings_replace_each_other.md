# A cluster replaced one that was founded just after it, and a server went back to it

State: mended.

**How it showed.** A test of [the founding wait](new_node_is_asked_late.md) founded two clusters under one authority within 4 s, and left both running. A server that heard both followed the first and ignored the second, whose revocations then never reached it.
On real processes, with two forced `init`s 1.5 s apart, 4 of 4 servers allowed what the second had revoked.

**Cause.** A founding replaced every history that servers reported up to 4 s after it, even one that was founded in that time. So each of the two had replaced the other, and a server stayed with whichever it loaded first.

**Fix.** A founding replaces only what was reported before it ([rule H1](../../docs/rules-histories.md)). Such a history existed before it, so no two foundings can replace each other, and no clocks are compared.
`restore` and `init --force` give the servers their 4 s before the founding, where they had them after it.
A node that skips the founding wait knows that no other history's nodes run. It still takes reports for 4 s after its founding, and the commands do not listen for it.

**Test.** The cluster test `a_new_cluster_does_not_replace_one_that_is_founded_just_after_it`. The node's own test went when [founding records](../founding-records.md) fixed that list before the origin is drawn.

**Cost.** A restore and a forced `init` take 4 s longer. A skip and a forced `excuse` do not listen first. If a server reports a third history only after one of them, it refuses until a release.

**Review.** On real nodes that take the founding wait, running servers answered again after a forced `init`, after a forced `excuse`, and after each of two restores of one backup and its plain release.
The commands [did not always listen](founding_does_not_listen.md), which is mended. By reading, a release with `--other-nodes-are-stopped` ends every refusal that the fix adds. A skip was not tried.
