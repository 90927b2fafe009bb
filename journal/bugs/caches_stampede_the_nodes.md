# After a short stall of the nodes, a large fleet never recovered

State: mended. No release had it. The tests are `few_caches_of_a_large_site_dial_the_nodes_while_those_have_no_majority` and `a_large_site_whose_relays_alone_are_cut_off_moves_to_the_nodes_in_shifts`.

## How we knew

[On 86 machines](../runs/release-0.2.md), with 2 of 5 nodes down, three sites began to refuse and went on until the run ended. Our first guess was the two nodes' return, which fell in the same seconds.
But the logs showed the caches dialing the nodes before that. So we froze 3 nodes for 2.5 s, and 90 s later the fleet had still not recovered.

When no relay could grant, each of 10,000 caches dialed all 5 nodes, and raced each stuck handshake with another after 400 ms. That filled the nodes' lines. The relays' own links timed out, so the caches went on dialing.
No test on one machine had that many caches, and in virtual time a handshake costs nothing.

## Options

| option | verdict |
| --- | --- |
| Never dial the nodes while a relay answers. | A site would refuse for good if only its relays were cut off, and could miss a restore (H4). |
| Spread the dials over a time that grows with the fleet. | After a long outage all are dialing anyway. And a relay that has just started does not know the fleet's size. |
| Have the nodes turn caches away. | The packets have filled the line by then. |
| **Let about 16 servers of a site dial at a time, for 5 s each.** | Chosen. A relay counts its own servers, and a small site behaves as before. |

Only the last was built. It applies while some relay of the site says that it lacks the nodes. A site whose relays have all died still turns to the nodes at once.

The first version failed its test in two ways. For the 0.2 s before a relay says that it is cut off, its held requests made it look dead, and all 200 caches dialed. So a cache that gives up now asks the relay how it is.
And caches stayed with a node that could not grant either. A second reader then found that a cache which lost its node dropped its links to the others too.

## Results

| 10,000 servers, 3 of 5 nodes frozen | the last of about 500 sampled servers answered again |
| --- | --- |
| `29b00fa6`, for 2.5 s | not within the run; writes waited up to 16 s |
| `72f6fc8b`, for 2.5 s | 0.6 s after the thaw |
| `422ecc1b`, for 2.5 s and for 15 s | 0.7 s and 1.3 s after it |

## What it costs, and what remains

- If a large site's relays run but cannot serve, while its servers reach the nodes, they moved 16 at a time, and the rest refused meanwhile. [That is mended](large_site_refuses_in_shifts.md).
- Sites of up to 16 servers are not limited, and `verify` has none larger.
- Servers without a site, and sites whose relays all die, still dial together. We have not measured that at this size.
