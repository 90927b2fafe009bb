#!/bin/sh
# Installs a binary, the units, and their user and directories. It starts and enables nothing.
set -eu
binary=${1:?give the path of the inforce binary}
here=$(dirname "$0")

install "$binary" /usr/local/bin/inforce
cp -r "$here"/units/. /etc/systemd/system/
install -D -m 644 "$here"/sysusers.conf /etc/sysusers.d/inforce.conf
install -D -m 644 "$here"/tmpfiles.conf /etc/tmpfiles.d/inforce.conf
install -D -m 644 "$here"/udev.rules /etc/udev/rules.d/60-inforce.rules
systemd-sysusers inforce.conf
systemd-tmpfiles --create inforce.conf
if [ -S /run/udev/control ]; then
    udevadm control --reload
    udevadm trigger --sysname-match='ptp*' --sysname-match=vmclock0 || true
fi
