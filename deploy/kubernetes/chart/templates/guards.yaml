{{- /* The settings of each team's guard, in that team's namespace. */}}
{{- range $name, $team := .Values.teams }}
{{- with $team.guard }}
{{- if not $team.holds }}{{ fail (printf "a guard needs teams.%s.holds=true" $name) }}{{ end }}
{{- $account := splitList "/" $team.account }}
---
apiVersion: v1
kind: ConfigMap
metadata:
  name: {{ printf "%s-guard" (last $account) | quote }}
  namespace: {{ first $account | quote }}
data:
  routes.toml: {{ required (printf "give --set-file teams.%s.guard.routes=FILE" $name) .routes | quote }}
  guard.toml: |
    json = true
    [guard]
    cache = "/run/inforce/region/cache"
    routes = "/etc/inforce/guard/routes.toml"
    upstream = "http://127.0.0.1:{{ required (printf "give teams.%s.guard.port" $name) .port }}"
    listen-cert = "/etc/inforce/guard/tls.crt"
    listen-key = "/etc/inforce/guard/tls.key"
    metrics-cert = "/etc/inforce/guard/tls.crt"
    metrics-key = "/etc/inforce/guard/tls.key"
    {{- with .clientName }}
    client-ca = "/etc/inforce/guard/ca.crt"
    client-name = {{ quote . }}
    {{- else }}
    secret-file = "/etc/inforce/guard/secret"
    {{- end }}
    {{- if .shadow }}
    shadow = true
    {{- end }}
{{- end }}
{{- end }}
