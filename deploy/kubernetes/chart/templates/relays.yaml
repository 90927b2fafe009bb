{{- if .Values.site.name }}
{{ include "headless" (dict "name" "relays" "app" "inforce-relay") }}
---
{{ include "budget" "inforce-relay" }}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  # No two relays of a fleet may share a name.
  name: {{ .Values.site.name }}
spec:
  replicas: {{ .Values.site.relays }}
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
      {{- include "pod" . | nindent 6 }}
      {{- include "apart" "inforce-relay" | nindent 6 }}
      containers:
        - name: relay
          {{- include "container" (dict "root" . "own" .Values.site) | nindent 10 }}
          args:
            - relay
            - --json
            - --clock={{ .Values.clock }}
            - --tls=/etc/inforce/tls/$(POD)
            - --listen=0.0.0.0:7400
            - --node={{ include "nodes" . }}
            - --http=0.0.0.0:7401
            - --http-cert=/etc/inforce/tls/$(POD)/cert.pem
            - --http-key=/etc/inforce/tls/$(POD)/key.pem
          env:
            - name: POD
              valueFrom:
                fieldRef: {fieldPath: metadata.name}
          ports:
            - {name: links, containerPort: 7400}
            - {name: https, containerPort: 7401}
          volumeMounts:
            - {name: tls, mountPath: /etc/inforce/tls, readOnly: true}
      volumes:
        {{- include "credentials" (dict "name" .Values.site.name "count" .Values.site.relays "files" (list "cert" "key")) | nindent 8 }}
{{- end }}
