#!/bin/bash
# Installs the systemd files as deploy/README.md says, and runs every unit's commands as its user.
#
# It needs root, and works in namespaces of its own, so it leaves nothing on the machine. systemd
# itself does not run here: the units' sandbox, limits and timers are checked, and not exercised.
set -Eeuo pipefail
if [[ $$ != 1 ]]; then
    exec unshare --mount --net --pid --fork --kill-child --mount-proc "$0" "$(realpath "$1")"
fi
binary=$1
deploy=$(realpath "$(dirname "$0")/..")
export PATH=/usr/local/bin:/usr/sbin:/usr/bin:/sbin:/bin:$deploy/../target/tools/bin
trap 'echo "failed at line $LINENO: $BASH_COMMAND"; tail -n 5 /run/rehearsal/*.log' ERR

step() { echo "rehearsal: $*"; }

as() { setpriv --reuid "$1" --regid "$1" --init-groups "${@:2}"; }

eventually() {
    for _ in {1..300}; do "$@" &>eventually.log && return; sleep 0.2; done
    return 1
}

# The command must fail, and say these words.
refused() { ! "${@:2}" &>refused.log && grep -q "$1" refused.log; }

# Runs a unit's commands in order, with its variables.
run_unit() {
    local unit=/etc/systemd/system/inforce-$1.service line
    sed -n 's/^ExecStart=//p' "$unit" | sed 's/%%/%/g; s/\$\$/$/g' | while read -r line; do
        as inforce env -i -C / PATH=$PATH $(sed -n 's/^Environment=//p' "$unit") \
            sh -fc "umask 077; exec $line ${2-}" </dev/null || exit
    done &>>"$1.log"
}

step "a new machine"
for directory in /run /var/lib /var/backups /usr/local/bin /dev/shm; do
    mount -t tmpfs -o mode=755 fresh $directory
done
mkdir /run/rehearsal && cd /run/rehearsal
cp -a /etc etc && mount --bind etc /etc
echo "127.0.0.1 localhost node-1.example" >/etc/hosts
ip link set lo up

step "installing"
"$deploy"/systemd/install.sh "$binary" &>install.log
systemd-sysusers --inline "u nurse -" "m nurse inforce-workers" "u stranger -" &>>install.log
systemd-analyze verify --man=no /etc/systemd/system/inforce-*.{service,timer} &>verify.log
[[ ! -s verify.log ]]
systemd-analyze security --offline=yes --threshold=25 inforce-{node,agent}.service &>security.log

step "certificates and settings, for one machine that is both a node and a server"
{
    inforce cert init --ca ca
    inforce cert issue operator admin --ca ca --out operator
    inforce cert issue node node-1 --ca ca --out /etc/inforce/tls
    inforce cert issue cache web-1 --ca ca --out /etc/inforce/agent-tls
    mkdir /etc/inforce/https
    openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=rehearsal \
        -addext subjectAltName=DNS:node-1.example -addext basicConstraints=CA:false \
        -keyout /etc/inforce/https/key.pem -out /etc/inforce/https/cert.pem
} &>certificates.log
cp /etc/inforce/https/{cert,ca}.pem
for token in root checks; do openssl rand -hex 32 >/etc/inforce/$token.token; done
for file in {node,server}.toml; do
    sed -E '/^ +"node-[2-5]=/d; s/, "https:[^]]*//' "$deploy/systemd/$file" >/etc/inforce/$file
done
sed -i s,inforce/tls,inforce/agent-tls, /etc/inforce/server.toml
share_with_inforce() { chgrp -R inforce /etc/inforce && chmod -R g+rX,o= /etc/inforce; }
share_with_inforce

step "a node and an agent"
admin() { inforce --config /etc/inforce/node.toml "$@" --token-file /etc/inforce/root.token >>admin.log; }
run_unit node &
run_unit agent &
eventually inforce init --config /etc/inforce/node.toml --tls operator
admin grant ana read ward/4

step "only the workers' group reads the region, and only the agent writes it"
region=/dev/shm/inforce/cache
check="inforce check ana read ward/4 --cache $region"
eventually as nurse $check
refused "permission denied" as stranger $check
refused "Permission denied" as nurse tee -a $region </dev/null
refused "Permission denied" as nurse rm -f $region
refused "Permission denied" as nurse cat /etc/inforce/agent-tls/key.pem
refused "Permission denied" as nurse ls /var/lib/inforce-agent
chmod o+x /dev/shm/inforce
refused "permission denied" as stranger $check
admin revoke ana read ward/4
refused "^deny" as nurse $check

step "the doctor, the probe, retention, a backup and the archive"
admin admin appoint upkeep --read --operate
admin admin issue-token upkeep --out /etc/inforce/upkeep.token
admin admin appoint probe --change-under inforce-probe
admin admin issue-token probe --out /etc/inforce/probe.token
share_with_inforce
as inforce inforce doctor --config /etc/inforce/server.toml &>doctor.log
mkdir tight && mount -t tmpfs -o size=570m tight tight && fallocate -l 300M tight/cache
refused "room for the region" inforce doctor --cache tight/cache
run_unit probe "--rounds 1"
run_unit trim
seq -f "%01000g,read,ward/4" 9000 | sed '1i subject,action,resource' >enough-to-seal-a-volume.csv
admin import enough-to-seal-a-volume.csv
admin audit verify
run_unit backup
ls /var/backups/inforce/{*.backup,audit-volumes/*.volume} >backups.log
run_unit archive &
has_archived() { ls /var/backups/inforce/archive/*.log; }
eventually has_archived

step "Prometheus, over https"
cp "$deploy"/monitoring/*.yml . && cp /etc/inforce/https/ca.pem https-ca.pem
echo '[{targets: ["node-1.example:7401"]}]' >nodes.yml
echo '[{targets: ["node-1.example:7402"]}]' >agents.yml
promtool check config prometheus.yml >promtool.log
sed -i s/15s/1s/ prometheus.yml
prometheus --config.file=prometheus.yml --storage.tsdb.path=samples &>prometheus.log &
both_are_up() { promtool query instant http://localhost:9090 "sum(up)" | grep "=> 2 "; }
eventually both_are_up
step "passed"
