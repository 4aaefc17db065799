# The Jobs in keys.yaml and trust.yaml make the controller's certificate, and add it to these webhooks.
apiVersion: admissionregistration.k8s.io/v1
kind: MutatingWebhookConfiguration
metadata: {name: reprise}
webhooks:
  # The API server tries a webhook once, and may pick a controller whose node has just died. So it is listed three times.
  {{- range until 3 }}
  - name: try-{{ add1 . }}.record.reprise.dev
    failurePolicy: Ignore # with no controller, a pod starts all the same, and is reported as not recorded
    timeoutSeconds: 3
    sideEffects: NoneOnDryRun
    admissionReviewVersions: [v1]
    objectSelector: {matchExpressions: [{key: reprise.dev/record, operator: Exists}]}
    rules: [{apiGroups: [""], apiVersions: [v1], resources: [pods], operations: [CREATE]}]
    clientConfig:
      service: {name: reprise-controller, namespace: {{ $.Release.Namespace }}, path: /admit}
    {{- if . }}
    matchConditions: [{name: not-yet-recorded, expression: "!object.spec.?volumes.orValue([]).exists(v, v.name == 'reprise-host')"}]
    {{- end }}
  {{- end }}
---
apiVersion: v1
kind: Service
metadata: {name: reprise-controller, namespace: {{ .Release.Namespace }}}
spec:
  selector: {app: reprise-controller}
  ports: [{name: https, port: 443, targetPort: https}]
---
apiVersion: v1
kind: ServiceAccount
metadata: {name: reprise-controller, namespace: {{ .Release.Namespace }}}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: ClusterRole
metadata: {name: reprise-controller}
rules:
  - {apiGroups: [""], resources: [nodes, pods, services], verbs: [get, list, watch]}
  - {apiGroups: [discovery.k8s.io], resources: [endpointslices], verbs: [list, watch]}
  - {apiGroups: [""], resources: [persistentvolumeclaims], verbs: [get, create]}
  - {apiGroups: [""], resources: [persistentvolumes], verbs: [get, list, create, delete]} # policy.yaml narrows this
  - {apiGroups: [authentication.k8s.io], resources: [tokenreviews], verbs: [create]}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: ClusterRoleBinding
metadata: {name: reprise-controller}
roleRef: {apiGroup: rbac.authorization.k8s.io, kind: ClusterRole, name: reprise-controller}
subjects: [{kind: ServiceAccount, name: reprise-controller, namespace: {{ .Release.Namespace }}}]
---
apiVersion: rbac.authorization.k8s.io/v1
kind: Role
metadata: {name: reprise-controller, namespace: {{ .Release.Namespace }}}
rules:
  - {apiGroups: [""], resources: [configmaps], verbs: [create]}
  - {apiGroups: [""], resources: [configmaps], resourceNames: [reprise-nodes], verbs: [get, patch]}
  - {apiGroups: [apps], resources: [deployments/scale], resourceNames: [reprise-worker], verbs: [get, patch]}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: RoleBinding
metadata: {name: reprise-controller, namespace: {{ .Release.Namespace }}}
roleRef: {apiGroup: rbac.authorization.k8s.io, kind: Role, name: reprise-controller}
subjects: [{kind: ServiceAccount, name: reprise-controller, namespace: {{ .Release.Namespace }}}]
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {name: reprise-controller, namespace: {{ .Release.Namespace }}}
spec:
  maxUnavailable: 1
  unhealthyPodEvictionPolicy: AlwaysAllow
  selector: {matchLabels: {app: reprise-controller}}
---
apiVersion: apps/v1
kind: Deployment
metadata: {name: reprise-controller, namespace: {{ .Release.Namespace }}}
spec:
  replicas: 2
  selector: {matchLabels: {app: reprise-controller}}
  template:
    metadata:
      labels: {app: reprise-controller}
      annotations: { {{- include "reprise.restart" . }} }
    spec:
      {{- include "reprise.pod" . | nindent 6 }}
      nodeSelector: {{ include "reprise.platform" . }}
      serviceAccountName: reprise-controller
      securityContext: {{ include "reprise.unprivileged" . }}
      topologySpreadConstraints:
        - topologyKey: kubernetes.io/hostname
          maxSkew: 1
          whenUnsatisfiable: DoNotSchedule
          nodeTaintsPolicy: Honor
          labelSelector: {matchLabels: {app: reprise-controller}}
          matchLabelKeys: [pod-template-hash]
      containers:
        - name: controller
          {{- include "reprise.container" . | nindent 10 }}
          args: [
            kube, controller, --json, --namespace={{ .Release.Namespace }}, --cluster={{ .Values.cluster }},
            --tls=/etc/reprise/tls, --allow-root={{ .Values.allowRoot }}, {{ include "reprise.generations" . }},
            --min-workers={{ .Values.worker.min }}, --max-workers={{ .Values.worker.max }}, --worker-idle={{ .Values.worker.idle }},
          ]
          securityContext: { {{- include "reprise.confined" . -}} }
          ports: [{name: https, containerPort: 7404}]
          livenessProbe: {httpGet: {scheme: HTTPS, path: /healthz, port: https}, timeoutSeconds: 10, failureThreshold: 6}
          readinessProbe: {httpGet: {scheme: HTTPS, path: /healthz, port: https}, timeoutSeconds: 10, periodSeconds: 2}
          resources: {{ toJson .Values.controller.resources }}
          volumeMounts:
            {{- include "reprise.mounts" . | nindent 12 }}
            - {name: tls, mountPath: /etc/reprise/tls, readOnly: true}
      volumes:
        {{- include "reprise.volumes" "controller" | nindent 8 }}
        - {name: tls, secret: {secretName: reprise-controller-tls}}
