# Any writer can fill the nodes' disks

State: open.

**How it showed.** The threat model of a1a4c50e listed it as a limit. An administrator with `change` may log 24 GB a day, and twice that in revocations, while the trail is kept for at least a year.

**Cause.** An allowance bounds a rate, and knows nothing of the disks.

**Why it is not simply bounded.** The trail must record every revocation, and keep it. So with a finite disk some writer's revocation must in the end be refused, and nothing tells a hostile writer's from a busy one's.

**Fix.** None was tried. The harm could be moved onto the writer: nodes would gossip their free space, and the leader would shrink the allowances with it, so that the heaviest writer is stopped before anybody else. Until then, operators must watch the disks, and dismiss such a writer.

**Test.** `known_issue_an_allowance_bounds_only_how_fast_a_writer_fills_the_disks`, in the crate `state`. It adds up the allowance, and fills no disk.
