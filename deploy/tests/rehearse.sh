#!/bin/bash
# Installs the Debian package as deploy/README.md says, and runs every unit under systemd.
#
# It changes the machine that it runs on, so boot.sh gives it one of its own.
set -Eeuo pipefail
[[ $0 == /media/* ]] || { echo "run it with boot.sh"; exit 2; }
deploy=/media/deploy
mkdir /run/rehearsal && cd /run/rehearsal
trap 'echo "failed at line $LINENO: $BASH_COMMAND"; tail -n 5 *.log; journalctl -n 40 -u "inforce-*"' ERR

step() { echo "rehearsal: $*"; }

as() { setpriv --reuid "$1" --regid "$1" --init-groups "${@:2}"; }

eventually() {
    for _ in {1..300}; do "$@" &>eventually.log && return; sleep 0.2; done
    return 1
}

# The command must fail, and say these words.
refused() { ! "${@:2}" &>refused.log && grep -q "$1" refused.log; }

main_pid() { systemctl show --value --property MainPID "inforce-$1"; }

step "a new machine, which knows the node's name only from DNS"
eventually systemctl is-system-running --wait
dnsmasq --no-resolv --local=/example/ --host-record=node-1.example,127.0.0.1
echo "127.0.0.1 localhost" >/etc/hosts
echo "nameserver 127.0.0.1" >/etc/resolv.conf

step "installing, which enables nothing"
dpkg --install /media/dist/inforce_*.deb &>install.log
[[ -z $(systemctl list-unit-files --no-legend --state=enabled "inforce-*" || true) ]]
systemd-sysusers --inline "u nurse -" "m nurse inforce-workers" "u stranger -" &>>install.log
systemd-analyze verify --man=no /lib/systemd/system/inforce-*.{service,timer} &>verify.log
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
    sed -E '/^ +"node-[2-5]=/d; s/, "https:[^]]*//' "/usr/share/inforce/$file" >/etc/inforce/$file
done
sed -i s,inforce/tls,inforce/agent-tls, /etc/inforce/server.toml
share_with_inforce() { chgrp -R inforce /etc/inforce && chmod -R g+rX,o= /etc/inforce; }
share_with_inforce

step "a node and an agent"
admin() { inforce --config /etc/inforce/node.toml "$@" --token-file /etc/inforce/root.token >>admin.log; }
systemctl --quiet enable --now inforce-node inforce-agent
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

step "the binary loads none of the host's modules for names"
cp /etc/nsswitch.conf .
echo "hosts: myhostname [NOTFOUND=return UNAVAIL=return] files dns" >/etc/nsswitch.conf
admin status
cp nsswitch.conf /etc

step "the sandbox holds, and systemd restarts what dies"
for unit in node agent; do
    pid=$(main_pid $unit)
    grep -qP '^Seccomp:\t2' "/proc/$pid/status"
    grep -qP '^CapBnd:\t0+$' "/proc/$pid/status"
    [[ $(findmnt --task "$pid" --noheadings --output VFS-OPTIONS /) == ro,* ]]
    kill -KILL "$pid"
done
admin grant ana read ward/4
eventually as nurse $check
systemctl stop inforce-agent
refused "^refused" as nurse $check
systemctl start inforce-agent
eventually as nurse $check

step "the doctor, the probe, retention, a backup and the archive"
admin admin appoint upkeep --read --operate
admin admin issue-token upkeep --out /etc/inforce/upkeep.token
admin admin appoint probe --change-under inforce-probe
admin admin issue-token probe --out /etc/inforce/probe.token
share_with_inforce
as inforce inforce doctor --config /etc/inforce/server.toml &>doctor.log
mkdir tight && mount -t tmpfs -o size=570m tight tight && fallocate -l 300M tight/cache
refused "room for the region" inforce doctor --cache tight/cache
as inforce inforce probe --config /etc/inforce/server.toml --rounds 1 &>probe.log
systemctl start inforce-probe inforce-trim
seq -f "%01000g,read,ward/4" 9000 | sed '1i subject,action,resource' >enough-to-seal-a-volume.csv
admin import enough-to-seal-a-volume.csv
admin audit verify
systemctl start inforce-backup
ls /var/backups/inforce/{*.backup,audit-volumes/*.volume} >backups.log
systemctl --quiet enable --now inforce-archive inforce-{backup,trim}.timer
has_archived() { ls /var/backups/inforce/archive/*.log; }
eventually has_archived
for unit in inforce-{probe,archive,backup.timer,trim.timer}; do systemctl --quiet is-active $unit; done

step "a unit that fails raises the alarm"
rm /etc/inforce/upkeep.token
refused "Job for inforce-trim.service failed" systemctl start inforce-trim
eventually journalctl --priority alert --grep "inforce-trim.service has failed"

step "Prometheus, over https"
cp "$deploy"/monitoring/*.yml . && cp /etc/inforce/https/ca.pem https-ca.pem
echo '[{targets: ["node-1.example:7401"]}]' >nodes.yml
echo '[{targets: ["node-1.example:7402"]}]' >agents.yml
promtool check config prometheus.yml >promtool.log
sed -i s/15s/1s/ prometheus.yml
systemctl stop prometheus
prometheus --config.file=prometheus.yml --storage.tsdb.path=samples &>prometheus.log &
both_are_up() { promtool query instant http://localhost:9090 "sum(up)" | grep "=> 2 "; }
eventually both_are_up

step "removing the package keeps the data, which the archive's install.sh takes over"
dpkg --purge inforce &>purge.log
[[ $(main_pid node) == 0 && ! -e /usr/bin/inforce ]]
tar --extract --file /media/dist/inforce-[0-9]*-linux.tar.gz
inforce/systemd/install.sh inforce/inforce &>install.log
systemctl daemon-reload
systemctl start inforce-node inforce-agent
eventually as nurse $check
step "passed"
