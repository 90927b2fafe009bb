{{- /* The agents' settings, here and in each team's namespace. */}}
{{- $namespaces := list .Release.Namespace }}
{{- range $name, $team := .Values.teams }}
{{- if eq (not $team.everything) (not (or $team.stores $team.grants)) }}
{{- fail (printf "give teams.%s either stores or grants, or else everything" $name) }}
{{- end }}
{{- $namespaces = append $namespaces (first (splitList "/" $team.account)) }}
{{- end }}
{{- $urls := .Values.nodes.urls }}
{{- if and (not $urls) (not .Values.nodes.replicas) }}{{ fail "with no nodes here, give nodes.urls" }}{{ end }}
{{- range uniq $namespaces }}
---
apiVersion: v1
kind: ConfigMap
metadata:
  name: inforce
  namespace: {{ . | quote }}
data:
  ca.pem: {{ required "give --set-file authority=cluster/operator/ca.pem" $.Values.authority | quote }}
  agent.toml: |
    json = true
    clock = {{ quote $.Values.clock }}
    node = {{ include "nodes" $ | splitList "," | toJson }}
    {{- with $.Values.site.name }}
    site = {{ quote . }}
    relay = {{ include "members" (dict "root" $ "name" . "service" "relays" "count" (include "relayCount" $)) | splitList "," | toJson }}
    {{- end }}
    enrol-url = {{ $urls | default (list (printf "https://api.%s.svc" $.Release.Namespace)) | toJson }}
    enrol-ca-file = "/etc/inforce/settings/ca.pem"
    service-account-token-file = "/etc/inforce/settings/account.token"
    tls = "/var/lib/inforce/tls"
    data = "/var/lib/inforce/data"
    cache = "/run/inforce/region/cache"
{{- end }}
