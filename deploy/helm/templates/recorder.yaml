apiVersion: v1
kind: Service
metadata: {name: recorders, namespace: {{ .Release.Namespace }}}
spec:
  clusterIP: None
  publishNotReadyAddresses: true # none is ready until it has found the others
  selector: {app: reprise-recorder}
  ports: [{name: calls, port: 7400}, {name: metrics, port: 7402}]
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {name: recorders, namespace: {{ .Release.Namespace }}}
spec:
  maxUnavailable: 1
  selector: {matchLabels: {app: reprise-recorder}}
---
apiVersion: apps/v1
kind: StatefulSet
metadata: {name: {{ .Values.cluster }}-recorder, namespace: {{ .Release.Namespace }}}
spec:
  serviceName: recorders
  replicas: 3
  podManagementPolicy: Parallel # all three must be up together once
  selector: {matchLabels: {app: reprise-recorder}}
  template:
    metadata:
      labels: {app: reprise-recorder}
      annotations: { {{- include "reprise.restart" . }}{{ include "reprise.scrape" (list . 7402) -}} }
    spec:
      {{- include "reprise.pod" . | nindent 6 }}
      nodeSelector: {{ merge (include "reprise.platform" . | fromJson) .Values.recorder.nodeSelector | toJson }}
      tolerations: {{ toJson .Values.recorder.tolerations }}
      automountServiceAccountToken: false
      securityContext: {{ include "reprise.unprivileged" . }}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - {topologyKey: kubernetes.io/hostname, labelSelector: {matchLabels: {app: reprise-recorder}}}
      containers:
        - name: recorder
          {{- include "reprise.container" . | nindent 10 }}
          # Its own name is not in DNS until after it has started.
          args: [recorder, --json, --name=$(POD), "--listen=:7400", --data-dir=/data/recorder, --run-dir=/run/reprise, "--metrics=:7402"]
          securityContext: { {{- include "reprise.confined" . -}} }
          ports: [{name: calls, containerPort: 7400}, {name: metrics, containerPort: 7402}]
          livenessProbe: {httpGet: {path: /healthz, port: metrics}, timeoutSeconds: 10, failureThreshold: 6}
          readinessProbe: {httpGet: {path: /readyz, port: metrics}, timeoutSeconds: 10, periodSeconds: 2}
          resources: {{ toJson .Values.recorder.resources }}
          volumeMounts:
            {{- include "reprise.mounts" . | nindent 12 }}
            - {name: data, mountPath: /data}
            - {name: run, mountPath: /run/reprise}
      volumes:
        {{- include "reprise.volumes" "recorder" | nindent 8 }}
        - {name: run, emptyDir: {medium: Memory}} # outlasts the container; a new pod must hear from both peers
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        resources: {requests: {storage: {{ .Values.recorder.storage }}}}
        {{- with .Values.recorder.storageClassName }}
        storageClassName: {{ . }}
        {{- end }}
{{- if gt (len .Values.fleet) 1 }}
{{- range until 3 }}
---
# The other clusters reach this recorder here. Give it the address that `fleet` lists.
apiVersion: v1
kind: Service
{{- $name := printf "%s-recorder-%d" $.Values.cluster . }}
metadata:
  name: {{ $name }}
  namespace: {{ $.Release.Namespace }}
  annotations: {{ toJson $.Values.recorder.service.annotations | replace "RECORDER" $name }}
spec:
  type: {{ $.Values.recorder.service.type }}
  publishNotReadyAddresses: true # one that is catching up says so itself
  selector: {statefulset.kubernetes.io/pod-name: {{ $name }}}
  ports: [{name: calls, port: 7400}]
{{- end }}
{{- end }}
