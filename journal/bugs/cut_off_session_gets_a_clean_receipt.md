# A stuck session on a server that stays cut off is in no receipt

State: mended.

**How it showed.** An independent tester of the core cut off a server whose application ignored its revocation. An offboarding 3 s later was `verified`, with nothing unconfirmed and nobody unheard.

**Cause.** A relay strikes a silent cache off its roll 2 s after its last lease (L2). By then every hold there has been revoked, but no word can come of whether its session ended.

**What no design can mend.** Take two runs in which Ana has a session on a server that falls silent at the same moment. In one its line is cut and her session stays open. In the other it is scrapped.
The nodes get the same messages in both, so they give the same verdicts. If no removal of Ana is ever `verified` in the first, none is in the second. The same goes for any group, link or role that her session may have rested on. A longer limit only moves the case.
Nor can the server make the two runs alike, since only the application can end its session.

**What was tried.** [A patch](../attempts/silent-servers-stay-on-the-rolls.patch) keeps a cache on the rolls until it says that it has no holds. It ran once on real processes, with one server, where only Ana had a session.

| the server was | removing Ana, 5 s and 30 s later | removing Bo | removing Ana after all nodes had restarted |
| --- | --- | --- | --- |
| cut off | `unverified` | **`unverified`** | **`verified`** |
| killed | **`unverified`** | **`unverified`** | `verified` |
| killed, and started again | **`unverified`** | **`unverified`** | `verified` |

So one crash spoils every verdict, and the nodes' restart still brings the false one back. It was not kept.

**Fix.** The log [records each agent](../missing-servers.md) before its first hold (L8). While one is on record and on no roll, no removal is `verified`. The agent's report ends that, or its successor's, or `inforce strike-off`.

**Test.** The cluster's `sessions::missing`, and the simulation's scene `holds`.

**Cost.** A crash of a server with holds spoils everybody's removals until then. A server's first hold needs a leader.
