# Kubernetes: a chart, and enrolment by service account

**The problem.** The manifests had never been applied. They needed a privileged namespace, a `hostPath` in every application, and a token put on each machine by hand, so an autoscaler could add no server.

## Who believes a pod's token

| option | for | against |
| --- | --- | --- |
| A broker in each Kubernetes cluster, which asks TokenReview and then calls `cert tokens` | It notices a deleted pod, and the nodes need not reach the API server. | It needs the right `operate`, which can appoint anybody. Every site would hold as much as the root token. We had planned this before we read that right again. |
| The nodes ask TokenReview | It notices a deleted pod. | The nodes need a role and a credential in every cluster, and each stranger's request reaches an API server. |
| **The nodes check the signature** | It is the code that administrators' tokens use, with its cache of keys and its limit on fetches. It needs no role. | A deleted pod's token works for up to 10 minutes more. |

## A pod's name

The pod's own name looked natural, but a team chooses it, and a scope belongs to a name: a pod called `web-17` would change that server's scope. The log also keeps scopes for only 50,000 names, and a Deployment makes new ones for ever.
So the operator names an account's servers, and a pod picks one of 32 numbers by the hash of its host name. A name serves 64 caches, which allows about 1,000 pods for an account. The log keeps only a name's last 64 keys, so a pod renews by enrolling again.

At first there were 256 numbers, and an enrolment set only its own name's scope. A second reader saw that a key kept from an old pod then outlasted a narrowing. Now it sets all of the account's, and 32 names leave room for 1,500 accounts.

## The clock

`restricted` allows no device, so a pod on a virtual machine cannot read its host's clock, and each check makes a round trip. That is slow but right. `hostClock` makes the containers privileged, as the old manifests did, and checks local. It is off because most namespaces refuse it.

## What the test is worth

It runs kube-apiserver and kube-controller-manager, so the pods are made by the real controllers and pass the real admission, and their tokens are really issued. A script stands in for the kubelet, with bubblewrap. The modes that it gives to volumes are from our knowledge of the kubelet, and were not compared with one.
