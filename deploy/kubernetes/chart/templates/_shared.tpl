{{/* What the pods of nodes, relays and agents have in common. */}}

{{/* The members of a StatefulSet, as NAME=HOST:PORT. Takes the root, their name, service and number. */}}
{{- define "members" -}}
{{- $all := list }}
{{- range $nth := until (int .count) }}
{{- $all = append $all (printf "%s-%d=%s-%d.%s.%s.svc:7400" $.name $nth $.name $nth $.service $.root.Release.Namespace) }}
{{- end }}
{{- join "," $all }}
{{- end }}

{{- define "relayCount" -}}
{{- .Values.site.relays | default (ternary 3 2 (eq (toString .Values.site.separateHosts) "true")) }}
{{- end }}

{{- define "nodes" -}}
{{- $own := include "members" (dict "root" . "name" "node" "service" "nodes" "count" .Values.nodes.replicas) }}
{{- join "," .Values.nodes.addresses | default $own | required "with no nodes here, give nodes.addresses" }}
{{- end }}

{{/* A service's variables could pass for flags, which are also read from INFORCE_*. */}}
{{- define "pod" -}}
enableServiceLinks: false
securityContext:
  runAsNonRoot: true
  runAsUser: 7400
  runAsGroup: 7400
  fsGroup: 7400
  fsGroupChangePolicy: OnRootMismatch
  seccompProfile: {type: RuntimeDefault}
{{- end }}

{{/* Takes the root, and the values of a kind of member. */}}
{{- define "container" -}}
image: {{ .root.Values.image | quote }}
resources: {{ toJson .own.resources }}
readinessProbe:
  httpGet: {path: /readyz, port: https, scheme: HTTPS}
  periodSeconds: 2
startupProbe:
  httpGet: {path: /healthz, port: https, scheme: HTTPS}
  periodSeconds: 2
  failureThreshold: 150
livenessProbe:
  httpGet: {path: /healthz, port: https, scheme: HTTPS}
  timeoutSeconds: 5
  failureThreshold: 6
# A service goes on sending requests to a pod for a moment after that has been told to end.
lifecycle:
  preStop: {sleep: {seconds: 5}}
securityContext:
  readOnlyRootFilesystem: true
  {{- if .root.Values.hostClock }}
  privileged: true
  {{- else }}
  allowPrivilegeEscalation: false
  capabilities: {drop: [ALL]}
  {{- end }}
{{- end }}

{{/* Keeps the pods of this app on different machines, and in different zones if it can. Takes the
app, and perhaps the label that names a host. */}}
{{- define "apart" -}}
affinity:
  podAntiAffinity:
    requiredDuringSchedulingIgnoredDuringExecution:
      - topologyKey: {{ .hostLabel | default "kubernetes.io/hostname" }}
        labelSelector:
          matchLabels: {app: {{ .app }}}
topologySpreadConstraints:
  - topologyKey: topology.kubernetes.io/zone
    maxSkew: 1
    whenUnsatisfiable: ScheduleAnyway
    labelSelector:
      matchLabels: {app: {{ .app }}}
{{- end }}

{{/* Lets a drain take one pod of this app at a time. */}}
{{- define "budget" -}}
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ . }}
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app: {{ . }}}
{{- end }}

{{/* The addresses of a StatefulSet's pods. Members judge each other sooner than a probe could, and a
node becomes ready only by talking to the others. */}}
{{- define "headless" -}}
apiVersion: v1
kind: Service
metadata:
  name: {{ .name }}
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {app: {{ .app }}}
  ports:
    - {name: links, port: 7400}
{{- end }}

{{/* A volume with a directory of credentials for each pod of a StatefulSet. A renewal or a revocation
reaches it without a restart. */}}
{{- define "credentials" -}}
- name: tls
  projected:
    defaultMode: 0440
    sources:
      {{- range $nth := until (int .count) }}
      {{- $pod := printf "%s-%d" $.name $nth }}
      - configMap:
          name: inforce
          items: [{key: ca.pem, path: {{ $pod }}/ca.pem}]
      - secret:
          name: revocations
          optional: true
          items: [{key: crl.pem, path: {{ $pod }}/crl.pem}]
      - secret:
          name: {{ $pod }}
          items:
            {{- range $.files }}
            - {key: {{ . }}.pem, path: {{ $pod }}/{{ . }}.pem}
            {{- end }}
      {{- end }}
{{- end }}
