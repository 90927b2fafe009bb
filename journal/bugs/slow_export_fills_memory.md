# A slow export kept a node from reusing memory, without limit

State: mended.

**How it showed.** While one reader took an export at 100 kB a second, 1.9 million changes took the node past 1,000 MB, although the state did not grow.

**Cause.** An export pins its position, and only a pause of 30 s ended it.

**Fix.** A pin has a footprint, which says how much has been replaced since it was taken. An export is cut off once that exceeds the size of the state, or 64 MiB if that is more. A limit on time would have cut off honest exports of a large state, and bounded nothing under an import.

**Test.** `a_download_ends_once_its_view_keeps_too_much_alive` in `node/src/http/download.rs`, and `a_pin_knows_the_size_of_its_state_and_of_what_it_keeps_alive` in the index. The test that attacks every route, in the cluster's `budgets.rs`, tries an export that is left unread too.
The cluster test `an_export_that_is_not_read_is_cut_off_once_it_keeps_too_much_alive` shows it on a real node.

**Cost.** An export that overlaps heavy writing can fail, and has to be repeated. It never looks like a whole file.

**Review.** By reading, the cost of the view is looked at before each chunk and while the client is waited for, and an export that is cut off does not end as a whole one does. Nothing was found.
