# A worker that ran as root answered from the region of whoever came first to `/dev/shm`

State: mended.

**How it showed.** Independent testing of a1a4c50e made the cache's directory as another user before the agent did, with a region of that user's own cluster. Root's check allowed what only that cluster had granted.

**Cause.** A worker believes such an owner if the region has one of the worker's groups. Root can read it without a group, and so believed everybody.

**Fix.** Root needs the group too, unless the owner is the account `inforce` of `/etc/passwd`, which the package makes and only root can. Demanding the group alone would have broken `inforce check` for root on every packaged server. Believing any system account would have included the web server's.

**Test.** `local_users::root_believes_whoever_came_first_only_by_its_group_or_as_the_packages_account`.

**Cost.** Root needs the region's group if the agent runs as another user, and in a container that mounts the directory under its own `/dev/shm`.
