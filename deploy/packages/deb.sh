#!/bin/sh
# deb.sh BINARY DIRECTORY: writes a Debian package of that binary and the units.
set -eu
umask 022
binary=$1
here=$(dirname "$0")
systemd=$here/../systemd
root=$(mktemp -d)
trap 'rm -rf "$root"' EXIT
chmod 755 "$root"

install -D "$binary" "$root/usr/bin/inforce"
mkdir -p "$root/lib/systemd/system"
cp -r --no-preserve=mode "$systemd"/units/. "$root/lib/systemd/system"
find "$root/lib" -type f -exec sed -i s,/usr/local/bin/,/usr/bin/,g {} +
install -D -m 644 "$systemd/sysusers.conf" "$root/usr/lib/sysusers.d/inforce.conf"
install -D -m 644 "$systemd/tmpfiles.conf" "$root/usr/lib/tmpfiles.d/inforce.conf"
install -D -m 644 "$systemd/udev.rules" "$root/lib/udev/rules.d/60-inforce.rules"
install -D -m 644 "$here/../../LICENSE" "$root/usr/share/doc/inforce/copyright"

install -D -t "$root/DEBIAN" "$here/debian/postinst" "$here/debian/prerm"
sed -e "s/@VERSION@/$("$binary" --version | cut -d' ' -f2)/" \
    -e "s/@ARCHITECTURE@/$(dpkg --print-architecture)/" \
    -e "s/@KILOBYTES@/$(du -sk "$root" | cut -f1)/" \
    "$here/debian/control" >"$root/DEBIAN/control"
dpkg-deb --root-owner-group -Zgzip --build "$root" "$2"
