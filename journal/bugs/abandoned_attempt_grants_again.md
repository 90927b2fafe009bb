# A request that was over an hour old applied again, and brought a revoked grant back

State: mended.

**How it showed.** In `abandoned_attempt_grants_again` a node was frozen. Clients left their grants in its sockets, and succeeded elsewhere. The grants were revoked, and 70 minutes later the node woke and applied them again. In `long_timeout_grants_again` a command with `--timeout 3h` lost its reply, and sent its grant again after 70 minutes.

**Cause.** A key is forgotten after 65 minutes, and a request had no age.

**Fix.** Clients [state a request's age](../../docs/requests.md#a-requests-age), by a clock that counts sleep too, and an age of 1 hour is refused with the outcome `unknown`. The node that takes a request notes the log's clock, less that age, in the entry. The entry is refused at its position if keys of that time may be gone, so it does not matter where it was held up. After a pause, a node goes on using its reading from before the pause, for as long as the pause lasted and at most 1 minute, by when it has read what lay in its sockets.

Having such a node exit would also empty its sockets. But it would stay down where nothing restarts it, and it would not cover a request that is held up after the check.

**Test.** `an_attempt_that_was_held_up_is_a_repeat_until_it_is_refused_and_never_applies_again` in `crates/state/src/trust_tests.rs`, the tests in `crates/node/src/http/age.rs` and `crates/api/src/client/age.rs`, `a_write_states_its_age_and_is_not_sent_once_that_is_an_hour` in `crates/api/tests/hedging.rs`, and the cluster test `every_route_with_a_key_refuses_a_request_that_is_an_hour_old`.
Every SDK passes `test_every_attempt_states_the_seconds_since_the_first` in `sdks/conformance`. A sleep while the client connects is tested for Node and Python in `test_an_attempts_age_counts_a_sleep_of_the_machine`, and for Java in `test_java_withholds_a_write_if_the_machine_slept_while_it_connected`. For Go, `TestAgeCountsASleepAndIgnoresAClockThatIsSetBack` holds the reading of the two clocks.
`an_act_without_a_key_is_dropped_too_if_it_was_held_up_for_an_hour` covers the log's side of such acts. The cluster test `a_node_dates_an_act_without_a_key_so_that_it_is_dropped_if_it_is_held_up` gives a real node's entries to a state machine whose clock it moves, and fails if the node states no age.

**Cost.** There is a new header, and an entry is up to 6 bytes longer. A node that was paused for over an hour answers writes with a 503 for 1 minute, and clients go to another. A call ends after 1 hour, whatever its timeout. A proxy that holds a request for an hour, or a client that retries so late and states no age, still cannot be told from a new request.

**Review.** Three real nodes ran with their monotonic clocks 60 times as fast. A follower, and then a leader, was frozen with 300 abandoned grants in its sockets until a control showed that their keys were forgotten. Each refused all 300, and took writes again after 60 s. The keys of a write and of an appointment still held at minute 55, after the loss of a leader and a restart of all nodes. The clients' ages were checked only by reading. The same attack on SCIM [succeeded](scim_backlog_reactivates.md), and that is mended.
