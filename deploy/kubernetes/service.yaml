# What to add to a service of your own, once it is built by `reprise build`.
# Its namespace needs the Pod Security level `privileged`, for the node's folder and network.
apiVersion: apps/v1
kind: Deployment
metadata: {name: booking}
spec:
  selector: {matchLabels: {app: booking}}
  template:
    metadata: {labels: {app: booking}}
    spec:
      hostNetwork: true # on a pod network it is still recorded, but every peer counts as outside
      dnsPolicy: ClusterFirstWithHostNet
      # Give each service a user of its own. Root, or the same user, can read its checkpoints in the host folder.
      securityContext: {runAsNonRoot: true, runAsUser: 10001, runAsGroup: 10001, supplementalGroups: [7400]}
      containers:
        - name: booking
          image: booking
          securityContext: {allowPrivilegeEscalation: false, capabilities: {drop: [ALL]}}
          env:
            - {name: REPRISE_HOST, value: /reprise}
            - {name: REPRISE_SERVICE, value: booking}
            - {name: REPRISE_PROCESS, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
          volumeMounts: [{name: reprise, mountPath: /reprise}]
      volumes:
        - {name: reprise, hostPath: {path: /dev/shm/reprise, type: DirectoryOrCreate}}
