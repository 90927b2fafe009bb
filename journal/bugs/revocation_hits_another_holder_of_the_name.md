# After two lost renames, a repeated revocation hit another holder of the name

State: mended.

**How it showed.** After the last backup the provider renamed `ana` to `ana.berg`, and `bo` to `ana`. The new `ana` then lost a chart. After a restore the repeated `revoke ana read chart` took it from the old one, and the release passed. The provider sent its users again, and the new `ana` had the chart. `revoke-all` did the same. `suspend` did not, since it stays with the name.

**Cause.** The release doubted only a removal that had removed nothing.

**Fix.** A removal of the hold that names one of the provider's users or groups is a doubt too. One line lists those names, after all other doubts. We thought of asking only if there was no archive, but an archive can be a day behind, and nothing in it shows what came later.

**Test.** The cluster's `no_release_passes_a_revocation_that_may_have_hit_another_holder_of_the_name`.

**Cost.** With a provider, most restores that repeat a revocation by hand need `--accept-doubts`. Those that only `suspend`, or apply a left-out file, do not.
