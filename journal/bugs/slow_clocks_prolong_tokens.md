# A minority's slow clocks prolonged tokens

State: mended.

**How it showed.** 2 real nodes of 3 had restarted, and one's clock was 10 minutes behind. An API token that had expired could still make a grant, and an enrolment token that had expired still got a certificate.
By reading, the same held for an identity provider's tokens, and with 2 slow clocks among 3 running nodes of 5.

**Cause.** A token was judged by the time on which most of the clocks that are heard agree, or by the earlier of two. Those clocks can be a minority of the roster.

**Fix.** The node that receives a token also judges it by the latest that the time may be, as servers judge grants. If the token has expired only by that time, or the node has never heard a majority's clocks, the request gets a 503.
The log judges as before, so the state machine reads no clock.

**Test.** The cluster test `a_slow_clock_prolongs_no_token_while_a_node_is_down`. The node's `a_token_is_refused_until_a_majoritys_clocks_are_heard_and_then_goes_by_the_latest` holds the refusal by a node that has just started.

**Cost.** If only a bare majority runs, one clock that is ahead can get a token refused that much early. A node that has just started takes only the root token until it has heard a majority's clocks. An enrolment waits for one more read of the log.

**Review.** On 3 real nodes, `status` answered an API token as it did before the fix: with one node dead, on a node that had lost its majority, and during a node's restart. A node that restarts alone answers only the root token, as it did before, since it has applied nothing.
By reading, a node that is ready grants leases, and so has heard the clocks, be it a learner or in the founding wait. A dead node's reading runs on, or is dropped, and does not age into a refusal. Only the root token never expires, and it needs no clock.

## Every use of an entry's time

An entry has the leader's stamp, which a minority's clocks can move either way, and the witnessed time, which a right clock has reached. A node also knows the latest that the time may be. This list was made by reading.

| use | the error that does harm | what keeps a minority's clocks from making it |
| --- | --- | --- |
| A grant or a tuple ends, or is written after its end. | late | It goes by the witnessed time, which can be late. From the latest time on, servers and nodes refuse what depends on it. |
| A block ends, or is written after its end, also by a rename. | early | It goes by the witnessed time. |
| An emergency access begins. | late | It begins at most 5 s after the witnessed time. |
| An API, identity or enrolment token is accepted. | late expiry | The receiving node goes by the latest time. |
| The trail is trimmed. | early | The stamp must be within 5 s of the witnessed time. |
| A token is issued. | a distant expiry | Nothing but the issuer, who names the expiry. A stamp that is ahead lets it be more distant than usual, and an API token is then refused for as long as it has more than the longest lifetime and a day left. |
| An enrolment token's issuer is judged as of the issue. | late expiry | The issuer's token was judged by the latest time when the request arrived. |
| Spent and expired tokens are forgotten. | none | A token that the log does not know is refused. |
| Allowances refill, and emergency accesses are counted by the hour. | a jump | Nothing. A jump can renew one, which gives nobody a right. |
| Stores, users, reviews and the trail's entries are dated. | none | These dates decide no check. `in_force_by` goes by the latest time. |
| Request ids are forgotten, by `log_seconds`. | early | That clock follows the leaders' monotonic clocks, and no wall clock. |
