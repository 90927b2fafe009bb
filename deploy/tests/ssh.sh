#!/bin/sh
# ssh HOST COMMAND...: stands in for ssh between the machines of boot.sh, by entering HOST's namespaces.
pid=$(cat "/etc/machines/$1") || exit 255
shift
exec nsenter --target "$pid" --cgroup --ipc --mount --net --pid --uts \
    env -i HOME=/root PATH=/usr/local/bin:/usr/sbin:/usr/bin bash -c "cd; $*"
