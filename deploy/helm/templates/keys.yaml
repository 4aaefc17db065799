{{- $hook := `"helm.sh/hook": "pre-install,pre-upgrade", "helm.sh/hook-delete-policy": "before-hook-creation,hook-succeeded"` }}
{{- $metadata := printf "{name: reprise-keys, namespace: %s, annotations: {%s}}" .Release.Namespace $hook -}}
# This Job makes the keys, and the controller's certificate. They are not among the release's objects, so uninstalling the chart does not delete them.
apiVersion: v1
kind: ServiceAccount
metadata: {{ $metadata }}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: Role
metadata: {{ $metadata }}
rules: [{apiGroups: [""], resources: [secrets, configmaps], verbs: [get, create, patch]}]
---
apiVersion: rbac.authorization.k8s.io/v1
kind: RoleBinding
metadata: {{ $metadata }}
roleRef: {apiGroup: rbac.authorization.k8s.io, kind: Role, name: reprise-keys}
subjects: [{kind: ServiceAccount, name: reprise-keys, namespace: {{ .Release.Namespace }}}]
---
apiVersion: batch/v1
kind: Job
metadata: {name: reprise-keys, namespace: {{ .Release.Namespace }}, annotations: { {{- $hook }}, "helm.sh/hook-weight": "1"}}
spec:
  backoffLimit: 0
  template:
    metadata:
      # The Job also checks the new config, so that a mistake in it fails the upgrade before any pod has it.
      annotations: {config: {{ include "reprise.config" . | quote }}}
    spec:
      {{- include "reprise.pod" . | nindent 6 }}
      nodeSelector: {{ include "reprise.platform" . }}
      restartPolicy: Never
      serviceAccountName: reprise-keys
      securityContext: {{ include "reprise.unprivileged" . }}
      containers:
        - name: keys
          image: {{ include "reprise.image" . }}
          args: [
            kube, keys, --config=/etc/reprise/config.yaml, --namespace={{ .Release.Namespace }}, {{ include "reprise.generations" . }},
            --copied={{ empty (include "reprise.isFirst" .) }},
          ]
          securityContext: { {{- include "reprise.confined" . -}} }
          volumeMounts: [{name: config, mountPath: /etc/reprise}]
      volumes:
        - {name: config, downwardAPI: {items: [{path: config.yaml, fieldRef: {fieldPath: "metadata.annotations['config']"}}]}}
