# The agents: a DaemonSet on the machines that run workers, and a service for checks over HTTP.
apiVersion: v1
kind: Service
metadata:
  name: checks
  namespace: inforce
spec:
  selector: {app: inforce-agent}
  ports:
    - {name: https, port: 443, targetPort: https}
---
apiVersion: apps/v1
kind: DaemonSet
metadata:
  name: agent
  namespace: inforce
spec:
  # A machine's workers refuse while it has no agent, so replace one only when it is drained.
  updateStrategy: {type: OnDelete}
  selector:
    matchLabels: {app: inforce-agent}
  template:
    metadata:
      labels: {app: inforce-agent}
    spec:
      # Only where workers run: every agent holds all permissions, and every write waits for it.
      nodeSelector: {inforce/server: "true"}
      priorityClassName: system-node-critical
      automountServiceAccountToken: false
      enableServiceLinks: false
      securityContext:
        fsGroup: 7400
        seccompProfile: {type: RuntimeDefault}
      initContainers:
        # The machine makes these for root. Regions inherit the workers' group, 7401.
        - name: hand-over-directories
          image: debian:bookworm-slim # ours has no shell
          command: [sh, -ec]
          args:
            - |
              install -d -o 7400 -g 7401 -m 2750 /run/inforce
              install -d -o 7400 -g 7400 -m 0700 /var/lib/inforce
          securityContext:
            runAsUser: 0
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL], add: [CHOWN, DAC_READ_SEARCH, FOWNER, FSETID]}
          volumeMounts:
            - {name: region, mountPath: /run/inforce}
            - {name: data, mountPath: /var/lib/inforce}
      containers:
        - name: agent
          image: inforce:0.1.0
          args:
            - agent
            - --json
            - --tls=/var/lib/inforce/tls
            - --enrol-token-file=/etc/inforce/machine/enrol.token
            - --data=/var/lib/inforce
            - --cache=/run/inforce/cache
            - --node=$(NODES)
            - --share=0.0.0.0:7403
            - --http=0.0.0.0:7402
            - --http-cert=/etc/inforce/api/cert.pem
            - --http-key=/etc/inforce/api/key.pem
            - --http-token-file=/etc/inforce/api/checks.token
          env:
            - name: NODES
              valueFrom:
                configMapKeyRef: {name: inforce, key: nodes}
            # Only in a site that has relays of its own.
            - name: INFORCE_SITE
              valueFrom:
                configMapKeyRef: {name: site, key: name, optional: true}
            - name: INFORCE_RELAY
              valueFrom:
                configMapKeyRef: {name: site, key: relays, optional: true}
          ports:
            - {name: https, containerPort: 7402}
            - {name: share, containerPort: 7403}
          readinessProbe:
            httpGet: {path: /readyz, port: https, scheme: HTTPS}
            periodSeconds: 2
          livenessProbe:
            httpGet: {path: /healthz, port: https, scheme: HTTPS}
            timeoutSeconds: 5
            failureThreshold: 6
          # The region counts as this container's memory, and it grows with the state.
          # No limit on CPU time: a throttled agent delays every write.
          resources:
            requests: {cpu: 500m, memory: 1536Mi}
          securityContext:
            # Only this lets a container open the hypervisor's clock. User 7400 gets no capability from it.
            privileged: true
            runAsNonRoot: true
            readOnlyRootFilesystem: true
          volumeMounts:
            - {name: region, mountPath: /run/inforce}
            - {name: data, mountPath: /var/lib/inforce}
            - {name: token, mountPath: /etc/inforce/machine, readOnly: true}
            - {name: api, mountPath: /etc/inforce/api, readOnly: true}
      volumes:
        - name: region
          hostPath: {path: /dev/shm/inforce, type: DirectoryOrCreate}
        - name: data
          hostPath: {path: /var/lib/inforce-agent, type: DirectoryOrCreate}
        # Each machine enrols with a token of its own, since nodes tell servers apart by their names.
        - name: token
          hostPath: {path: /etc/inforce, type: Directory}
        - name: api
          secret: {secretName: agent-api, defaultMode: 0440}
