# N: the Kubernetes agent cannot start, and misses tainted nodes

State: fixed

**How it showed.** On a real cluster the DaemonSet was refused, and it had no tolerations.
**Cause.** It set `runAsGroup` without `runAsUser`.
**Fix.** It runs as root, which owns the folder that the kubelet makes, and tolerates every taint. The new manifests have not run on a cluster.
**Test.** `TestTheManifestsFitTheAPI` in `test/deploy`
**Cost.** None.
