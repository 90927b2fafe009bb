# One build of the dependencies

**Decision.** A crate called `workspace-hack` names every feature of every dependency that tests use, so each `cargo test` shares one build of them.
It is only ever a dev-dependency, so what ships is unchanged. `cargo build` and `cargo xtask` each still compile a few crates of their own.

**Status: stands.**

## The problem

Cargo gives a dependency the features that the selected packages ask for. One more feature in `syn` means another `serde_derive`, and
another build of all that uses it. [The review of a6aca4c](review-of-a6aca4c.md) timed a first `cargo test -p inforce-ledger` at 3 minutes and the cluster tests at 8, both after a full build.

We counted the crates from outside the workspace that each command compiles once `cargo xtask test --quick` has run. The counts come from nightly's `--unit-graph`,
where two units are the same if their features, profiles and dependencies are. We did not time them, since the machine was busy.

| command | before | after |
| --- | --- | --- |
| `cargo test -p inforce-ledger` | 40 | 0 |
| `cargo test -p inforce --test cluster` | 51 | 0 |
| `cargo test -p inforce-node` | 57 | 0 |
| `cargo test -p inforce-log` | 71 | 0 |
| `cargo test -p inforce-sim` | 45 | 0 |
| `cargo test -p inforce-index -p inforce-worker` | 21 | 0 |
| `cargo build` | 21 | 17 |
| `cargo xtask` itself | 16 | 16 |
| all of them and `--quick`, from nothing | 627 | 426 |

The price is paid by somebody who only ever tests one crate: from nothing, the ledger's tests compile 212 crates where they compiled 104.

## The options

Only the last was built.

| option | why not |
| --- | --- |
| Cargo's `feature-unification` | It is not stable in 1.95. |
| Declare each feature once, in the workspace | The worker and the SDKs would get them, and the binary would get tokio's `test-util`. Many differences are also in crates that we never name, such as `syn`. |
| Document only `cargo test --workspace FILTER` | After an edit to the ledger it builds the tests of every crate above it, and `-p` stays a trap. |
| `cargo hakari` | It makes the hack a normal dependency, which changes what ships. It is also one more tool to build. |
| **Its idea, as a dev-dependency** | Chosen. The features of the worker and the SDKs' libraries did not change at all. |

The stage `features` compares `cargo tree` for each crate with the workspace's, in 10 s. It also fails if the hack becomes a normal dependency, or lists a crate that nothing else uses.
We saw it fail in each of these ways.

## What is left

- **`cargo build`'s 17** are tokio, `futures` and the crates above them. Tests need `test-util`, which changes tokio's clock, and `cargo build --release` is what we measure.
  We had guessed that this was all. But proptest's default features also changed `bit-vec`, and through it `cel`; nothing used them, so they are off.
- **`cargo xtask`'s 16** are small. If it depended on the hack, it would compile about 170 crates before it printed a line.

## Licences and duplicates

`cargo deny` takes 3 s. Building it takes 160 s of CPU once, beside the other builds, so it is not part of `--quick`. Moving to `toml` 1 removed two duplicates.
[deny.toml](../deny.toml) names the crate that holds us to each of the others. We could drop three more by going back to `parking_lot` 0.12, but would not change every lock in the product for that.
`cargo xtask advisories` has never run to its end, since the machines that we had cannot reach the database.
