#!/bin/sh
# sbom.sh PACKAGE [CARGO_FLAG]...: prints a CycloneDX bill of materials for one of our crates.
#
# cargo-sbom lists what any platform or feature could need, and cargo tree what this build does.
set -eu
built=$(cargo tree --quiet --locked --edges normal --prefix none --package "$@" | cut -d' ' -f1,2 | sort -u)
all=$(cargo-sbom --cargo-package "$1" --output-format cyclone_dx_json_1_6)
printf %s "$all" | jq --arg built "$built" '
    .components |= map(select("\(.name) v\(.version)" | IN($built | split("\n")[])))
    | [.. | ."bom-ref"? // empty] as $kept
    | .dependencies |= map(select(.ref | IN($kept[])) | .dependsOn |= [.[]? | select(IN($kept[]))])
    | del(.metadata.authors)'
