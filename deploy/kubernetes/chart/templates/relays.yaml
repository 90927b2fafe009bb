{{- if .Values.site.name }}
{{- $answer := .Values.site.separateHosts }}
{{- $isAnswered := kindIs "bool" $answer }}
{{- $isNew := not (lookup "apps/v1" "StatefulSet" .Release.Namespace .Values.site.name) }}
{{- if and (not $isAnswered) (or $isNew (not (kindIs "invalid" $answer))) }}
{{- fail "does each of the site's relays have a physical host to itself? Set site.separateHosts to true or false, as you answered `inforce setup`" }}
{{- end }}
{{- $relays := include "relayCount" . }}
{{- if and $answer (lt (int $relays) 3) }}
{{- fail "site.separateHosts needs 3 relays: set site.relays" }}
{{- end }}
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
  replicas: {{ $relays }}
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
      {{- include "apart" (dict "app" "inforce-relay" "hostLabel" .Values.site.hostLabel) | nindent 6 }}
      containers:
        - name: relay
          {{- include "container" (dict "root" . "own" .Values.site) | nindent 10 }}
          args:
            - relay
            - --json
            - --clock={{ .Values.clock }}
            - --tls=/etc/inforce/tls/$(POD)
            {{- if $isAnswered }}
            - --expect-separate-host={{ $answer }}
            {{- end }}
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
        {{- include "credentials" (dict "name" .Values.site.name "count" $relays "files" (list "cert" "key")) | nindent 8 }}
{{- end }}
