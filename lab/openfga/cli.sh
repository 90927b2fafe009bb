#!/bin/bash
# Drives the fga CLI, in a directory that holds model.json.
set -euo pipefail

# says PATTERN ARGUMENTS: runs fga, and demands the pattern in its output, without white space.
says() {
    local output
    output=$(fga "${@:2}" | tr -d ' \n')
    [[ $output == *$1* ]] || { echo "fga ${*:2}: expected $1 in $output" >&2; return 1; }
}
first_id() { grep -o '[0-9A-Z]\{26\}' | sed -n 1p; }

FGA_STORE_ID=$(fga store create --name cli --model model.json | first_id)
export FGA_STORE_ID
says '"name":"cli"' store get
says "$FGA_STORE_ID" store list
says 'reader:treatsbutnotblocked' model get
says "$(fga model write --file model.json | first_id)" model list

fga tuple write user:ana treats patient:1
fga tuple write user:bo treats patient:1 --condition-name on_shift --condition-context '{"until":17}'
says '"allowed":true' query check user:ana reader patient:1
says '"allowed":true' query check user:ana reader patient:1 --api-url "$CHECK_URL"
says '"allowed":false' query check user:bo reader patient:1 --context '{"hour":20}'
says '"allowed":true' query check user:ana reader chart:1 --contextual-tuple 'patient:1 patient chart:1'
says '["patient:1"]' query list-objects user:ana reader patient
says '"id":"bo"' query list-users --object patient:1 --relation reader --user-filter user --context '{"hour":9}'
says '["reader"]' query list-relations user:ana patient:1 --relation reader --relation blocked
says '"userset":"patient:1#blocked"' query expand reader patient:1
says '"until":17' tuple read --object patient:1

fga store export --output-file store.fga.yaml
fga tuple delete user:ana treats patient:1
says '"allowed":false' query check user:ana reader patient:1
says 'TUPLE_OPERATION_DELETE' tuple changes --type patient
fga store delete --force
if fga store get; then exit 1; fi

unset FGA_STORE_ID
copy=$(fga store import --file store.fga.yaml | first_id)
says '"allowed":true' query check user:ana reader patient:1 --store-id "$copy"
echo done
