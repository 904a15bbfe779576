#!/bin/bash
# Follows docs/operations.md with the shipped programs only: 3 queriers, 6 relays and 21 agents,
# each in its own network namespace, where nftables drops a fifth of the datagrams that arrive.
#
#   cargo build && crates/tallyproof/tests/real-fleet.sh target/debug
#
# Needs iproute2, nftables, curl and jq, and either root or unprivileged user namespaces.
set -euo pipefail

if [ $$ != 1 ]; then
  # Run as process 1 of new namespaces, so that every process and link ends with this script.
  PATH="$(realpath "${1:?give the directory that holds the programs}"):$PATH:/usr/sbin" \
    exec unshare --map-root-user --net --mount --pid --fork --kill-child --mount-proc "$0"
fi
mount -t tmpfs tmpfs /run
work=$(mktemp -d)
cd "$work"
trap '[ $? = 0 ] && rm -rf "$work" || echo "FAILED: the logs are in $work"' EXIT

QUERIERS=(q1 q2 q3) RELAYS=(r{1..6}) HOSTS=(till-{01..21})
INFECTED=(till-03 till-11 till-21)
BEHIND_NAT=till-21
QUESTION='"Skimmer" in signatures'

step() { printf '%3d s  %s\n' "$SECONDS" "$*"; }
on() { ip netns exec "$@"; }
start() { on "$1" tallyproof "$2" --config "$3/$2.toml" 2>"$1.log" & }
list() { jq -cn '$ARGS.positional' --args "$@"; }

# machine NAME ADDRESS [NAMESPACE BRIDGE]
machine() {
  local switch=(ip ${3:+-n "$3"})
  ip netns add "$1"
  "${switch[@]}" link add name "$1" type veth peer name eth0 netns "$1"
  "${switch[@]}" link set dev "$1" master "${4:-internet}" up
  ip -n "$1" address add "$2/24" dev eth0
  # Like a physical card, and unlike a plain veth, it splits offloaded packets before they leave.
  ip -n "$1" link set dev eth0 gso_max_segs 1 up
  ip -n "$1" link set dev lo up
  on "$1" nft -f - <<'RULES'
table inet loss {
  chain input {
    type filter hook input priority 0
    meta l4proto udp counter
    meta l4proto udp numgen random mod 100 < 20 counter drop
  }
}
RULES
}

# Whether QUESTION gets a verified, saved and exact answer with just these hosts.
finds() {
  tallyproof ask "$QUESTION" --json >answer.json 2>/dev/null &&
    jq -e --argjson hosts "$(list "$@")" \
      '.exact and .count == ($hosts | length) and (.hosts | sort) == $hosts
       and .error_share == 0 and (.named_relays | map(select(.proven)) == [])' answer.json >/dev/null
}

must() { "$@" || { echo "expected: $*"; cat answer.json; exit 1; }; }

soon() {
  local deadline=$((SECONDS + 90))
  while [ $SECONDS -lt $deadline ]; do "$@" && return; sleep 0.5; done
  must "$@"
}

step "laying the network"
ip link add name internet type bridge
ip address add 198.51.100.254/24 dev internet
ip link set dev internet up
ip link set dev lo up
declare -A address
n=0
for name in "${QUERIERS[@]}" "${RELAYS[@]}" "${HOSTS[@]/$BEHIND_NAT/router}"; do
  address[$name]=198.51.100.$((++n))
  machine "$name" "${address[$name]}"
done
ip -n router link add name lan type bridge
ip -n router address add 192.0.2.1/24 dev lan
ip -n router link set dev lan up
on router sh -c 'echo 1 >/proc/sys/net/ipv4/ip_forward'
on router nft -f - <<'RULES'
table ip nat {
  chain out {
    type nat hook postrouting priority 100
    oifname eth0 masquerade random
  }
}
RULES
machine $BEHIND_NAT 192.0.2.2 router lan
ip -n $BEHIND_NAT route add default via 192.0.2.1

step "creating the fleet, and starting its queriers"
tallyproof init fleet "${address[q1]}" "${address[q2]}" "${address[q3]}" \
  --data-dir data --keepalive-s 5 >/dev/null
for name in "${QUERIERS[@]}"; do start "$name" querier "fleet/$name"; done
export TALLYPROOF_CONFIG=$work/fleet/client.toml
soon tallyproof token list >/dev/null 2>&1
relay_token=$(tallyproof token create carrier --role relay --expires-in 1h)
agent_token=$(tallyproof token create rollout --role agent --expires-in 1h)

# enrol MACHINE TOKEN ARGUMENTS...: enrols with only a token, the URLs and ca.pem from the admin.
enrol() {
  on "$1" env -u TALLYPROOF_CONFIG TALLYPROOF_TOKEN="$2" TALLYPROOF_CA_CERT=fleet/ca.pem \
    TALLYPROOF_URL="https://${address[q1]}:7441,https://${address[q2]}:7441,https://${address[q3]}:7441" \
    tallyproof enrol "${@:3}" --dir "$1" >/dev/null
}

step "enrolling ${#RELAYS[@]} relays"
for name in "${RELAYS[@]}"; do
  enrol "$name" "$relay_token" relay "$name" "${address[$name]}:7442"
  start "$name" relay "$name"
done

step "enrolling ${#HOSTS[@]} agents"
echo 'rule Skimmer { strings: $a = "track2-dump" condition: $a }' >skimmer.yar
enrolling=()
for name in "${HOSTS[@]}"; do
  enrol "$name" "$agent_token" agent --host "$name" --store "s$((10#${name#till-} % 4))" &
  enrolling+=($!)
done
for pid in "${enrolling[@]}"; do wait "$pid"; done
for name in "${HOSTS[@]}"; do
  mkdir "$name/files"
  echo "receipt" >"$name/files/clean"
  cat >>"$name/agent.toml" <<TOML

[facts.yara]
rules = ["../skimmer.yar"]
paths = ["files"]
interval_s = 3
TOML
  start "$name" agent "$name"
done

step "waiting for every host to answer"
QUESTION="!($QUESTION)" soon finds "${HOSTS[@]}"
must finds

step "a file that matches the rule appears on ${INFECTED[*]}"
for name in "${INFECTED[@]}"; do echo "xx track2-dump xx" >"$name/files/updater"; done
soon finds "${INFECTED[@]}"
for _ in {1..10}; do must finds "${INFECTED[@]}"; done
before=$(jq -r .id answer.json)

step "revoking ${INFECTED[0]}, which keeps running"
tallyproof host revoke "${INFECTED[0]}" >/dev/null
must finds "${INFECTED[@]:1}"
must jq -e '.registered == 20' answer.json >/dev/null

step "the router of $BEHIND_NAT gets a new address"
ip -n router address del "${address[router]}/24" dev eth0
ip -n router address add 198.51.100.200/24 dev eth0
soon finds "${INFECTED[@]:1}"

step "replacing relay r1 with r7, while questions continue"
machine r7 198.51.100.201
(
  enrol r7 "$relay_token" relay r7 198.51.100.201:7442
  start r7 relay r7
  tallyproof remove-relay r1 >/dev/null
  kill $(ip netns pids r1)
  sleep 5
) &
replacing=$!
while kill -0 $replacing 2>/dev/null; do must finds "${INFECTED[@]:1}"; sleep 0.2; done
wait $replacing

step "verifying the evidence from before the revocation"
fetch() {
  curl -fsS --noproxy '*' --cacert fleet/ca.pem -H "Authorization: Bearer $reader_token" \
    "https://${address[q2]}:7441$1"
}
reader_token=$(tallyproof token create auditor --role reader)
fetch "/v1/queries/$before/evidence" >evidence.json
fetch /v1/fleet >fleet.json
tallyproof verify evidence.json --fleet fleet.json --json >answer.json
must jq -e '.count == 3 and .registered == 21' answer.json >/dev/null

dropped=$(for name in "${QUERIERS[@]}" "${RELAYS[@]}" "${HOSTS[@]}"; do
  on "$name" nft -j list table inet loss | jq -c '[.. | .counter?.packets? // empty]'
done | jq -s '(map(.[1]) | add) * 100 / (map(.[0]) | add) | round')
must test "$dropped" -ge 17
step "passed, with $dropped% of datagrams dropped"
