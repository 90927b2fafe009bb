#!/bin/sh
# Installs a binary, the units, and their user and directories. It starts and enables nothing.
set -eu
binary=${1:?give the path of the inforce binary}
here=$(dirname "$0")

install "$binary" /usr/local/bin/inforce
cp -r "$here"/units/. /etc/systemd/system/
install -D -m 644 "$here"/sysusers.conf /etc/sysusers.d/inforce.conf
install -D -m 644 "$here"/tmpfiles.conf /etc/tmpfiles.d/inforce.conf
systemd-sysusers inforce.conf
systemd-tmpfiles --create inforce.conf
