{{- with .Values.replay }}
{{- if or .from .to -}}
# Each pod replays one part of the window, and its log is its verdict, for `reprise merge`.
apiVersion: batch/v1
kind: Job
metadata: {name: reprise-replay, namespace: {{ $.Release.Namespace }}}
spec:
  completionMode: Indexed
  completions: {{ .parts }}
  parallelism: {{ .parts }}
  backoffLimitPerIndex: 2
  podFailurePolicy: # a refusal is an answer, and trying again will not change it
    rules: [{action: FailIndex, onExitCodes: {operator: In, values: [2, 3, 4, 5]}}]
  template:
    spec:
      {{- include "reprise.pod" $ | nindent 6 }}
      nodeSelector: {{ include "reprise.platform" $ }}
      restartPolicy: Never
      automountServiceAccountToken: false
      securityContext: {{ include "reprise.unprivileged" $ }}
      containers:
        - name: replay
          {{- include "reprise.container" $ | nindent 10 }}
          args: [
            kube, replay, --index=$(JOB_COMPLETION_INDEX), --parts={{ .parts }}, --partial={{ .partial }},
            "--from={{ required "replay.from is needed with replay.to" .from }}", "--to={{ required "replay.to is needed with replay.from" .to }}",
          ]
          securityContext: { {{- include "reprise.replaying" $ -}} }
          resources: {{ toJson .resources }}
          volumeMounts:
            {{- include "reprise.mounts" $ | nindent 12 }}
            - {name: scratch, mountPath: /tmp}
      volumes:
        {{- include "reprise.volumes" "client" | nindent 8 }}
        - {name: scratch, emptyDir: {}}
{{- end }}
{{- end }}
