# Changed tests: versions, and the nodes' time

| test | change | why |
| --- | --- | --- |
| `enrolment_waits_until_every_member_has_been_upgraded`, `a_store_is_refused_while_a_member_could_not_read_it` | Replaced by `a_member_of_release_0_1_is_turned_away_at_the_handshake`. | They held features back for members of version 7, which can no longer join at all. |
| `no_receipt_is_begun_for_a_repeat` | It watches a channel in place of the node's store of receipts. | The state has left the node's crate. |
