# An agent that was pointed at another cluster went on answering from the old one

State: mended.

**How it showed.** Staging and production had one authority. An agent was restarted with production's nodes, and allowed what production had revoked. If the clusters' nodes had the same names, it never left staging.

**Cause.** The agent dialed the nodes that its checkpoint named, preferred their addresses to those that it was given, and reloaded from them too.

**Fix.** Rule C9. A checkpoint records the seeds under which it was written. With any other seed, the agent dials only its seeds, and writes no checkpoint, until one of them sends a range that continues the state or reports the very same end of the log. A matching origin would not be enough, since a copy of a cluster's disks has that too. The checkpoint is still loaded and reported, because `init` relies on what servers remember.

**Test.** `successors::an_agent_follows_only_the_cluster_whose_nodes_it_was_given`, among the cluster tests.

**Cost.** The checkpoint has a new format. At the first start after a change of `--node`, one of those nodes must be up.

**Review.** A second reader found two more ways to another cluster, which are mended: [a host name that has moved](repointed_host_keeps_old_cluster.md), and [an address that is reused](reused_address_takes_agent.md). By reading, a checkpoint that is in doubt is never written again under the new seeds.
