{{- $hook := `"helm.sh/hook": "post-install,post-upgrade,post-rollback", "helm.sh/hook-delete-policy": "before-hook-creation,hook-succeeded"` }}
{{- $metadata := printf "{name: reprise-trust, namespace: %s, annotations: {%s}}" .Release.Namespace $hook -}}
# This Job puts the controller's certificate in the webhooks. The controller has no lasting right to change them.
apiVersion: v1
kind: ServiceAccount
metadata: {{ $metadata }}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: ClusterRole
metadata: {name: reprise-trust, annotations: { {{- $hook -}} }}
rules: [{apiGroups: [admissionregistration.k8s.io], resources: [mutatingwebhookconfigurations], resourceNames: [reprise], verbs: [get, patch]}]
---
apiVersion: rbac.authorization.k8s.io/v1
kind: ClusterRoleBinding
metadata: {name: reprise-trust, annotations: { {{- $hook -}} }}
roleRef: {apiGroup: rbac.authorization.k8s.io, kind: ClusterRole, name: reprise-trust}
subjects: [{kind: ServiceAccount, name: reprise-trust, namespace: {{ .Release.Namespace }}}]
---
apiVersion: rbac.authorization.k8s.io/v1
kind: Role
metadata: {{ $metadata }}
rules: [{apiGroups: [""], resources: [secrets], resourceNames: [reprise-controller-tls], verbs: [get]}]
---
apiVersion: rbac.authorization.k8s.io/v1
kind: RoleBinding
metadata: {{ $metadata }}
roleRef: {apiGroup: rbac.authorization.k8s.io, kind: Role, name: reprise-trust}
subjects: [{kind: ServiceAccount, name: reprise-trust, namespace: {{ .Release.Namespace }}}]
---
apiVersion: batch/v1
kind: Job
metadata: {name: reprise-trust, namespace: {{ .Release.Namespace }}, annotations: { {{- $hook }}, "helm.sh/hook-weight": "1"}}
spec:
  backoffLimit: 2
  template:
    spec:
      {{- include "reprise.pod" . | nindent 6 }}
      nodeSelector: {{ include "reprise.platform" . }}
      restartPolicy: Never
      serviceAccountName: reprise-trust
      securityContext: {{ include "reprise.unprivileged" . }}
      containers:
        - name: trust
          image: {{ include "reprise.image" . }}
          args: [kube, trust, --namespace={{ .Release.Namespace }}]
          securityContext: { {{- include "reprise.confined" . -}} }
