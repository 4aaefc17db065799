# kubectl -n reprise create secret generic monitor-keys \
#   --from-file=ca.crt --from-file=client.crt --from-file=client.key --from-file=fleet.key
apiVersion: apps/v1
kind: Deployment
metadata: {name: reprise-monitor, namespace: reprise}
spec:
  selector: {matchLabels: {app: reprise-monitor}}
  template:
    metadata: {labels: {app: reprise-monitor}}
    spec:
      automountServiceAccountToken: false
      securityContext: {runAsNonRoot: true, runAsUser: 7400, fsGroup: 7400}
      containers:
        - name: monitor
          image: reprise
          args: [monitor, --json, --config=/etc/reprise/config/config.yaml, "--metrics=:7403"]
          ports: [{name: metrics, containerPort: 7403}]
          livenessProbe: {httpGet: {path: /healthz, port: metrics}, failureThreshold: 6}
          volumeMounts:
            - {name: config, mountPath: /etc/reprise/config, readOnly: true}
            - {name: keys, mountPath: /etc/reprise/keys, readOnly: true}
      volumes:
        - {name: config, configMap: {name: reprise}}
        - {name: keys, secret: {secretName: monitor-keys}}
