# One disk from a trial made every server refuse until root amended

State: mended, as far as [any design can](../undecidable-cases.md#disks-histories-and-clocks).

**How it showed.** Independent testing of a1a4c50e listed it from the manual. A trial is emptied, and `init` makes the real cluster on the same machines. One node later starts on its disk from the trial. It repaired that disk, but the servers refused from then on, against promises 16 and 18.

**Cause.** A node showed its stored founding record from the moment that it listened, and a server never forgets a rival history.

**Fix.** A starting node first asks its voters, if its record replaces nothing. If most of them hold one later history in which it votes too, the trial has no majority left, and the node never shows the record. It shows it at once if most hold its own, and otherwise after 1.5 s.

| option | why not |
| --- | --- |
| Withhold every record. | One that replaces a history is what keeps servers from old nodes after a restore. |
| Withhold it until the repair ends. | A lone node of a real cluster would never warn the servers of an older one. |
| Have the real cluster amend by itself. | If the later history is the trial, its nodes would take over the real one's servers. |

**Test.** The cluster's `one_disk_of_an_earlier_trial_is_repaired_and_stops_no_server`, and `a_history_is_outvoted_only_if_most_of_its_voters_hold_a_later_one_that_names_the_node` in the crate `log`.

**Cost.** Take a cluster whose `init` heard of no older one. A node of it that restarts alone warns the older one's servers up to 1.5 s after it has read its disk, as if it had started that much later.

**What remains.** Servers still refuse if the node finds no such majority in time, or if the trial was later, had other members, or had itself replaced a history. Each looks like the last running node of a real cluster.
