{{- if .Values.nodes.replicas }}
{{- $accounts := deepCopy .Values.teams }}
{{- range $accounts }}{{ $_ := unset . "guard" }}{{ end }}
{{- range $name, $isOn := dict "pool" .Values.pool.replicas "machines" .Values.machines.enabled }}
{{- if hasKey $accounts $name }}{{ fail (printf "no team may be called %s" $name) }}{{ end }}
{{- if $isOn }}
{{- $_ := set $accounts $name (include "account" (dict "root" $ "name" $name "own" (get $.Values $name)) | fromJson) }}
{{- end }}
{{- end }}
{{- $own := "/var/run/secrets/kubernetes.io/serviceaccount" }}
{{- $keys := dict "url" "https://kubernetes.default.svc/openid/v1/jwks" "ca_file" (print $own "/ca.crt") "token_file" (print $own "/token") }}
apiVersion: v1
kind: ConfigMap
metadata:
  name: nodes
data:
  service-accounts.json: {{ prepend .Values.otherClusters (dict "issuer" .Values.issuer "keys" $keys "servers" $accounts) | toJson | quote }}
  # For the node, and for the commands that an operator runs in its pod.
  node.toml: |
    peer = {{ include "nodes" . | splitList "," | toJson }}
    url = [{{ range until (int .Values.nodes.replicas) }}"https://node-{{ . }}.nodes.{{ $.Release.Namespace }}.svc:7401", {{ end }}]
    ca-file = "/etc/inforce/api/ca.pem"
    token-file = "/etc/inforce/api/root.token"
---
{{ include "headless" (dict "name" "nodes" "app" "inforce-node") }}
---
apiVersion: v1
kind: Service
metadata:
  name: api
spec:
  selector: {app: inforce-node}
  ports:
    - {name: https, port: 443, targetPort: https}
---
# With no leader no node is ready, but an identity provider sends a request again only after a 429.
apiVersion: v1
kind: Service
metadata:
  name: scim
spec:
  publishNotReadyAddresses: true
  selector: {app: inforce-node}
  ports:
    - {name: https, port: 443, targetPort: https}
---
{{ include "budget" "inforce-node" }}
---
# It has no role. Any service account may read the keys that sign the others' tokens.
apiVersion: v1
kind: ServiceAccount
metadata:
  name: node
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: node
spec:
  replicas: {{ .Values.nodes.replicas }}
  serviceName: nodes
  # After a power cut each node waits to hear from the others (D1, D6), so all must start at once.
  podManagementPolicy: Parallel
  # Time for every relay to take the returning node's leases before the next node goes.
  minReadySeconds: 30
  selector:
    matchLabels: {app: inforce-node}
  template:
    metadata:
      labels: {app: inforce-node}
    spec:
      serviceAccountName: node
      {{- include "pod" . | nindent 6 }}
      {{- include "apart" (dict "app" "inforce-node") | nindent 6 }}
      containers:
        - name: node
          {{- include "container" (dict "root" . "own" .Values.nodes) | nindent 10 }}
          args:
            - node
            - --json
            - --clock={{ .Values.clock }}
            - --data=/var/lib/inforce
            - --watermark-dir=/run/inforce-node/watermark
            - --listen=0.0.0.0:7400
            - --http=0.0.0.0:7401
            - --http-cert=/etc/inforce/api/cert.pem
            - --http-key=/etc/inforce/api/key.pem
            - --service-accounts=/etc/inforce/settings/service-accounts.json
            {{- range .Values.nodes.args }}
            - {{ quote . }}
            {{- end }}
          env:
            - name: POD
              valueFrom:
                fieldRef: {fieldPath: metadata.name}
            - {name: INFORCE_TLS, value: /etc/inforce/tls/$(POD)}
            - {name: INFORCE_CONFIG, value: /etc/inforce/settings/node.toml}
          ports:
            - {name: links, containerPort: 7400}
            - {name: https, containerPort: 7401}
          volumeMounts:
            - {name: data, mountPath: /var/lib/inforce}
            - {name: watermark, mountPath: /run/inforce-node}
            - {name: tls, mountPath: /etc/inforce/tls, readOnly: true}
            - {name: api, mountPath: /etc/inforce/api, readOnly: true}
            - {name: settings, mountPath: /etc/inforce/settings, readOnly: true}
      volumes:
        # It outlives the container, and not the pod. On the host it could go stale while the pod ran elsewhere.
        - name: watermark
          emptyDir: {medium: Memory, sizeLimit: 1Mi}
        {{- include "credentials" (dict "name" "node" "count" .Values.nodes.replicas "files" (list "cert" "key" "issuer" "issuer-key")) | nindent 8 }}
        - name: api
          secret: {secretName: api, defaultMode: 0440}
        - name: settings
          configMap: {name: nodes}
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        accessModes: [ReadWriteOnce]
        {{- with .Values.nodes.storageClass }}
        storageClassName: {{ quote . }}
        {{- end }}
        resources:
          requests: {storage: {{ .Values.nodes.storage }}}
{{- end }}
