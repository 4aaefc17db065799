{{- if and .Values.alerts.tokenSecret (include "reprise.isFirst" .) -}}
# Alertmanager's webhook is http://reprise-alerts.{{ .Release.Namespace }}.svc/alerts.
apiVersion: v1
kind: Service
metadata: {name: reprise-alerts, namespace: {{ .Release.Namespace }}}
spec:
  selector: {app: reprise-alerts}
  ports: [{name: http, port: 80, targetPort: http}]
---
apiVersion: apps/v1
kind: Deployment
metadata: {name: reprise-alerts, namespace: {{ .Release.Namespace }}}
spec:
  selector: {matchLabels: {app: reprise-alerts}}
  template:
    metadata:
      labels: {app: reprise-alerts}
      annotations: { {{- include "reprise.restart" . -}} }
    spec:
      {{- include "reprise.pod" . | nindent 6 }}
      nodeSelector: {{ include "reprise.platform" . }}
      automountServiceAccountToken: false
      securityContext: {{ include "reprise.unprivileged" . }}
      containers:
        - name: alerts
          {{- include "reprise.container" . | nindent 10 }}
          args: [alerts, --json, "--listen=:7408", "--metrics=:7409", --token-file=/etc/reprise/alerts/token, --keep-for={{ .Values.alerts.keepFor }}]
          securityContext: { {{- include "reprise.confined" . -}} }
          ports: [{name: http, containerPort: 7408}, {name: health, containerPort: 7409}]
          livenessProbe: {httpGet: {path: /healthz, port: health}, timeoutSeconds: 10, failureThreshold: 6}
          readinessProbe: {httpGet: {path: /readyz, port: health}, timeoutSeconds: 10, periodSeconds: 2}
          resources: {{ toJson .Values.alerts.resources }}
          volumeMounts:
            {{- include "reprise.mounts" . | nindent 12 }}
            - {name: token, mountPath: /etc/reprise/alerts, readOnly: true}
      volumes:
        - {name: config, configMap: {name: reprise}}
        # It reads nothing recorded, so it is given no key to that.
        - name: keys
          secret:
            secretName: reprise-client
            items: [{{ range list "ca.crt" "client.crt" "client.key" "fleet.key" }}{key: {{ . }}, path: {{ . }}}, {{ end }}]
        - {name: token, secret: {secretName: {{ .Values.alerts.tokenSecret }}}}
{{- end }}
