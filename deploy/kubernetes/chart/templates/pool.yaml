apiVersion: v1
kind: Service
metadata:
  name: checks
spec:
  selector: {inforce/checks: "true"}
  ports:
    - {name: https, port: 443, targetPort: https}
{{- if .Values.pool.replicas }}
---
{{ include "budget" "inforce-pool" }}
---
apiVersion: v1
kind: ServiceAccount
metadata:
  name: pool
---
apiVersion: apps/v1
kind: Deployment
metadata:
  name: pool
spec:
  replicas: {{ .Values.pool.replicas }}
  strategy:
    rollingUpdate: {maxUnavailable: 0}
  selector:
    matchLabels: {app: inforce-pool}
  template:
    metadata:
      labels: {app: inforce-pool, inforce/checks: "true"}
    spec:
      serviceAccountName: pool
      topologySpreadConstraints:
        - topologyKey: kubernetes.io/hostname
          maxSkew: 1
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: {app: inforce-pool}
      {{- include "agent" (dict "root" . "own" .Values.pool) | nindent 6 }}
        - name: region
          emptyDir: {medium: Memory}
{{- end }}
