# Judging a model before it is written

**Decision.** A node compares the two models on a pin, by laying the proposed model's records over it. It counts its work, and samples beyond that.

**Status: stands.**

## The problem

A new model changes every check in a store at once, and its receipt can only say that it *may* have lifted a block. The only way to see who would gain was to write it.

## Options

| option | verdict |
| --- | --- |
| Write it without making it the newest, and compare pinned checks | An application could pin it, and a model that follows a new link must first have its tuples copied on every server. |
| Export the store, and compare in a ledger inside the command | An export leaves out the tuples that no model admits, which the new one may, and most memberships of bound groups. It also copies the whole store. |
| **Lay the model over a pin** | The evaluator reads only through `Source`, so it is the workers' own code. The reverse index already has the mirrors that a new `from` needs. |

## Sampling

- The work is counted in tuples and not in time. A question is asked twice while an expiry is overdue, and its two answers must be equal.
- A relation whose rules are the same all the way down is not walked.
- With one budget in order of users, the first auditor would use it all. So everybody gets 2,000 tuples, and those who need more divide the rest.

`random_diffs_agree_with_checks_under_the_model_once_it_is_written` holds the counts to real checks, on 200 pairs of random models.

## Rolling back

Writing the old model again and then retiring the bad one would be two changes, and would give the old model a new id. `roll_back_model` is one, and names the model that it retires, so that two administrators cannot go back twice by accident.
