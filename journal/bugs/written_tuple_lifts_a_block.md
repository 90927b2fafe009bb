# Writes that lifted a block, or failed to make one, were verified

State: mended.

**How it showed.** An independent tester of clients got `verified` for four requests after which Ana could read the chart:

- Her membership of a blocked team was written again, with a condition.
- She was banned from a blocked team.
- The relation that had her block stopped being supplied.
- She was blocked until a time that had passed.

**Cause.** The search looked for gains only after a deletion, a new model, an unbinding or an earlier expiry. It took an expired block for a repeated unblocking.

**Fix.** A new condition counts as an earlier expiry does, and an `unsupply` as an unbinding. A written block is checked for gains wherever a relation subtracts one that subtracts it, and is unchecked if rows may do so. An expired block is unchecked.

**Test.** The ledger's `relations::side_effects::`.

**Cost.** An exemption from a block has the shape of a ban from a blocked team, if the model names the relation in between. Writing one is then `unverified` if it lets somebody in.
