# The baseline

Commit `d77fe92` is the first version in which the whole job works on real processes: the design as it was given, with no
tuning at the fleet's full size. Later versions are measured against it, with its own binary:

    git worktree add ../baseline d77fe92 && (cd ../baseline && cargo build --release)
    target/release/inforce bench steady storm burst --binary ../baseline/target/release/inforce
