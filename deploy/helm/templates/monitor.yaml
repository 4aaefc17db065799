{{- /* A monitor watches the whole fleet, and calls from its first cluster. */}}
{{- if include "reprise.isFirst" . -}}
apiVersion: apps/v1
kind: Deployment
metadata: {name: reprise-monitor, namespace: {{ .Release.Namespace }}}
spec:
  selector: {matchLabels: {app: reprise-monitor}}
  template:
    metadata:
      labels: {app: reprise-monitor}
      annotations: { {{- include "reprise.restart" . }}{{ include "reprise.scrape" (list . 7403) -}} }
    spec:
      {{- include "reprise.pod" . | nindent 6 }}
      nodeSelector: {{ include "reprise.platform" . }}
      automountServiceAccountToken: false
      securityContext: {{ include "reprise.unprivileged" . }}
      containers:
        - name: monitor
          {{- include "reprise.container" . | nindent 10 }}
          args: [monitor, --json, "--metrics=:7403"]
          securityContext: { {{- include "reprise.replaying" . -}} } # it replays samples of processes that offload
          ports: [{name: metrics, containerPort: 7403}]
          livenessProbe: {httpGet: {path: /healthz, port: metrics}, timeoutSeconds: 10, failureThreshold: 6}
          resources: {{ toJson .Values.monitor.resources }}
          volumeMounts:
            {{- include "reprise.mounts" . | nindent 12 }}
            - {name: scratch, mountPath: /tmp}
      volumes:
        {{- include "reprise.volumes" "client" | nindent 8 }}
        - {name: scratch, emptyDir: {}}
{{- end }}
