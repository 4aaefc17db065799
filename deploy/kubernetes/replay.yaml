# Replays one window in parts, a pod for each, and leaves their verdicts on a shared volume. Then:
#   reprise merge /verdicts/*.json
# Set the times, and make the number after each slash equal to completions.
#
# kubectl -n reprise create secret generic client-keys --from-file=ca.crt --from-file=client.crt \
#   --from-file=client.key --from-file=fleet.key --from-file=data.identity
apiVersion: batch/v1
kind: Job
metadata: {name: replay, namespace: reprise}
spec:
  completionMode: Indexed
  completions: 21
  parallelism: 21
  backoffLimitPerIndex: 2
  podFailurePolicy: # a refusal or a divergence is an answer, and trying again will not change it
    rules: [{action: FailIndex, onExitCodes: {operator: In, values: [3, 4, 5]}}]
  template:
    spec:
      restartPolicy: Never
      automountServiceAccountToken: false
      securityContext: {runAsNonRoot: true, runAsUser: 7400, fsGroup: 7400}
      containers:
        - name: replay
          image: reprise
          command: [/bin/sh, -ec]
          args:
            - |
              part=$$((JOB_COMPLETION_INDEX + 1))
              reprise pull --from "$FROM" --to "$TO" --part "$part/21" -o /scratch/window
              reprise replay /scratch/window --part "$part/21" --verdict "/verdicts/$part.json"
          env:
            - {name: FROM, value: "2027-01-04T10:00:00Z"}
            - {name: TO, value: "2027-01-04T10:20:00Z"}
            - {name: REPRISE_CONFIG, value: /etc/reprise/config/config.yaml}
            - {name: TMPDIR, value: /scratch}
          resources: {requests: {cpu: "8", memory: 32Gi}} # for an epoch of 2,400 processes
          volumeMounts:
            - {name: config, mountPath: /etc/reprise/config, readOnly: true}
            - {name: keys, mountPath: /etc/reprise/keys, readOnly: true}
            - {name: scratch, mountPath: /scratch}
            - {name: verdicts, mountPath: /verdicts}
      volumes:
        - {name: config, configMap: {name: reprise}}
        - {name: keys, secret: {secretName: client-keys}}
        - {name: scratch, emptyDir: {}}
        - {name: verdicts, persistentVolumeClaim: {claimName: verdicts}}
---
apiVersion: v1
kind: PersistentVolumeClaim
metadata: {name: verdicts, namespace: reprise}
spec:
  accessModes: [ReadWriteMany]
  resources: {requests: {storage: 1Gi}}
