#!/bin/sh
# unpack.sh PACKAGE PROGRAM...: makes a Debian package's programs runnable from target/tools/bin.
#
# It needs no root. apt only downloads, with lists of its own, and no package's scripts are run.
set -eu
package=$1
shift
tools=$(realpath -m target/tools)
root=$tools/debian/$package
debs=$tools/debian/$package.debs

rm -rf "$root" "$debs"
mkdir -p "$tools/bin" "$tools/apt/lists/partial" "$debs/partial"
cat >"$tools/apt/apt.conf" <<CONF
Dir::State::Lists "$tools/apt/lists";
Dir::Cache "$tools/apt";
Debug::NoLocking true;
APT::Sandbox::User "$(id -un)";
#clear APT::Update;
CONF
apt() { apt-get -qq --config-file "$tools/apt/apt.conf" "$@"; }
apt update
apt install --download-only --reinstall --no-install-recommends -o "Dir::Cache::Archives=$debs" "$package"
for deb in "$debs"/*.deb; do dpkg-deb --extract "$deb" "$root"; done
rm -r "$debs"

# Only these programs see the unpacked libraries, which may be newer than the machine's.
libraries=$(find "$root" -name 'lib*.so*' -printf '%h:\n' | sort -u | tr -d '\n')
for program; do
    wrapper=$tools/bin/$(basename "$program")
    printf '#!/bin/sh\nLD_LIBRARY_PATH="%s" exec "%s" "$@"\n' "${libraries%:}" "$root/$program" >"$wrapper"
    chmod +x "$wrapper"
done
