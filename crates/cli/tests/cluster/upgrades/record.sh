#!/bin/bash
# Makes a fixture for the next release's tests: the disks and a backup that a release wrote, and what it answered.
#
#     record.sh BINARY NAME.tar.gz
#
# The clock is set to 2 days in January 2026, and a test must set it back there, so nothing expires.
# The fixture holds no key. Its only secrets are 2 tokens of a cluster that no longer exists.
set -euo pipefail
binary=$(realpath "$1") fixture=$(realpath "$2") here=$(realpath "$(dirname "$0")")
work=$(mktemp -d) && cd "$work"
trap 'kill $(jobs -p) 2>/dev/null || true; wait; rm -r "$work"' EXIT

cc -shared -fPIC "$here"/../expiry/clock.c -o clock.so
export AHEAD=$work/ahead INFORCE_CLUSTER=$work/cluster
set_clock() { echo $(($(date -d "$1" +%s) - $(date +%s))) >ahead.new && mv ahead.new ahead; }
inforce() { LD_PRELOAD=$work/clock.so "$binary" "$@"; }
field() { python3 -c "import json, sys; print(json.load(sys.stdin)$1)"; }
api() {
    curl -fsS -H "Authorization: Bearer $(cat cluster/token)" -H "Content-Type: application/json" \
        -X "$1" "$(field '["nodes"][0]["url"]' <cluster/cluster.json)$2" ${3:+-d "$3"}
}

up() {
    rm -f cluster/cluster.json
    LD_PRELOAD=$work/clock.so "$binary" up --dir cluster --servers 1 >up.log &
    until [[ -e cluster/cluster.json ]]; do sleep 0.2; done
}
down() { kill $! && wait; }

# Each kind of change, once before the snapshot and once after it, where only the log has it.
changes() {
    inforce define-role carer-$1 read write
    inforce set-parent chart/$1 ward/$1
    inforce grant nurses-$1 carer-$1 ward/$1 --id key-$1 --reason "day $1"
    for person in ana bo cy; do inforce join $person-$1 nurses-$1; done
    inforce suspend bo-$1
    inforce revoke-all cy-$1
    inforce grant locum-$1 read chart/$1 --expires 2026-02-01T00:00:00Z
    inforce admin appoint maria-$1 --read --change-under ward/$1
    inforce admin issue-token maria-$1 --out maria-$1.token
    user=$(api POST /scim/v2/Users "{\"userName\": \"di-$1\", \"externalId\": \"$1\"}" | field '["id"]')
    api POST /scim/v2/Groups "{\"displayName\": \"porters-$1\", \"members\": [{\"value\": \"$user\"}]}"
    api POST /scim/v2/Users "{\"userName\": \"ed-$1\", \"active\": false}"
}

set_clock 2026-01-01T12:00:00Z
INFORCE_SNAPSHOT_EVERY=5 up
changes 1
# A new day seals the audit trail's first segment.
set_clock 2026-01-02T12:00:00Z
inforce grant visitor read chart/1 --expires 1s
for round in {1..10}; do inforce grant filler read filler/$round && sleep 0.3; done
down

up
changes 2

# Until the trail says when its last entry was in force.
sleep 1
mkdir answers
api GET /v1/export >answers/export.csv
api GET "/v1/audit?oldest_first=true" >answers/audit.json
api GET /v1/administrators >answers/administrators.json
api GET /scim/v2/Users >answers/users.json
api GET /scim/v2/Groups >answers/groups.json
inforce backup backup
down
tar czf "$fixture" --owner 0 --group 0 answers backup audit-volumes maria-?.token -C cluster data
