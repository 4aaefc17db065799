apiVersion: v1
kind: ConfigMap
metadata: {name: reprise, namespace: {{ .Release.Namespace }}}
data:
  config.yaml: |
    {{- include "reprise.config" . | nindent 4 }}
