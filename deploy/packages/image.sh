#!/bin/sh
# image.sh BINARY ARCHIVE: writes an OCI image that holds that binary, and no shell or library.
set -eu
umask 022
binary=$1
version=$("$binary" --version | cut -d' ' -f2)
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
root=$work/root

install -D "$binary" "$root/usr/bin/inforce"
install -D -m 644 "$(dirname "$0")/../../LICENSE" "$root/usr/share/doc/inforce/copyright"
install -d -m 1777 "$root/tmp"
# For an identity provider's keys, and for nodes whose https has a public certificate. This
# machine's own bundle will not do, since it may trust private authorities.
mkdir -p "$root/etc/ssl/certs"
cat /usr/share/ca-certificates/mozilla/*.crt >"$root/etc/ssl/certs/ca-certificates.crt"
# A new volume takes its owner from this directory.
install -d -m 700 "$work/data/var/lib/inforce"

layer() { tar --create --sort=name --numeric-owner --mtime="@$(git log -1 --format=%ct)" "$@"; }
layer --file "$work/layer.tar" --directory "$root" --owner=0 --group=0 .
layer --file "$work/data.tar" --directory "$work/data" --owner=7400 --group=7400 ./var/lib/inforce
tar --concatenate --file "$work/layer.tar" "$work/data.tar"

image=$work/image:$version
umoci init --layout "$work/image"
umoci new --image "$image"
umoci raw add-layer --image "$image" "$work/layer.tar"
umoci config --image "$image" --config.user 7400:7400 --config.env PATH=/usr/bin \
    --config.entrypoint inforce --config.cmd --help \
    $(seq -f --config.exposedports=%g/tcp 7400 7403) --config.exposedports=7400/udp \
    --config.label "org.opencontainers.image.version=$version" \
    --config.label "org.opencontainers.image.revision=$(git rev-parse HEAD)"
umoci gc --layout "$work/image"
chmod -R a+rX "$work/image"
layer --file "$2" --directory "$work/image" --owner=0 --group=0 oci-layout index.json blobs
