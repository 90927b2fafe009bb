# The image, in your registry.
image: inforce:0.5.0

# The text of the cluster's ca.pem. Give it with --set-file.
authority: ""

# The `issuer` that `kubectl get --raw /.well-known/openid-configuration` prints.
issuer: https://kubernetes.default.svc.cluster.local

# Every member's --clock. `steady` is your word that no machine is ever paused or migrated.
clock: auto
# Lets the containers open the hypervisor's clock, which makes checks local on a virtual machine.
# It is off because it makes them privileged. See journal/kubernetes.md.
hostClock: false

# No member has a limit on CPU time, since a throttled one renews late and delays every write.
nodes:
  # This does not change the roster: see `inforce roster`. Give 0 if the nodes run elsewhere.
  replicas: 5
  # Each node as NAME=HOST:PORT, and the URLs of their API, if not those of this chart's services.
  addresses: []
  urls: []
  # More flags for `inforce node`.
  args: []
  # Mostly the audit trail: 2.1 GB a day at 500 changes a second.
  storage: 200Gi
  storageClass: ""
  resources:
    requests: {cpu: "4", memory: 8Gi}

# With a name, this Kubernetes cluster is a site, and has relays.
site:
  name: ""
  # Whether each relay has a physical host to itself. A new site must say true or false, as it did to
  # `inforce setup`. With true, checks on virtual machines ask the relays for the time, not the nodes.
  separateHosts: null
  # The label that names a machine's physical host, if two machines can be guests of one.
  hostLabel: kubernetes.io/hostname
  # By default 3 on separate hosts, and otherwise 2.
  relays: null
  resources:
    requests: {cpu: "2", memory: 4Gi}

# Agents behind the service `checks`. They hold everything, unless `stores` or `grants` is set.
pool:
  replicas: 2
  stores: []
  grants: false
  holds: false
  # The region counts as the container's memory, and grows with the state.
  resources:
    requests: {cpu: "1", memory: 1536Mi}

# One agent on each chosen machine, whose pods share its memory. This needs a privileged namespace.
machines:
  enabled: false
  nodeSelector: {inforce/server: "true"}
  stores: []
  grants: false
  holds: false
  # An image with a shell, to prepare the machine's directory.
  shellImage: debian:bookworm-slim
  resources:
    requests: {cpu: 500m, memory: 1536Mi}

# The service accounts whose pods may run a sidecar, by the name that their servers get. For example:
#   cafe: {account: cafe/till, stores: [cafe], grants: false, holds: false}
# With `holds`, a team may have a guard too. It takes the application's port and the text of the routes,
# and knows the front proxy by a secret, or else by a certificate for `clientName`:
#   guard: {port: 8000, routes: "", clientName: "", shadow: false}
teams: {}

# The Kubernetes clusters of other sites, as in the nodes' --service-accounts file.
otherClusters: []
