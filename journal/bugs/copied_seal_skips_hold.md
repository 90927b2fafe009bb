# A restore from a copy of a sealed backup was not held, and a revoked grant was allowed

State: mended.

**How it showed.** A sealed cluster was moved, and its backups were copied. The new cluster revoked a grant, and was lost. A restore from the copy believed the seal again, and servers answered at once.

**Cause.** That a seal had been used was recorded in files beside the backup, which a copy lacks. No file can prove that it is the only copy.

**Fix.** Every restore holds. The marker files are gone, and a seal now only says that the replay has every change of the sealed cluster.

**Test.** The cluster test `archives::every_restore_from_a_seal_is_held`.

**Cost.** A planned move needs one `inforce release`. The audit entry of a restore no longer has the field `held`.

**Review.** By reading only, a second reader found no restore that is not held, and no new history that ends a hold.
