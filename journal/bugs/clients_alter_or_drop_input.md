# Go altered a context, Node dropped an option, and the console hid a character

State: mended.

An independent tester of clients found all three. Each is a place that an existing rule had missed.

| how it showed | cause and fix | test |
| --- | --- | --- |
| Go sent U+FFFD for each bad byte in a context, so two different values could be equal in a condition. | Only names were guarded against `encoding/json`. Every string of a request is now, except a write's reason. | `TestAContextThatIsNotUTF8IsAnError` |
| Node's `new Admin` ignored an option such as `caFile`. | It was not in the table of each call's options. | `test_an_option_is_never_dropped` |
| The console's choice of a store let U+202E reverse a name. | An `option` holds only text, so names in one were not spelled out. The suggestions of people and relations had the same gap. | "the choice of a store spells out what cannot be seen" |

**Cost.** Go walks each request once more before it sends it.

**No bug.** The same tester saw an empty link override a stored block of a relation that is not supplied. Release 0.2 documents that links count in place of stored tuples, and a relation is moved out of a store by bringing its links before it is supplied. Uniting the two would keep a moved chart in its old ward meanwhile, and a check would differ from its filter.
