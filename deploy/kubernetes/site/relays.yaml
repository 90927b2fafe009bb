# The relays of one site, for the Kubernetes cluster that runs that site's agents.
apiVersion: v1
kind: Service
metadata:
  name: relays
  namespace: inforce
spec:
  clusterIP: None
  # A cache judges each relay by itself, and sooner than a probe could.
  publishNotReadyAddresses: true
  selector: {app: inforce-relay}
  ports:
    - {name: links, port: 7400}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: relay
  namespace: inforce
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app: inforce-relay}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  # No two relays of a fleet may share a name, so name this after the site.
  name: east
  namespace: inforce
spec:
  replicas: 2
  serviceName: relays
  podManagementPolicy: Parallel
  # Time for every cache to link to the returning relay before the next one goes.
  minReadySeconds: 10
  selector:
    matchLabels: {app: inforce-relay}
  template:
    metadata:
      labels: {app: inforce-relay}
    spec:
      automountServiceAccountToken: false
      enableServiceLinks: false
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {app: inforce-relay}
      securityContext:
        runAsNonRoot: true
        runAsUser: 7400
        runAsGroup: 7400
        fsGroup: 7400
        seccompProfile: {type: RuntimeDefault}
      initContainers:
        # Links rather than copies, so that a renewal or a revocation needs no restart.
        - name: pick-certificate
          image: debian:bookworm-slim # ours has no shell
          command: [sh, -ec]
          args:
            - |
              ln -sf /etc/inforce/all/ca.pem /etc/inforce/all/crl.pem /etc/inforce/tls/
              for file in cert key; do
                ln -sf "/etc/inforce/all/$HOSTNAME.$file.pem" /etc/inforce/tls/$file.pem
              done
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: tls, mountPath: /etc/inforce/tls}
      containers:
        - name: relay
          image: inforce:0.1.0
          args:
            - relay
            - --json
            - --tls=/etc/inforce/tls
            - --listen=0.0.0.0:7400
            - --node=$(NODES)
            - --http=0.0.0.0:7401
            - --http-cert=/etc/inforce/tls/cert.pem
            - --http-key=/etc/inforce/tls/key.pem
          env:
            - name: NODES
              valueFrom:
                configMapKeyRef: {name: inforce, key: nodes}
          ports:
            - {name: links, containerPort: 7400}
            - {name: https, containerPort: 7401}
          readinessProbe:
            httpGet: {path: /readyz, port: https, scheme: HTTPS}
            periodSeconds: 2
          livenessProbe:
            httpGet: {path: /healthz, port: https, scheme: HTTPS}
            timeoutSeconds: 5
            failureThreshold: 6
          # No limit on CPU time: a throttled relay makes its whole site wait.
          resources:
            requests: {cpu: "2", memory: 4Gi}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: tls, mountPath: /etc/inforce/tls, readOnly: true}
            - {name: all, mountPath: /etc/inforce/all, readOnly: true}
      volumes:
        - name: tls
          emptyDir: {}
        - name: all
          secret: {secretName: relay-tls, defaultMode: 0440}
