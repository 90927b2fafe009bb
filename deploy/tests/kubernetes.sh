#!/bin/bash
# kubernetes.sh COMMAND…: runs a command beside a real Kubernetes API server and its controllers.
#
# All get namespaces of their own, so they reach no other network, and end with the command.
set -euo pipefail
[[ $$ == 1 ]] || exec unshare --mount --net --pid --fork --kill-child --mount-proc "$0" "$@"
mount -t tmpfs tmpfs /run
work=/run/kubernetes
mkdir $work
export KUBECONFIG=$work/config HOME=$work TMPDIR=/run no_proxy='*' NO_PROXY='*'
ip link set lo up
printf '127.0.0.1 localhost kubernetes.default.svc\n' >$work/hosts
mount --bind $work/hosts /etc/hosts

openssl req -x509 -newkey rsa:2048 -nodes -subj /CN=kubernetes -keyout $work/key.pem \
    -addext subjectAltName=DNS:kubernetes.default.svc -addext basicConstraints=critical,CA:FALSE \
    -out $work/cert.pem 2>$work/openssl.log
echo admin,admin,admin,system:masters >$work/tokens.csv
{
    kubectl config set-cluster test --server=https://kubernetes.default.svc \
        --certificate-authority=$work/cert.pem
    kubectl config set-credentials admin --token=admin
    kubectl config set-context test --cluster=test --user=admin
    kubectl config use-context test
} >/dev/null

etcd --data-dir $work/etcd &>$work/etcd.log &
kube-apiserver --etcd-servers=http://127.0.0.1:2379 --bind-address=127.0.0.1 --secure-port=443 \
    --advertise-address=192.0.2.1 --service-cluster-ip-range=10.0.0.0/24 \
    --tls-cert-file=$work/cert.pem --tls-private-key-file=$work/key.pem \
    --authorization-mode=RBAC --token-auth-file=$work/tokens.csv --allow-privileged \
    --service-account-issuer=https://kubernetes.default.svc.cluster.local \
    --service-account-key-file=$work/key.pem --service-account-signing-key-file=$work/key.pem \
    &>$work/apiserver.log &
until kubectl get --raw /readyz &>/dev/null; do
    ((SECONDS < 120)) || { tail $work/*.log; exit 1; }
    sleep 0.2
done
kube-controller-manager --kubeconfig="$KUBECONFIG" --leader-elect=false --secure-port=0 \
    --root-ca-file=$work/cert.pem &>$work/controllers.log &
"$@"
