#!/bin/bash
# test-image.sh ARCHIVE: runs a node, an agent and each command in a container of its own, under runc.
#
# It needs root. The containers share one network namespace, and one directory as their volume.
set -Eeuo pipefail
if [[ $$ != 1 ]]; then
    exec unshare --mount --net --pid --fork --kill-child --mount-proc "$0" "$(realpath "$1")"
fi
mount -t tmpfs scratch /mnt
mkdir /mnt/image && tar --extract --file "$1" --directory /mnt/image
cd /mnt
ip link set lo up
trap 'echo "failed at line $LINENO: $BASH_COMMAND"; tail -n 5 /mnt/*.log' ERR
trap 'runc --root state list --quiet | xargs -rn 1 runc --root state delete --force' EXIT

umoci unpack --image "image:$(umoci list --layout image)" unpacked
[[ $(find unpacked/rootfs -type f -executable) == unpacked/rootfs/usr/bin/inforce ]]
cp -a unpacked/rootfs/var/lib/inforce volume

# The image's entry point and user, with a root that is read-only and no capabilities.
inforce() {
    local bundle
    bundle=$(mktemp -d /mnt/inforce-XXXXXX)
    jq '.process |= (.args = [.args[0]] + $ARGS.positional | .terminal = false | .capabilities = {}
            | .cwd = "/var/lib/inforce")
        | .root = {path: "/mnt/unpacked/rootfs", readonly: true}
        | .linux.namespaces |= map(select(.type != "network"))
        | .mounts += [{destination: "/var/lib/inforce", source: "/mnt/volume", options: ["bind"]}]' \
        unpacked/config.json --args -- "$@" >"$bundle/config.json"
    runc --root state run --bundle "$bundle" "$(basename "$bundle")" </dev/null
}

eventually() {
    for _ in {1..300}; do "$@" &>eventually.log && return; sleep 0.2; done
    return 1
}

{
    inforce cert init --ca ca
    for role in operator node cache; do inforce cert issue $role $role-1 --ca ca --out $role; done
    openssl rand -hex 32 | install -m 600 -o 7400 /dev/stdin volume/token
} &>certificates.log
node=node-1=127.0.0.1:7400
inforce node --tls node --peer $node --data node-data --listen 127.0.0.1:7400 --http 127.0.0.1:7401 \
    --token-file token &>node.log &
inforce agent --tls cache --node $node --data agent-data --cache region/cache &>agent.log &
eventually inforce init --tls operator --peer $node

admin=(--url http://127.0.0.1:7401 --token-file token)
check() { inforce check ana read ward/4 --cache region/cache --wait 30s || true; }
inforce grant ana read ward/4 "${admin[@]}"
[[ $(check) == allow ]]
inforce revoke ana read ward/4 "${admin[@]}"
[[ $(check) == deny ]]
echo "the image: passed"
