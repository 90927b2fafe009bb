{{/* What the pool's agents and the machines' have in common. */}}

{{/* Takes the root, and the values of a kind of agent. The caller adds the volume `region`. */}}
{{- define "agent" -}}
{{ include "pod" .root }}
automountServiceAccountToken: false
containers:
  - name: agent
    {{- include "container" . | nindent 4 }}
    args:
      - agent
      - --config=/etc/inforce/settings/agent.toml
      - --http=0.0.0.0:7402
      - --http-cert=/etc/inforce/checks/cert.pem
      - --http-key=/etc/inforce/checks/key.pem
      - --http-token-file=/etc/inforce/checks/checks.token
    ports:
      - {name: https, containerPort: 7402}
    volumeMounts:
      - {name: region, mountPath: /run/inforce}
      - {name: data, mountPath: /var/lib/inforce}
      - {name: settings, mountPath: /etc/inforce/settings, readOnly: true}
      - {name: checks, mountPath: /etc/inforce/checks, readOnly: true}
volumes:
  - name: data
    emptyDir: {}
  - name: settings
    projected:
      sources:
        - configMap: {name: inforce}
        - serviceAccountToken: {audience: inforce, expirationSeconds: 600, path: account.token}
  - name: checks
    secret: {secretName: checks, defaultMode: 0440}
{{- end }}

{{/* Their entry in the nodes' --service-accounts file. Takes their name too. */}}
{{- define "account" -}}
{{- $account := pick .own "stores" "grants" "holds" }}
{{- $_ := set $account "account" (printf "%s/%s" .root.Release.Namespace .name) }}
{{- $_ := set $account "everything" (not (or .own.stores .own.grants)) }}
{{- toJson $account }}
{{- end }}
