# A restore that failed half way deleted the audit segments that its replay had made

State: mended.

**How it showed.** One new node could not dial the others. `restore --replay` said that the cluster was created, left out the `GAP` line, and deleted its temporary directory. The cluster later worked, with a hole in its trail.

**Cause.** The directory was kept only if the upload of the segments failed, and not if the command failed before that.

**Fix.** The command cannot always tell whether a failure has left a cluster. So after any failure it keeps the segments that its replay made, names their directory, and prints how far the restore reaches.

**Test.** The cluster test `archives::a_sealed_cluster_is_replayed_whole_and_a_failed_restore_keeps_what_it_replayed`.

**Cost.** A failed restore can leave a directory under `TMPDIR`.

**Review.** By reading only, a second reader found that the segments are kept after every failure from the first contact with a node onwards.
