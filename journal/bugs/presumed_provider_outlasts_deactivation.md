# A person who was presumed to be the provider kept `provision` after her deactivation

State: mended.

**How it showed.** The only holder of `provision` had been appointed without a flag, and had written to the directory once. She counted as outside the directory from then on. Root deactivated or deleted her user, through SCIM or by hand, and she could reactivate it.
She also kept the right if she signed in through OpenID Connect, after a program under her name had sent her deactivation. And if her name turned out to be her user's `externalId`, she could change that and be outside again.

**Cause.** Her first write was taken for proof that she was no person.

**Fix.** Nothing is presumed of her. She stays unidentified, and `status` lists her. The directory only records that she has sent every deactivation and deletion so far, and the first that anybody else sends locks her out like every other unidentified administrator.
Only her API tokens are spared by her own requests, and only root issues those. Each write ties her to her user, once she has one.
Anybody with `change` could now have stopped a real provider by joining somebody to `scim/deactivated`, so that needs `operate` while the provider is unidentified. `suspend` does not.

Demanding a flag of every provider was rejected, because the shortest set-up is sound as long as the provider sends all deactivations. The token that sends them cannot also be ended by them.
Refusing root's deactivation was rejected too, since it would leave her with her charts.

**Test.** `an_unidentified_provider_outlasts_no_departure_that_somebody_else_sends` and the four tests after it, in `crates/state/src/trust_tests/departures.rs`, and the cluster test `whoever_omits_a_providers_flag_is_told_at_once_and_again_when_it_stops`.

**Cost.** A real provider that was appointed without `--outside-directory` stops at the first deactivation that an operator sends, also when she repeats one after a restore. The appointment and `status` warn beforehand, the critical alert fires then, and appointing it with the flag mends it.
A provider that signs in through OpenID Connect needs the flag from the start. Snapshots and the log have new formats.

**Review.** One attack worked. She deactivated or deleted her own user first, as she may even while a restored cluster is held. Root's deactivation by hand then counted for nothing, and she could undo it. Now, once any user has left, every join to `scim/deactivated` by hand counts.
Whoever omitted the flag was told nothing at the appointment, and `status` advised ending a lock-out that no `resume` ends. The command, its help, the console's form and `status` now name the flag. The documents' only set-up already had it.
The cost was weighed by reading. Nothing tells an unidentified provider from a person, so any rule that keeps it going lets a person undo a deactivation that was acknowledged, while a stopped provider acknowledges nothing and raises an alert.
Leaving it only its deactivations would not help a provider that reads a user first. Only a flag that is demanded of every provider would remove the cost, and the set-ups that omit it would then fail.
A third reader tried that on a real node, with a restart. She had first done nothing, or had deactivated, deleted or renamed her user. Each deactivation or deletion of that user which root had acknowledged stopped her.
Two requests reach no user, and do not stop her: a SCIM deletion of a user whom she has deleted, which gets a 404, and a join of a name that she has given up by a rename, while nobody has left. `admin dismiss` ends her right in both cases.
