# Late proofs

These are the runs behind [the decision](../late-proofs.md), on a virtual machine of 32 cores (AMD EPYC) that ran nothing else. The builds had no LTO. Every run is given. Times are in ms. No answer was stale or wrong, and no healthy server refused.
**They did not alternate with 0.3**, whose figures are in [the baseline](../baseline-0.3.md#checks-without-a-clock).

    export INFORCE_CLOCK=none
    inforce-lab bench steady storm --grants 50000 --seconds 3 --servers 50 --tick 5ms
    inforce-lab bench steady storm relay-frozen --grants 50000 --seconds 3 --servers 50 --tick 5ms --sites 1 --relays 3 --distances 150ms --separate-hosts
    inforce-lab bench steady storm --grants 50000 --seconds 3 --servers 250 --tick 48ms --checks-per-request 10
    inforce-lab bench steady storm --grants 50000 --seconds 5 --servers 1200 --checks-per-request 41

## At `6e0db9ff`

Its responders still looked for 30 µs before they slept. Every due check was made.

| fleet | a call's p99 | target | the same in a storm | µs a check | a write's p99 | the storm's |
| --- | --- | --- | --- | --- | --- | --- |
| 50 servers | 0.66, 0.59, 0.62 | 0.6 | 0.66, 0.59 | 210, 203, 212 | 14, 14, 13 | 33, 33 |
| the same without that look, as it is now | 3.0, 0.62, 0.56 | 0.6 | | 214, 210, 205 | 17, 14, 12 | |
| 50 servers with witnesses, at 150 ms | 0.69, 0.62 | 1 | 0.66 | 222, 214 | 166, 167 | 797 |
| the same beside a frozen witness | 0.62, 0.56 | 1 | | 198, 189 | 883, 862 | |
| 250 servers, 10 checks to a proof | 1.02, 1.02 | 1 | 1.02, 1.05 | 44, 44 | 18, 18 | 34, 34 |
| the same without that look | 1.02 | 1 | | 42 | 18 | |
| 1,200 servers, 41 checks to a proof | 210, 7.1 | all are made | 48, 3.5 | 13.0, 12.6 | 144, 55 | 187, 109 |

With 250 servers the time is that of a whole request, which takes 0.2 ms at p99 with steady clocks. No number of threads moved it.
A frozen witness is also the home of a third of the servers. Those lapse while they move, so 42 and 54 checks in 100,000 waited.

## At `8f739f68`, with each number of threads

All the threads waited on the socket, and a site's relay measured its demand over 50 ms. [The decision](../late-proofs.md#cpu-time-for-a-proof) has the runs of 50 servers near the nodes.

| fleet | threads | a call's p99 | µs a check | a write's p99 | checks made, % |
| --- | --- | --- | --- | --- | --- |
| 1,200 servers | 4 | 252 | 13.6 | 529 | 102 |
| | 1 | 285 | 16.3 | 908 | 102 |
| 250 servers | 4 | 1.05 | 47 | 19 | 100 |
| | 2 | 1.02 | 43 | 17 | 100 |
| | 1 | 1.05, 1.11 | 43, 46 | 21, 19 | 100 |
| | 1, looking for 30 µs | 1.05, 1.02 | 45, 44 | 20, 20 | 100 |
| 50 servers | 1, looking for 30, 30 and 100 µs | 6.8, 7.9, 7.1 | 192, 205, 195 | 12, 14, 12 | 96, 87, 95 |
| 50 servers with witnesses, at 150 ms | 4 | 0.79 | 262 | 169 | 100 |
| | 1 | 7.1 | 191 | 166 | 100 |
| the same beside a frozen witness | 4 | **159** | 234 | 867 | 85 |
| | 1 | 9.4 | 195 | 882 | 74 |
| steady clocks, 50 servers | | 0.05 | 72 | 17 | 100 |
| steady clocks, 250 servers | | 0.20 | 20 | 18 | 100 |
| steady clocks, 1,200 servers | | 0.31 | 8.3 | 36 | 100 |

We put the 159 ms down to thinning, by reading. It went once the demand was measured over 1 s, but the threads changed too.
