{{- if .Values.prometheus.operator -}}
apiVersion: monitoring.coreos.com/v1
kind: PodMonitor
metadata: {name: reprise, namespace: {{ .Release.Namespace }}, labels: {{ toJson .Values.prometheus.labels }}}
spec:
  selector: {matchExpressions: [{key: app, operator: In, values: [reprise-agent, reprise-recorder, reprise-monitor, reprise-worker]}]}
  podMetricsEndpoints:
    - port: metrics
      relabelings: [{action: replace, targetLabel: job, replacement: reprise}]
---
apiVersion: monitoring.coreos.com/v1
kind: PrometheusRule
metadata: {name: reprise, namespace: {{ .Release.Namespace }}, labels: {{ toJson .Values.prometheus.labels }}}
spec:
  groups:
    {{- range (.Files.Get "files/rules.yaml" | fromYaml).groups }}
    - name: {{ .name }}
      rules:
        {{- range .rules }}
        {{- /* Only the first cluster has a monitor, so only there is its absence an alarm. */}}
        {{- if or (include "reprise.isFirst" $) (not (contains "absent(" .expr)) }}
        - {{ toJson . }}
        {{- end }}
        {{- end }}
    {{- end }}
{{- end }}
