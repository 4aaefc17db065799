apiVersion: v1
kind: Namespace
metadata:
  name: reprise
  labels: {pod-security.kubernetes.io/enforce: privileged} # for the nodes' folders and network
---
# With several clusters, list them all here, and give each recorder an address `via` which the others reach it.
apiVersion: v1
kind: ConfigMap
metadata: {name: reprise, namespace: reprise}
data:
  config.yaml: |
    keys: /etc/reprise/keys
    clusters:
      - name: us
        recorders:
          - {name: us-recorder-0, address: "us-recorder-0.recorders.reprise.svc:7400"}
          - {name: us-recorder-1, address: "us-recorder-1.recorders.reprise.svc:7400"}
          - {name: us-recorder-2, address: "us-recorder-2.recorders.reprise.svc:7400"}
