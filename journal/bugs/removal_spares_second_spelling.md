# A removal was verified while a second spelling kept the access

State: mended.

**How it showed.** Independent testing of a1a4c50e found it. A provider's user was in a group as `Tom.Hale` and as `tom.hale`. A `leave` of the first was verified, with no warning.

**Cause.** The search for other cases skipped each removal that had removed something.

**Fix.** For a provider's user, a `revoke`, a `leave`, a `revoke_all` and a tuple's deletion now make their claim for each spelling, as they did for the typed name. So the receipt also finds access that another spelling keeps in another way. The removal itself still takes only what it names.

**Test.** `a_removal_is_not_verified_while_another_spelling_keeps_the_same_access`, in the state.
