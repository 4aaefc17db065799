{{- /* Like the monitor, the server is for the whole fleet, and calls from its first cluster. */}}
{{- if and .Values.server.settings (include "reprise.isFirst" .) }}
{{- $oidc := required "server.settings needs oidc, since without a provider the server listens only on loopback" .Values.server.settings.oidc }}
{{- $own := dict "tls" (dict "certificate" "/etc/reprise/tls/tls.crt" "key" "/etc/reprise/tls/tls.key") }}
{{- if .Values.server.oidcSecret }}
{{- $_ := set $own "oidc" (dict "client_secret_file" "/etc/reprise/oidc/client-secret") }}
{{- end }}
{{- $settings := toYaml (mergeOverwrite (deepCopy .Values.server.settings) $own) -}}
apiVersion: v1
kind: ConfigMap
metadata: {name: reprise-server, namespace: {{ .Release.Namespace }}}
data:
  settings.yaml: |
    {{- $settings | nindent 4 }}
  {{- with .Values.server.scratch }}
  scratch.yaml: |
    {{- toYaml . | nindent 4 }}
  {{- end }}
---
apiVersion: v1
kind: Service
metadata: {name: reprise-server, namespace: {{ .Release.Namespace }}, annotations: {{ toJson .Values.server.service.annotations }}}
spec:
  type: {{ .Values.server.service.type }}
  selector: {app: reprise-server}
  ports: [{name: https, port: 443, targetPort: https}]
---
# Its disk has the notes and the audit log, and outlasts the release.
apiVersion: apps/v1
kind: StatefulSet
metadata: {name: reprise-server, namespace: {{ .Release.Namespace }}}
spec:
  serviceName: reprise-server
  replicas: 1
  podManagementPolicy: Parallel # so that an upgrade replaces a pod which a mistake in its settings keeps from starting
  selector: {matchLabels: {app: reprise-server}}
  template:
    metadata:
      labels: {app: reprise-server}
      annotations:
        {{ include "reprise.restart" . }}
        reprise.dev/server: {{ $settings | sha256sum | quote }}
    spec:
      {{- include "reprise.pod" . | nindent 6 }}
      nodeSelector: {{ merge (include "reprise.platform" . | fromJson) .Values.server.nodeSelector | toJson }}
      tolerations: {{ toJson .Values.server.tolerations }}
      automountServiceAccountToken: false
      securityContext: {{ include "reprise.unprivileged" . }}
      containers:
        - name: server
          {{- include "reprise.container" . | nindent 10 }}
          args: [
            serve, --json, "--listen=:7406", "--metrics=:7407", --settings=/etc/reprise/server/settings.yaml, --data-dir=/data/server,
            {{- if .Values.server.scratch }} --scratch=/etc/reprise/server/scratch.yaml,{{ end }}
          ]
          securityContext: { {{- include "reprise.replaying" . -}} } # it replays what no worker does
          ports: [{name: https, containerPort: 7406}, {name: health, containerPort: 7407}]
          livenessProbe: {httpGet: {path: /healthz, port: health}, timeoutSeconds: 10, failureThreshold: 6}
          readinessProbe: {httpGet: {path: /readyz, port: health}, timeoutSeconds: 10, periodSeconds: 2}
          resources: {{ toJson .Values.server.resources }}
          volumeMounts:
            {{- include "reprise.mounts" . | nindent 12 }}
            - {name: settings, mountPath: /etc/reprise/server, readOnly: true}
            - {name: tls, mountPath: /etc/reprise/tls, readOnly: true}
            {{- if .Values.server.oidcSecret }}
            - {name: oidc, mountPath: /etc/reprise/oidc, readOnly: true}
            {{- end }}
            - {name: data, mountPath: /data}
            - {name: scratch, mountPath: /tmp}
            {{- range .Values.server.volumeMounts }}
            - {{ toJson . }}
            {{- end }}
      volumes:
        - {name: config, configMap: {name: reprise}}
        - name: keys
          projected:
            sources:
              - secret: {name: reprise-client}
              {{- if .Values.config.faults }}
              - secret: {name: reprise-injector, items: [{key: injector.crt, path: injector.crt}, {key: injector.key, path: injector.key}]}
              {{- end }}
        - {name: settings, configMap: {name: reprise-server}}
        - {name: tls, secret: {secretName: {{ required "server.tlsSecret must name a Secret with the server's tls.crt and tls.key" .Values.server.tlsSecret }}}}
        {{- with .Values.server.oidcSecret }}
        - {name: oidc, secret: {secretName: {{ . }}}}
        {{- end }}
        - {name: scratch, emptyDir: {}}
        {{- range .Values.server.volumes }}
        - {{ toJson . }}
        {{- end }}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        resources: {requests: {storage: {{ .Values.server.storage }}}}
        {{- with .Values.server.storageClassName }}
        storageClassName: {{ . }}
        {{- end }}
{{- end }}
