#!/bin/bash
# boot.sh DEBIAN.tar PROGRAM [HOST...]: boots new Debian machines under runc, and runs a program on one.
#
# It needs root. Each machine has systemd and no Rust, and their network reaches nothing else. The
# program's machine, admin, finds deploy/ and target/dist/ in /media, and its `ssh` enters each HOST.
# Nothing of them outlasts the program.
set -euo pipefail
if [[ $$ != 1 ]]; then
    exec unshare --mount --net --pid --fork --kill-child --mount-proc "$0" "$@"
fi
debian=$1 program=$2 hosts=("${@:3}")
mount -t tmpfs scratch /mnt
mkdir /mnt/debian && tar --extract --numeric-owner --file "$debian" --directory /mnt/debian
ln -s /dev/null /mnt/debian/etc/systemd/system/prometheus.service
ip link add lan up type bridge

echo "127.0.0.1 localhost" >/mnt/debian/etc/hosts
number=10
for host in admin "${hosts[@]}"; do echo "10.10.0.$((number++)) $host"; done >>/mnt/debian/etc/hosts

# A machine's control groups take its name, and are not ours alone.
prefix=$(basename "$(mktemp -u inforce-XXXXXX)")

# within HOST COMMAND...: runs the command where the machine's first process has the id that runc knows.
# A process can enter only the PID namespaces beneath its own, so the others are beneath admin's.
within() {
    if [[ $1 == admin ]]; then "${@:2}"; return; fi
    nsenter --target "$(</mnt/admin/pid)" --pid unshare --mount-proc "${@:2}"
}

boot() {
    local host=$1 bundle=/mnt/$1 pid address
    mkdir -p "$bundle"/{root,changes,work}
    mount -t overlay -o "lowerdir=/mnt/debian,upperdir=$bundle/changes,workdir=$bundle/work" "$host" "$bundle/root"
    sed "s/@HOST@/$host/" deploy/tests/machine.json >"$bundle/config.json"
    echo "$host" >"$bundle/root/etc/hostname"
    within "$host" runc --root /mnt/state run --detach --bundle "$bundle" --pid-file "$bundle/pid" "$prefix-$host"
    pid=$(<"$bundle/pid") address=$(grep " $host$" /mnt/debian/etc/hosts | cut -d' ' -f1)
    within "$host" ip link add "$host" up master lan type veth peer name eth0 netns "$pid"
    within "$host" nsenter --target "$pid" --net sh -ec "ip address add $address/24 dev eth0; ip link set eth0 up"
    install -D "$bundle/pid" "/mnt/admin/root/etc/machines/$host"
}

halt() {
    for host in "${hosts[@]}" admin; do
        within "$host" runc --root /mnt/state delete --force "$prefix-$host" || true
    done
}

trap halt EXIT
for host in admin "${hosts[@]}"; do boot "$host" </dev/null >&2; done
cp -r deploy target/dist /mnt/admin/root/media
install deploy/tests/ssh.sh /mnt/admin/root/usr/local/bin/ssh
runc --root /mnt/state exec "$prefix-admin" "$program"
