# An agent on every node. Its keys are in /etc/reprise/keys on the node, because each host has a
# certificate of its own, and a Secret would show every node all of them.
apiVersion: apps/v1
kind: DaemonSet
metadata: {name: reprise-agent, namespace: reprise}
spec:
  selector: {matchLabels: {app: reprise-agent}}
  template:
    metadata: {labels: {app: reprise-agent}}
    spec:
      hostNetwork: true # it tells other hosts at which addresses this one's services listen
      dnsPolicy: ClusterFirstWithHostNet
      automountServiceAccountToken: false
      # The agent must own the host folder, which the kubelet makes for root. Recorded pods join its group.
      securityContext: {runAsUser: 0, runAsGroup: 7400}
      tolerations: [{operator: Exists}] # a service on a node with no agent would be an unknown peer
      priorityClassName: system-node-critical
      containers:
        - name: agent
          image: reprise
          args:
            - agent
            - --json
            - --config=/etc/reprise/config/config.yaml
            - --host=$(NODE)
            - --cluster=us
            - --data-dir=/data
            - --host-dir=/reprise # the same path as in the services' pods
            - --metrics=:7401
          env:
            - {name: NODE, valueFrom: {fieldRef: {fieldPath: spec.nodeName}}}
          ports: [{name: metrics, containerPort: 7401}]
          livenessProbe: {httpGet: {path: /healthz, port: metrics}, failureThreshold: 6}
          readinessProbe: {httpGet: {path: /readyz, port: metrics}}
          resources: {requests: {cpu: 500m, memory: 256Mi}} # no CPU limit: a search of the payload cache would use it up
          volumeMounts:
            - {name: config, mountPath: /etc/reprise/config, readOnly: true}
            - {name: keys, mountPath: /etc/reprise/keys, readOnly: true}
            - {name: data, mountPath: /data}
            - {name: host, mountPath: /reprise}
      volumes:
        - {name: config, configMap: {name: reprise}}
        - {name: keys, hostPath: {path: /etc/reprise/keys, type: Directory}}
        - {name: data, hostPath: {path: /var/lib/reprise-agent, type: DirectoryOrCreate}} # spool_size and cache_size, 12 GiB by default
        - {name: host, hostPath: {path: /dev/shm/reprise, type: DirectoryOrCreate}}
