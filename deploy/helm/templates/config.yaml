{{- /* An upgrade with any --set forgets the earlier values. Going back to these defaults would delete data, copy it to another region, or lift revocations. */}}
{{- $running := dig "data" "config.yaml" "" (lookup "v1" "ConfigMap" .Release.Namespace "reprise") | fromYaml }}
{{- range list "keep_for" "archive" "revoked" "local_pins" }}
{{- if and (get $running .) (not (hasKey $.Values.config .)) }}
{{- fail (printf "the running config sets %s, and these values leave it out; give config.%s, or upgrade with --reset-then-reuse-values" . .) }}
{{- end }}
{{- end -}}
apiVersion: v1
kind: ConfigMap
# It stays with the disks when the chart is uninstalled, so that the same check guards the next install.
metadata: {name: reprise, namespace: {{ .Release.Namespace }}, annotations: {helm.sh/resource-policy: keep}}
data:
  generations.json: {{ toJson .Values.keys | quote }}
  config.yaml: |
    {{- include "reprise.config" . | nindent 4 }}
