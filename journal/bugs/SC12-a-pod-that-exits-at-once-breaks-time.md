# SC12: a recorded pod that exits at once breaks the fleet's time

State: fixed

**Found by** a test of the operator's tools.
**How it showed.** Of six recorded runs of a crash loop, some were holes that said "runs no program that records". Three of eight short Jobs did the same on a real cluster.
**Cause.** Kubernetes rounds a start down. When the listing ended between that and the process's birth, the process had no life yet, and a life that had ended was judged at once. Two runs within one second also both went to one life, and a pod that lost its label lost its process.
**Fix.** A life is not judged while a process that may be its own awaits a later listing. Lives that fit equally take processes in turn. See [the design](../inventory.md#doubt-is-named-and-only-proof-breaks-time).
**Test.** `TestEachUnrecordedRunIsMissingOrNamedAndNoRecordedOneBreaksTime` in `internal/platform/kube/node`. `TestAPodThatLosesItsLabelBreaksNoTime`.
**Cost.** None.
