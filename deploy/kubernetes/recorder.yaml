apiVersion: v1
kind: Service
metadata: {name: recorders, namespace: reprise}
spec:
  clusterIP: None
  publishNotReadyAddresses: true # none is ready until it has found the others
  selector: {app: reprise-recorder}
  ports: [{name: calls, port: 7400}, {name: metrics, port: 7402}]
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {name: recorders, namespace: reprise}
spec:
  maxUnavailable: 1
  selector: {matchLabels: {app: reprise-recorder}}
---
# kubectl -n reprise create secret generic recorder-keys \
#   --from-file=ca.crt --from-file=recorder.crt --from-file=recorder.key --from-file=fleet.key
apiVersion: apps/v1
kind: StatefulSet
metadata: {name: us-recorder, namespace: reprise}
spec:
  serviceName: recorders
  replicas: 3
  podManagementPolicy: Parallel # all three must be up together once
  selector: {matchLabels: {app: reprise-recorder}}
  template:
    metadata: {labels: {app: reprise-recorder}}
    spec:
      automountServiceAccountToken: false
      securityContext: {runAsNonRoot: true, runAsUser: 7400, fsGroup: 7400}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - {topologyKey: kubernetes.io/hostname, labelSelector: {matchLabels: {app: reprise-recorder}}}
      containers:
        - name: recorder
          image: reprise
          args:
            - recorder
            - --json
            - --config=/etc/reprise/config/config.yaml
            - --name=$(POD)
            - --data-dir=/data/recorder
            - --run-dir=/run/reprise
            - --metrics=:7402
          env:
            - {name: POD, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
          ports: [{name: calls, containerPort: 7400}, {name: metrics, containerPort: 7402}]
          livenessProbe: {httpGet: {path: /healthz, port: metrics}, failureThreshold: 6}
          readinessProbe: {httpGet: {path: /readyz, port: metrics}}
          resources: {requests: {cpu: "1", memory: 1Gi}}
          volumeMounts:
            - {name: config, mountPath: /etc/reprise/config, readOnly: true}
            - {name: keys, mountPath: /etc/reprise/keys, readOnly: true}
            - {name: data, mountPath: /data}
            - {name: run, mountPath: /run/reprise}
      volumes:
        - {name: config, configMap: {name: reprise}}
        - {name: keys, secret: {secretName: recorder-keys}}
        - {name: run, emptyDir: {medium: Memory}} # outlasts the container; a new pod must hear from both peers
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        resources: {requests: {storage: 5Ti}} # for 800 processes and 72 hours; see "Sizing" in docs/runbook.md
