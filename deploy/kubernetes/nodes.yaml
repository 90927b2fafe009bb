# The nodes: a StatefulSet and its services.
apiVersion: v1
kind: Service
metadata:
  name: nodes
  namespace: inforce
spec:
  clusterIP: None
  # A node becomes ready only by talking to the others.
  publishNotReadyAddresses: true
  selector: {app: inforce-node}
  ports:
    - {name: links, port: 7400}
---
apiVersion: v1
kind: Service
metadata:
  name: api
  namespace: inforce
spec:
  selector: {app: inforce-node}
  ports:
    - {name: https, port: 443, targetPort: https}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: node
  namespace: inforce
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app: inforce-node}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: node
  namespace: inforce
spec:
  # This does not change the roster: see `inforce roster`.
  replicas: 5
  serviceName: nodes
  # After a power cut each node waits to hear from the others (D1, D6), so all must start at once.
  podManagementPolicy: Parallel
  # Time for every cache to take the returning node's leases before the next node goes.
  minReadySeconds: 30
  selector:
    matchLabels: {app: inforce-node}
  template:
    metadata:
      labels: {app: inforce-node}
    spec:
      automountServiceAccountToken: false
      # A service's variables could pass for flags, which are also read from INFORCE_*.
      enableServiceLinks: false
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {app: inforce-node}
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: {app: inforce-node}
      securityContext:
        runAsNonRoot: true
        runAsUser: 7400
        runAsGroup: 7400
        fsGroup: 7400
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      initContainers:
        # Links rather than copies, so that a renewal or a revocation needs no restart.
        - name: pick-certificate
          image: debian:bookworm-slim # ours has no shell
          command: [sh, -ec]
          args:
            - |
              ln -sf /etc/inforce/all/ca.pem /etc/inforce/all/crl.pem /etc/inforce/tls/
              for file in cert key issuer issuer-key; do
                ln -sf "/etc/inforce/all/$HOSTNAME.$file.pem" /etc/inforce/tls/$file.pem
              done
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: tls, mountPath: /etc/inforce/tls}
      containers:
        - name: node
          image: inforce:0.1.0
          args:
            - node
            - --json
            - --tls=/etc/inforce/tls
            - --data=/var/lib/inforce
            - --watermark-dir=/run/inforce-node/watermark
            - --listen=0.0.0.0:7400
            - --peer=$(NODES)
            - --http=0.0.0.0:7401
            - --http-cert=/etc/inforce/api/cert.pem
            - --http-key=/etc/inforce/api/key.pem
            - --token-file=/etc/inforce/api/root.token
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
          # No limit on CPU time: a throttled node renews leases late. Between pods it is the
          # request that gives a node its priority, and not the niceness that it asks for.
          resources:
            requests: {cpu: "4", memory: 8Gi}
          securityContext:
            # Only this lets a container open the hypervisor's clock. User 7400 gets no capability from it.
            privileged: true
            readOnlyRootFilesystem: true
          volumeMounts:
            - {name: data, mountPath: /var/lib/inforce}
            - {name: watermark, mountPath: /run/inforce-node}
            - {name: tls, mountPath: /etc/inforce/tls, readOnly: true}
            - {name: all, mountPath: /etc/inforce/all, readOnly: true}
            - {name: api, mountPath: /etc/inforce/api, readOnly: true}
      volumes:
        # It outlives the container, and not the pod. On the host it could go stale while the pod ran elsewhere.
        - name: watermark
          emptyDir: {medium: Memory, sizeLimit: 1Mi}
        - name: tls
          emptyDir: {}
        - name: all
          secret: {secretName: node-tls, defaultMode: 0440}
        - name: api
          secret: {secretName: node-api, defaultMode: 0440}
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        accessModes: [ReadWriteOnce]
        # Mostly the audit trail: 2.1 GB a day at 500 changes a second.
        resources:
          requests: {storage: 200Gi}
