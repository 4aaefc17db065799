# N: a reused cluster IP renamed earlier traffic

State: fixed

A peer's name applies to the past, and the latest one counted. So when Kubernetes gave a deleted Service's address to another, traffic with the first was shown under the second's name.

**Fix.** Of two Services that had one address, the one that was withdrawn first counts until then.

**Test.** `TestAReusedClusterIPRenamesNoEarlierTraffic` in `internal/platform/kube/members`
