#!/bin/bash
# Installs the Debian package, and tries each unit's sandbox, restarts and alarms under systemd.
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
systemd-analyze security --offline=yes --threshold=25 inforce-{node,relay,agent}.service &>security.log

step "a node and an agent, on one machine"
inforce setup cluster node-1=node-1.example >setup.log
put() { rsync -a --chown=inforce: "$@" /etc/inforce; }
admin() { inforce --config cluster/operator.toml "$@" >>admin.log; }
put cluster/{nodes,node-1,servers,upkeep}/
systemctl --quiet enable --now inforce-node
admin init
admin cert tokens web-1 --out .
mv web-1.token enrol.token && put enrol.token
systemctl --quiet enable --now inforce-agent
admin grant ana read ward/4

step "only the workers' group reads the region, and only the agent writes it"
region=/dev/shm/inforce/cache
check="inforce check ana read ward/4 --cache $region"
eventually as nurse $check
refused "permission denied" as stranger $check
refused "Permission denied" as nurse tee -a $region </dev/null
refused "Permission denied" as nurse rm -f $region
refused "Permission denied" as nurse cat /var/lib/inforce-agent/tls/key.pem
refused "Permission denied" as nurse cat /etc/inforce/checks.token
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
admin admin appoint upkeep --read --operate --outside-directory
admin admin issue-token upkeep --out upkeep.token
admin admin appoint probe --change-under inforce-probe --outside-directory
admin admin issue-token probe --out probe.token
put {upkeep,probe}.token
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
cp "$deploy"/monitoring/*.yml . && cp cluster/operator/ca.pem https-ca.pem
echo '[{targets: ["node-1.example:7401"]}]' >nodes.yml
echo '[{targets: ["node-1.example:7402"]}]' >agents.yml
promtool check config prometheus.yml >promtool.log
sed -i s/15s/1s/ prometheus.yml
prometheus --config.file=prometheus.yml --storage.tsdb.path=samples &>prometheus.log &
both_are_up() { promtool query instant http://localhost:9090 "sum(up)" | grep "=> 2 "; }
eventually both_are_up
sees_the_probe() { promtool query instant http://localhost:9090 inforce_agent_probe_stale | grep "=> 0 "; }
eventually sees_the_probe

step "removing the package keeps the data, which the archive's install.sh takes over"
dpkg --purge inforce &>purge.log
[[ $(main_pid node) == 0 && ! -e /usr/bin/inforce ]]
tar --extract --file /media/dist/inforce-[0-9]*-linux.tar.gz
inforce/systemd/install.sh inforce/inforce &>install.log
systemctl daemon-reload
systemctl start inforce-node inforce-agent
eventually as nurse $check
step "passed"
