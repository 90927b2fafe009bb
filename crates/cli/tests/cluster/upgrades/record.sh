#!/bin/bash
# Makes a fixture for later releases' tests: the disks, the backup and the archive that a release wrote, and
# what it answered. The fixture is RELEASE.tar.xz, beside this script.
#
#     record.sh BINARY RELEASE
#
# The clock is set to 2 days in January 2026, and a test must set it back there, so nothing expires.
# The fixture holds no key. Its only secrets are 2 tokens of a cluster that no longer exists.
set -euo pipefail
binary=$(realpath "$1")
here=$(realpath "$(dirname "$0")")
fixture=$here/$2.tar.xz
[[ ! -e $fixture ]] || { echo "$fixture stands for that release's disks: never record it again" >&2; exit 1; }
work=$(mktemp -d) && cd "$work"
stop() { kill $(jobs -p) 2>/dev/null || true; wait; }
trap 'stop; rm -r "$work"' EXIT

cc -shared -fPIC "$here"/../expiry/clock.c -o clock.so
export AHEAD=$work/ahead INFORCE_CLUSTER=$work/cluster
back_then=(env LD_PRELOAD="$work/clock.so" "$binary")
inforce() { "${back_then[@]}" "$@"; }
set_clock() { echo $(($(date -d "$1" +%s) - $(date +%s))) >ahead.new && mv ahead.new ahead; }
field() { python3 -c "import json, sys; print(json.load(sys.stdin)$1)"; }
await() { timeout 60 bash -c "until $1; do sleep 0.2; done"; }
api() { curl -fsS -H "$bearer" -H "Content-Type: application/json" -X "$1" "$url$2" ${3:+-d "$3"}; }

# Exit code 3 says that a removal is in force, but that its receipt is not a clean one.
remove() { inforce "$@" || [[ $? == 3 ]]; }

grants() {
    inforce define-role carer-$1 read write
    inforce set-parent chart/$1 ward/$1
    inforce grant nurses-$1 carer-$1 ward/$1 --id key-$1 --reason "day $1"
    for person in ana bo cy; do inforce join $person-$1 nurses-$1; done
    inforce suspend bo-$1
    remove revoke-all cy-$1
    inforce grant locum-$1 read chart/$1 --expires 2026-02-01T00:00:00Z
}

# Of 2 accesses, one is reviewed.
administration() {
    inforce admin appoint maria-$1 --read --change-under ward/$1 --outside-directory
    inforce admin issue-token maria-$1 --out maria-$1.token
    inforce grant maria-$1 break-glass:read ward/$1
    for resource in ward/$1 chart/$1; do
        access=$(inforce break-glass open read $resource --reason unconscious --token-file maria-$1.token --json)
    done
    inforce break-glass review "$(field '["position"]' <<<"$access")" --unjustified --note "not her patient"
}

provisioning() {
    user=$(api POST /scim/v2/Users "{\"userName\": \"di-$1\", \"externalId\": \"$1\"}" | field '["id"]')
    api POST /scim/v2/Groups "{\"displayName\": \"porters-$1\", \"members\": [{\"value\": \"$user\"}]}"
    api POST /scim/v2/Users "{\"userName\": \"ed-$1\", \"active\": false}"
    inforce admin appoint sub-of-di-$1 --read --user di-$1
}

# Di treats through the bound group, Flo under a condition, and Gus leaves a tombstone.
tuples() {
    inforce store create store-$1
    inforce model write store-$1 "$here/model.json"
    inforce store bind store-$1 member
    write() { inforce grant "${@:2}" --store store-$1; }
    write $1 "group:porters-$1#member" treats patient:1
    write $1 user:flo treats patient:1 --condition on_site --context '{"network": "10.0.0.0/8"}'
    write $1 user:locum-$1 treats patient:1 --expires 2026-02-01T00:00:00Z
    write $1 'user:*' treats patient:2
    # A block is unverified for as long as the binding is being copied.
    remove grant user:gus-$1 blocked patient:2 --store store-$1
    remove revoke-all gus-$1
}

# A model is rolled back, and a relation is kept in the application's rows.
models() {
    inforce store create rows-$1
    for _ in 1 2; do inforce model write rows-$1 "$here/model.json"; done
    remove model rollback rows-$1
    inforce store supply rows-$1 patient#blocked
}

# Requests that are too large for one entry. Jo is deactivated by hand after thousands of other changes.
large_requests() {
    api POST /scim/v2/Users "{\"userName\": \"Jo-$1\"}"
    {
        seq -f "{\"op\": \"grant\", \"subject\": \"temp-$1-%g\", \"action\": \"read\", \"resource\": \"ward/7\"}" 4000
        seq -f "{\"op\": \"join\", \"subject\": \"firm-$1\", \"group\": \"agency-$1-%g\"}" 2500
        echo "{\"op\": \"join\", \"subject\": \"Jo-$1\", \"group\": \"scim/deactivated\"}"
    } >hires.jsonl
    remove apply hires.jsonl --id hires-$1
    seq -f "{\"op\": \"revoke_all\", \"subject\": \"temp-$1-%g\"}" 3900 >leavers.jsonl
    remove apply leavers.jsonl
    remove revoke-all firm-$1
}

# Each of these undoes an earlier change.
reversals() {
    inforce join kim-$1 nurses-$1
    inforce set-parent bed/$1 ward/$1
    inforce grant kim-$1 read desk/$1
    inforce suspend kim-$1
    inforce resume kim-$1
    remove leave kim-$1 nurses-$1
    remove unset-parent bed/$1 ward/$1
    remove revoke kim-$1 read desk/$1
    inforce admin appoint lee-$1 --read --outside-directory
    inforce admin issue-token lee-$1 --out lee-$1.token
    inforce admin revoke-token lee-$1 "$(grep -oE '[0-9]+' lee-$1.token | head -n 1)"
    inforce admin dismiss lee-$1
    user=$(api POST /scim/v2/Users "{\"userName\": \"max-$1\"}" | field '["id"]')
    api PUT "/scim/v2/Users/$user" "{\"userName\": \"maxi-$1\"}"
    api PATCH "/scim/v2/Users/$user" '{"Operations": [{"op": "replace", "path": "active", "value": false}]}'
    api DELETE "/scim/v2/Users/$user"
    # A refusal is logged too.
    ! inforce grant kim-$1 read ward/9 --token-file maria-$1.token || exit 1
}

# A team has a store of its own, which names only its groups. Another store is copied, and deleted.
teams() {
    inforce store create cafe-$1
    older=$(inforce model write cafe-$1 "$here/model.json" --json | field '["created"]')
    inforce model write cafe-$1 "$here/model.json"
    remove model retire cafe-$1 "$older"
    inforce store bind cafe-$1 member --groups group/cafe-
    inforce admin appoint nia-$1 --own-store cafe-$1 --outside-directory
    inforce join ola-$1 group/cafe-staff
    inforce grant group:cafe-staff#member treats patient:1 --store cafe-$1
    inforce grant user:pat treats patient:1 --store cafe-$1
    remove revoke user:pat treats patient:1 --store cafe-$1

    inforce store create copy-$1
    change() { echo "$1" >change.jsonl && remove apply change.jsonl; }
    change "{\"op\": \"close_store\", \"store\": \"copy-$1\"}"
    inforce model write copy-$1 "$here/model.json"
    change "{\"op\": \"open_store\", \"store\": \"copy-$1\"}"
    change "{\"op\": \"add_people\", \"users\": [\"quin-$1\"]}"
    inforce store bind copy-$1 member
    remove store unbind copy-$1
    inforce store supply copy-$1 patient#blocked
    remove store unsupply copy-$1 patient#blocked --lift-lockout
    remove store delete copy-$1
}

# Of 2 servers that enrol, one has a scope and holds, and the other is revoked.
servers() {
    node=$(api GET /v1/status | field '["nodes"][0]["address"]')
    inforce cert tokens till-$1 --out tokens --stores cafe-$1 --holds
    inforce cert tokens lost-$1 unused-$1 --out tokens
    for server in till-$1 lost-$1; do
        for _ in enrols renews; do
            inforce cert enrol --tls "$server" --node "node-1=$node" --enrol-token-file "tokens/$server.token"
        done
    done
    inforce cert scope east-$1 --relays --stores cafe-$1 --grants
    inforce cert revoke-server lost-$1 --allow-unknown
    inforce cert issue cache stolen-$1 --out stolen-$1 --ca cluster/ca
    inforce cert revoke stolen-$1/cert.pem
    inforce admin ceiling "300$1"
}

# A source owns a relation, and another is dropped. The server goes on record for a session.
sources() {
    inforce store create rota-$1
    inforce model write rota-$1 "$here/model.json"
    send() { api POST /v1/changes "{\"id\": \"$1\", \"changes\": [$2]}" | field '["position"]'; }
    for relation in treats blocked; do
        local source="\"source\": \"$relation-$1\"" store="\"store\": \"rota-$1\""
        local tuple="$store, \"user\": \"user:rae-$1\", \"relation\": \"$relation\", \"object\": \"patient:1\""
        claim=$(send "claim-$relation-$1" \
            "{\"op\": \"claim_source\", $source, $store, \"relations\": [\"patient#$relation\"], \"mapping\": \"m\"}")
        send "advance-$relation-$1" \
            "{\"op\": \"advance_source\", $source, \"claim\": $claim, \"lsn\": \"0/10\"}, {\"op\": \"write_tuple\", $tuple}"
    done
    remove source drop blocked-$1
    inforce hold ana-$1 read chart/$1 --cache "$(field '["servers"][0]["cache"]' <cluster/cluster.json)" -- true
}

changes() {
    local kinds=(grants administration provisioning tuples models large_requests reversals teams servers sources)
    for kind in "${kinds[@]}"; do $kind $1; done
}

# Hal has so many tuples that the sweep needs several entries, and the backup must come before the last.
back_up_before_the_sweep_ends() {
    local entries=6 tuples_an_entry=5000
    local tuple='{"op": "write_tuple", "store": "store-1", "user": "user:hal", "relation": "%s", "object": "patient:%s"}\n'
    printf "$tuple" blocked 2 >hal.jsonl
    printf "$tuple" $(seq -f 'treats %g' $((entries * tuples_an_entry))) >>hal.jsonl
    inforce apply hal.jsonl
    # The command fetches the sealed segments, but starts too slowly for the race that follows.
    inforce backup backups/earlier
    position=$(curl -fsS --parallel --parallel-immediate --no-progress-meter \
        -H "$bearer" --json '{"id": "hal", "changes": [{"op": "revoke_all", "subject": "hal"}]}' \
        -o offboarded.json "$url/v1/changes" \
        --next -f -H "$bearer" -w '%header{inforce-position}' -o backups/backup "$url/v1/backup")
    local between=$((position - $(field '["position"]' <offboarded.json)))
    ((0 < between && between <= entries)) || { echo "the backup missed the sweep: record again" >&2; exit 1; }
}

set_clock 2026-01-01T12:00:00Z
"${back_then[@]}" up --dir cluster --servers 1 >up.log &
await '[[ -e cluster/cluster.json ]]'
url=$(field '["nodes"][0]["url"]' <cluster/cluster.json)
bearer="Authorization: Bearer $(cat cluster/token)"
mkdir backups answers
"${back_then[@]}" archive backups &
await 'compgen -G "backups/archive/*.log"'

# Each kind of change is made twice. The backup, and the snapshot of the node that gives it, have the first.
# Only the logs and the archive have the second.
changes 1
# A new day seals the audit trail's first segment.
set_clock 2026-01-02T12:00:00Z
inforce grant visitor read chart/1 --expires 1s
back_up_before_the_sweep_ends
await 'compgen -G "backups/audit-volumes/*"'
changes 2

# Until the trail says when its last entry was in force, and the archive has that too.
sleep 3
api GET /v1/export >answers/grants.csv
for store in {store,cafe,rota}-{1,2}; do inforce export --store $store >answers/$store.jsonl; done
api GET /v1/status >answers/status.json
api GET /v1/sources >answers/sources.json
# Hal's entries in the trail are long, and the hashes of the later ones stand for them.
audit=(/v1/audit?oldest_first=true\&{limit=30,after=$position})
for path in "${audit[@]}" /v1/{stores,administrators,break-glass{,?reviewed=true}} /scim/v2/{Users,Groups}; do
    echo "$path $(api GET "$path")"
done >answers/replies.txt
stop
cp cluster/ca/ca.pem authority.pem
tar cJf "$fixture" --owner 0 --group 0 answers authority.pem maria-?.token -C backups backup archive audit-volumes -C ../cluster data
echo "recorded $fixture"
