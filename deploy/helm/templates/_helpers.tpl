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

{{/* This is the same in every cluster of a fleet. */}}
{{- define "reprise.config" -}}
{{- if and .Values.fleet .Values.config.clusters }}{{ fail "give either fleet or config.clusters" }}{{ end }}
{{- $fleet := .Values.fleet | default (list (dict "name" .Values.cluster)) }}
{{- $clusters := list }}
{{- range $cluster := $fleet }}
{{- $recorders := list }}
{{- range $i := until 3 }}
{{- $name := printf "%s-recorder-%d" $cluster.name $i }}
{{- $recorder := dict "name" $name "address" (printf "%s.recorders.%s.svc:7400" $name $.Release.Namespace) }}
{{- $via := dict }}
{{- range $fleet }}{{ if ne .name $cluster.name }}{{ $_ := set $via .name (index $cluster.recorders $i) }}{{ end }}{{ end }}
{{- if $via }}{{ $_ := set $recorder "via" $via }}{{ end }}
{{- $recorders = append $recorders $recorder }}
{{- end }}
{{- $clusters = append $clusters (dict "name" $cluster.name "recorders" $recorders) }}
{{- end }}
{{- $config := mergeOverwrite (dict "keys" "/etc/reprise/keys" "clusters" $clusters) .Values.config }}
{{- $names := list }}
{{- range $config.clusters }}{{ $names = append $names .name }}{{ end }}
{{- if not (has .Values.cluster $names) }}{{ fail (printf "cluster is %q, and the fleet's clusters are %v" .Values.cluster $names) }}{{ end }}
{{- toYaml $config }}
{{- end }}

{{/* This is empty unless the cluster is the fleet's first, which makes the keys and runs what the fleet has one of. */}}
{{- define "reprise.isFirst" -}}
{{- if eq (first (include "reprise.config" . | fromYaml).clusters).name .Values.cluster }}true{{ end }}
{{- end }}

{{/* These lead a Prometheus with no operator to a pod's metrics. The argument is a list of the root and the port. */}}
{{- define "reprise.scrape" -}}
{{- if not (first .).Values.prometheus.operator }}, prometheus.io/scrape: "true", prometheus.io/port: "{{ last . }}"{{ end }}
{{- end }}

{{/* This restarts a pod when its settings or its keys change. */}}
{{- define "reprise.restart" -}}
reprise.dev/settings: {{ print (include "reprise.config" .) (include "reprise.generations" .) | sha256sum | quote }}
{{- end }}
