{{- if .Values.worker.max -}}
# The controller sets the number of replicas, by the tasks that are waiting. An upgrade leaves it as it is.
apiVersion: apps/v1
kind: Deployment
metadata: {name: reprise-worker, namespace: {{ .Release.Namespace }}}
spec:
  replicas: {{ dig "spec" "replicas" 0 (lookup "apps/v1" "Deployment" .Release.Namespace "reprise-worker") }}
  selector: {matchLabels: {app: reprise-worker}}
  strategy: {type: Recreate} # a command uses only the workers of its own release
  template:
    metadata:
      labels: {app: reprise-worker}
      annotations: { {{- include "reprise.restart" . }}{{ include "reprise.scrape" (list . 7405) -}} }
    spec:
      {{- include "reprise.pod" . | nindent 6 }}
      nodeSelector: {{ merge (include "reprise.platform" . | fromJson) .Values.worker.nodeSelector | toJson }}
      tolerations: {{ toJson .Values.worker.tolerations }}
      automountServiceAccountToken: false
      securityContext: {{ include "reprise.unprivileged" . }}
      containers:
        - name: worker
          {{- include "reprise.container" . | nindent 10 }}
          args: [worker, --json, --cluster={{ .Values.cluster }}, --name=$(POD), --data-dir=/tmp/worker, "--metrics=:7405"]
          securityContext: { {{- include "reprise.replaying" . -}} }
          ports: [{name: metrics, containerPort: 7405}]
          livenessProbe: {httpGet: {path: /healthz, port: metrics}, timeoutSeconds: 10, failureThreshold: 6}
          readinessProbe: {httpGet: {path: /readyz, port: metrics}, timeoutSeconds: 10}
          resources: {{ toJson .Values.worker.resources }}
          volumeMounts:
            {{- include "reprise.mounts" . | nindent 12 }}
            - {name: scratch, mountPath: /tmp}
      volumes:
        {{- include "reprise.volumes" "worker" | nindent 8 }}
        - {name: scratch, emptyDir: {}}
{{- end }}
