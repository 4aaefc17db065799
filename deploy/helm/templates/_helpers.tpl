{{- define "reprise.image" -}}
{{ .Values.image.repository }}:{{ .Values.image.tag | default .Chart.AppVersion }}
{{- end }}

{{- define "reprise.generations" -}}
--trusted={{ .Values.keys.trusted }}, --used={{ .Values.keys.used }}
{{- end }}

{{/* What every pod's spec has. */}}
{{- define "reprise.pod" -}}
imagePullSecrets: {{ toJson .Values.image.pullSecrets }}
enableServiceLinks: false
{{- end }}

{{- define "reprise.platform" -}}
{"kubernetes.io/os": "linux", "kubernetes.io/arch": "amd64"}
{{- end }}

{{/* All pods but the agents' meet the Pod Security level `restricted`. */}}
{{- define "reprise.unprivileged" -}}
{runAsNonRoot: true, runAsUser: 7400, runAsGroup: 7400, fsGroup: 7400, fsGroupChangePolicy: OnRootMismatch, seccompProfile: {type: RuntimeDefault}}
{{- end }}

{{- define "reprise.confined" -}}
allowPrivilegeEscalation: false, readOnlyRootFilesystem: true, capabilities: {drop: [ALL]}
{{- end }}

{{/* A replay reads its children's memory, which some runtimes' own profiles forbid. */}}
{{- define "reprise.replaying" -}}
{{ include "reprise.confined" . }}, seccompProfile: {type: Localhost, localhostProfile: reprise/recorded.json}
{{- end }}

{{/* What every container has that reads the fleet's store. */}}
{{- define "reprise.container" -}}
image: {{ include "reprise.image" . }}
env:
  - {name: REPRISE_CONFIG, value: /etc/reprise/config/config.yaml}
  - {name: POD, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
{{- with .Values.archiveSecret }}
envFrom: [{secretRef: {name: {{ . }}}}]
{{- end }}
{{- end }}

{{- define "reprise.mounts" -}}
- {name: config, mountPath: /etc/reprise/config, readOnly: true}
- {name: keys, mountPath: /etc/reprise/keys, readOnly: true}
{{- end }}

{{/* Its argument is the holder of the keys. */}}
{{- define "reprise.volumes" -}}
- {name: config, configMap: {name: reprise}}
- {name: keys, secret: {secretName: reprise-{{ . }}}}
{{- end }}

{{- define "reprise.config" -}}
{{- $recorders := list }}
{{- range $i := until 3 }}
{{- $name := printf "%s-recorder-%d" $.Values.cluster $i }}
{{- $recorders = append $recorders (dict "name" $name "address" (printf "%s.recorders.%s.svc:7400" $name $.Release.Namespace)) }}
{{- end }}
{{- $own := dict "keys" "/etc/reprise/keys" "clusters" (list (dict "name" .Values.cluster "recorders" $recorders)) }}
{{- toYaml (mergeOverwrite $own .Values.config) }}
{{- end }}

{{/* This restarts a pod when its settings or its keys change. */}}
{{- define "reprise.restart" -}}
reprise.dev/settings: {{ print (include "reprise.config" .) (include "reprise.generations" .) | sha256sum | quote }}
{{- end }}
