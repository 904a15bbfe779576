#!/bin/bash
# Checks a running fleet's API against its own OpenAPI document, and its metrics and alert rules.
#
#   cargo build && crates/tallyproof/tests/api-conformance.sh target/debug
#
# Needs schemathesis (from pip), promtool (Debian's prometheus package) and curl.
set -euo pipefail

PATH="$(realpath "${1:?give the directory that holds the programs}"):$PATH"
alerts=$(realpath "$(dirname "$0")/../../../packaging/alerts.yml")
work=$(mktemp -d)
cd "$work"
trap 'kill $(jobs -p) 2>/dev/null; wait; rm -rf "$work"' EXIT

port=$((22000 + RANDOM % 1000))
url=https://127.0.0.1:$port
tallyproof init fleet 127.0.0.1:{$port,$((port + 1)),$((port + 2))} --data-dir data >/dev/null
export TALLYPROOF_CONFIG=fleet/client.toml TALLYPROOF_LOG=error
for name in q1 q2 q3; do tallyproof querier --config fleet/$name/querier.toml & done
curl -fs --retry 30 --retry-delay 1 --retry-all-errors --cacert fleet/ca.pem $url/readyz
tallyproof enrol relay r1 127.0.0.1:$((port + 3)) --dir r1
tallyproof relay --config r1/relay.toml &
tallyproof enrol agent --host h1 --store s1 --dir h1
tallyproof agent --config h1/agent.toml &
header="Authorization: Bearer $(tallyproof token create schemathesis --role admin)"

# Most random strings are neither CEL nor signed, so the API rightly refuses input that fits the
# schema.
schemathesis run $url/openapi.json --tls-verify fleet/ca.pem --header "$header" \
  --checks all --exclude-checks positive_data_acceptance --max-examples "${EXAMPLES:-50}"

curl -fsS --cacert fleet/ca.pem -H "$header" $url/metrics | promtool check metrics
promtool check rules "$alerts"
promtool test rules "${alerts%.yml}.test.yml"
