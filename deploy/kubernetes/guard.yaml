# A patch for sidecar.yaml, which adds a guard. The chart's `teams` must give that account a `guard`.
spec:
  template:
    spec:
      initContainers:
        - name: inforce
        # It starts after the agent, and stops between the application and the agent.
        - name: guard
          image: inforce:0.5.0
          restartPolicy: Always
          args: [guard, --config=/etc/inforce/guard/guard.toml, "--listen=0.0.0.0:7490", "--metrics=0.0.0.0:7491"]
          ports:
            - {name: guard, containerPort: 7490}
            - {name: guard-metrics, containerPort: 7491}
          readinessProbe:
            httpGet: {path: /readyz, port: guard-metrics, scheme: HTTPS}
            periodSeconds: 2
          resources:
            requests: {cpu: 100m, memory: 64Mi}
          securityContext:
            runAsUser: 7402
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: inforce-region, mountPath: /run/inforce, readOnly: true}
            - {name: inforce-guard, mountPath: /etc/inforce/guard, readOnly: true}
      volumes:
        - name: inforce-guard
          projected:
            defaultMode: 0440
            sources:
              - configMap: {name: till-guard}
              - secret: {name: till-guard}
