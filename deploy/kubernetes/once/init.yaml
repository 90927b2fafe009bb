# Apply this by hand, once. Applied with the rest, it could one day answer the loss of every disk
# with a new, empty cluster, where a restore was wanted (D3).
apiVersion: batch/v1
kind: Job
metadata:
  name: init
  namespace: inforce
spec:
  template:
    spec:
      restartPolicy: Never
      automountServiceAccountToken: false
      enableServiceLinks: false
      securityContext: {runAsNonRoot: true, fsGroup: 7400}
      containers:
        - name: init
          image: inforce:0.1.0
          args: [init, --tls=/etc/inforce/tls, --peer=$(NODES)]
          env:
            - name: NODES
              valueFrom:
                configMapKeyRef: {name: inforce, key: nodes}
          volumeMounts:
            - {name: tls, mountPath: /etc/inforce/tls, readOnly: true}
      volumes:
        - name: tls
          secret: {secretName: operator-tls, defaultMode: 0440}
