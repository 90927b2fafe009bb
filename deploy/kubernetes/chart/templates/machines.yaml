{{- if .Values.machines.enabled }}
apiVersion: v1
kind: ServiceAccount
metadata:
  name: machines
---
apiVersion: apps/v1
kind: DaemonSet
metadata:
  name: machines
spec:
  # A machine's workers refuse while it has no agent, so replace one only when it is drained.
  updateStrategy: {type: OnDelete}
  selector:
    matchLabels: {app: inforce-machine}
  template:
    metadata:
      labels: {app: inforce-machine{{ if not .Values.pool.replicas }}, inforce/checks: "true"{{ end }}}
    spec:
      serviceAccountName: machines
      nodeSelector: {{ toJson .Values.machines.nodeSelector }}
      priorityClassName: system-node-critical
      initContainers:
        # The machine makes the directory for root. Regions inherit the workers' group, 7401.
        - name: hand-over
          image: {{ quote .Values.machines.shellImage }}
          command: [install, -d, -o, "7400", -g, "7401", -m, "2750", /run/inforce/region]
          securityContext:
            runAsUser: 0
            runAsNonRoot: false
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL], add: [CHOWN, DAC_READ_SEARCH, FOWNER, FSETID]}
          volumeMounts:
            - {name: region, mountPath: /run/inforce}
      {{- include "agent" (dict "root" . "own" .Values.machines) | nindent 6 }}
        - name: region
          hostPath: {path: /dev/shm/inforce, type: DirectoryOrCreate}
{{- end }}
