# After a skip, a later request brought grants into force that nobody had made

State: mended. No release had it.

**How it showed.** The developers' first runs of the oracle with skips found it. Skip the commit of a large request that another large request follows. Most of the skipped edges stayed in the index, under ids that went to other names, and the next commit made them count. A sweep could also stop every node with "a stage left a trace".
A model that had to sweep first after a skip was listed, although the index kept the old one.

**Cause.** After a skip, one entry does the sweeps that the log lacks. Each piece wrote the index at that entry's position. The index takes a second delta at one position for a repeat, and ignores it.
The tests of those sweeps asked about 2 names, or counted the models, which are kept outside the index.

**Fix.** The ledger gives each write of its index a later position than the last. The index thus runs ahead during a skip's replay, while it serves nobody. The snapshot that founds the new history puts it back in step.

**Test.** `no_later_commit_brings_the_edges_of_a_skipped_one_into_force` and `a_model_that_had_to_sweep_first_is_the_one_that_judges_tuples`, in the crate `state`.

**Cost.** None.
