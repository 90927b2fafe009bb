# An application with an agent in each of its pods. The chart's `teams` must list its service account.
apiVersion: v1
kind: ServiceAccount
metadata:
  name: till
---
apiVersion: apps/v1
kind: Deployment
metadata:
  name: till
spec:
  selector:
    matchLabels: {app: till}
  template:
    metadata:
      labels: {app: till}
    spec:
      serviceAccountName: till
      enableServiceLinks: false
      securityContext:
        runAsNonRoot: true
        # The application reads the region as a member of this group.
        fsGroup: 7401
        seccompProfile: {type: RuntimeDefault}
      containers:
        # Your application, which opens /run/inforce/region/cache.
        - name: till
          image: till:1.0
          securityContext:
            runAsUser: 1000
            allowPrivilegeEscalation: false
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: inforce-region, mountPath: /run/inforce, readOnly: true}
      initContainers:
        # It starts before the application, and stops after it.
        - name: inforce
          image: inforce:0.5.0
          restartPolicy: Always
          args: [agent, --config=/etc/inforce/settings/agent.toml]
          # Any check will do that its own contextual tuple allows.
          startupProbe:
            exec:
              command: [inforce, check, --cache=/run/inforce/region/cache, --store=cafe,
                "--contextual-tuple=user:probe cashier till:0", "user:probe", cashier, "till:0"]
            periodSeconds: 1
            timeoutSeconds: 5
            failureThreshold: 300
          resources:
            requests: {cpu: 100m, memory: 128Mi}
          securityContext:
            runAsUser: 7400
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: inforce-region, mountPath: /run/inforce}
            - {name: inforce-data, mountPath: /var/lib/inforce}
            - {name: inforce-settings, mountPath: /etc/inforce/settings, readOnly: true}
      volumes:
        - name: inforce-region
          emptyDir: {medium: Memory}
        - name: inforce-data
          emptyDir: {}
        - name: inforce-settings
          projected:
            sources:
              - configMap: {name: inforce}
              - serviceAccountToken: {audience: inforce, expirationSeconds: 600, path: account.token}
