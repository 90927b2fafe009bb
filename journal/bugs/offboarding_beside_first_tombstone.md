# What an offboarding left beside an imported tombstone depended on its size

State: mended.

**How it showed.** One request offboarded somebody, and then imported the first tombstone of a kind of tuple. If she had over 5,000 tuples, those of that kind became tombstones. If she had fewer, they were removed, which is also what the receipt assumed.

**Cause.** A small offboarding judged each tuple at its turn. A large one leaves a mark, which goes by what each kind can do after the request.

**Fix.** A request's tombstones mark their kinds before its first change, so both leave tombstones. That is the safe side: the import says that a model may subtract that kind, and a tombstone gives no access.

**Test.** `an_offboarding_beside_a_labels_first_tombstone_does_the_same_whatever_its_size`, in the ledger.

**Review.** The second reader read the change, and found nothing.
