apiVersion: v1
kind: ServiceAccount
metadata: {name: reprise-agent, namespace: {{ .Release.Namespace }}}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: ClusterRole
metadata: {name: reprise-agent}
rules:
  - {apiGroups: [""], resources: [pods], verbs: [list, watch]}
  - {apiGroups: [""], resources: [events], verbs: [create]}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: ClusterRoleBinding
metadata: {name: reprise-agent}
roleRef: {apiGroup: rbac.authorization.k8s.io, kind: ClusterRole, name: reprise-agent}
subjects: [{kind: ServiceAccount, name: reprise-agent, namespace: {{ .Release.Namespace }}}]
---
apiVersion: apps/v1
kind: DaemonSet
metadata: {name: reprise-agent, namespace: {{ .Release.Namespace }}}
spec:
  selector: {matchLabels: {app: reprise-agent}}
  updateStrategy: {rollingUpdate: {maxUnavailable: 10%}}
  template:
    metadata:
      labels: {app: reprise-agent}
      annotations: { {{- include "reprise.restart" . }}{{ include "reprise.scrape" (list . 7401) -}} }
    spec:
      {{- include "reprise.pod" . | nindent 6 }}
      nodeSelector: {{ include "reprise.platform" . }}
      tolerations: [{operator: Exists}] # a labelled pod on a node with no agent would be missing
      priorityClassName: {{ .Values.agent.priorityClassName | quote }}
      serviceAccountName: reprise-agent
      # The agent must own the folders that the kubelet makes for root. Recorded pods join its group.
      securityContext: {runAsUser: 0, runAsGroup: 7400, seccompProfile: {type: RuntimeDefault}}
      containers:
        - name: agent
          image: {{ include "reprise.image" . }}
          args: [
            kube, agent, --json, --node=$(NODE), --cluster={{ .Values.cluster }}, {{ include "reprise.generations" . }},
            --data-dir=/data, --pods-dir=/pods, --seccomp-dir=/seccomp, "--metrics=:7401",
            "--controller=https://reprise-controller.{{ .Release.Namespace }}.svc",
            --controller-ca=/etc/reprise/enrolment/ca.crt, --token=/etc/reprise/enrolment/token,
          ]
          env:
            - {name: REPRISE_CONFIG, value: /etc/reprise/config/config.yaml}
            - {name: NODE, valueFrom: {fieldRef: {fieldPath: spec.nodeName}}}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL], add: [DAC_OVERRIDE]} # for the rings, which belong to the pods' users
          ports: [{name: metrics, containerPort: 7401}]
          livenessProbe: {httpGet: {path: /healthz, port: metrics}, timeoutSeconds: 10, failureThreshold: 6}
          readinessProbe: {httpGet: {path: /readyz, port: metrics}, timeoutSeconds: 10, periodSeconds: 2}
          resources: {{ toJson .Values.agent.resources }}
          volumeMounts:
            - {name: config, mountPath: /etc/reprise/config, readOnly: true}
            - {name: enrolment, mountPath: /etc/reprise/enrolment, readOnly: true}
            - {name: keys, mountPath: /etc/reprise/keys}
            - {name: data, mountPath: /data}
            - {name: host, mountPath: /.reprise}
            - {name: pods, mountPath: /pods}
            - {name: seccomp, mountPath: /seccomp}
      volumes:
        - {name: config, configMap: {name: reprise}}
        - name: enrolment
          projected:
            sources:
              - serviceAccountToken: {path: token, audience: reprise-enrolment, expirationSeconds: 600}
              - configMap: {name: reprise-controller}
        - {name: keys, emptyDir: {medium: Memory}}
        - {name: data, hostPath: {path: {{ .Values.agent.dataDir }}, type: DirectoryOrCreate}}
        - {name: host, hostPath: {path: /dev/shm/reprise, type: DirectoryOrCreate}}
        - {name: pods, hostPath: {path: /dev/shm/reprise-pods, type: DirectoryOrCreate}}
        - {name: seccomp, hostPath: {path: {{ .Values.agent.kubeletDir }}/seccomp/reprise, type: DirectoryOrCreate}}
