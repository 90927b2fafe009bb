#!/bin/bash
# boot.sh DEBIAN.tar SCRIPT: boots a new Debian machine under runc, and runs a script of ours on it.
#
# It needs root. The machine has systemd, no Rust and no network, and finds copies of deploy/ and
# target/dist/ in /media. Nothing of it outlasts the script.
set -euo pipefail
if [[ $$ != 1 ]]; then
    exec unshare --mount --pid --fork --kill-child --mount-proc "$0" "$@"
fi
mount -t tmpfs scratch /mnt
mkdir /mnt/root && tar --extract --numeric-owner --file "$1" --directory /mnt/root
cp -r deploy target/dist /mnt/root/media
cp deploy/tests/machine.json /mnt/config.json

machine=$(basename "$(mktemp -u inforce-XXXXXX)")
runc() { command runc --root /mnt/state "$@" </dev/null; }
trap 'runc delete --force "$machine"' EXIT
runc run --detach --bundle /mnt "$machine"
runc exec "$machine" "/media/$2"
