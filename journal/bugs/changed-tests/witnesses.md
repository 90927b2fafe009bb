# Changed tests: regaining witnesses

These followed [the change to Q5](../../late-proofs.md#losing-the-witnesses). [A second reader](second-reading-of-0.4.md) has judged them.

| test | change |
| --- | --- |
| protocol: all of `witnesses.rs`, and the simulation's scene `witnesses` | A cache that has lost its witnesses calls `regain_witnesses` in place of `rename`, as the agent now does. What they demand is unchanged. |
| protocol: `a_server_that_flaps_with_good_spells_is_back_with_its_witnesses_within_half_a_second_each_time` | Stricter. It allowed 5 s. |
