apiVersion: v1
kind: Namespace
metadata:
  name: inforce
  labels:
    # Agents share memory with other pods, and only a hostPath volume can do that.
    pod-security.kubernetes.io/enforce: privileged
---
apiVersion: v1
kind: ConfigMap
metadata:
  name: inforce
  namespace: inforce
data:
  nodes: "\
    node-0=node-0.nodes.inforce.svc:7400,\
    node-1=node-1.nodes.inforce.svc:7400,\
    node-2=node-2.nodes.inforce.svc:7400,\
    node-3=node-3.nodes.inforce.svc:7400,\
    node-4=node-4.nodes.inforce.svc:7400"
