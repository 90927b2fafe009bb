# A distant server never left a feeder that had frozen

State: mended.

**How it showed.** A server that was 400 ms from the nodes still refused 30 s after its feeder froze. With `--lease 500ms`, 160 ms were enough.

**Cause.** A cache judged its feeder only by nodes that had answered all that they were asked, and a distant cache always has a request under way.

**Fix.** A cache also leaves a feed that has brought nothing for 500 ms and 4 round trips of a node which kept replying that there is more. The time grows with the round trip and is judged only by replies that have come, so overload does not send a whole fleet to other feeders.

**Test.** The protocol's `nor_does_it_refuse_when_its_relay_freezes`, at 100 to 800 ms. `caches_whose_relays_are_all_overloaded_stop_moving_and_refuse_nothing` holds the other side.

**Cost.** None. That such a server still refused for some seconds is [another bug](distant_server_refuses_for_seconds.md).

**Review.** By reading, the rule only chooses a feeder, and so cannot make an answer stale. It needs replies that keep coming while the feed brings no range, no KiB and no grants, and the old link stays open until a new one is. It has not been tried on an overloaded fleet of full size.
