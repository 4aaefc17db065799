# SG1: a `postStart` hook hides a pod from the seal

State: fixed

**Found by** a test against the platforms' documented behaviour.
**How it showed.** A stock build ran for 20 s behind a hook, and that time was sealed with no word of it.
**Cause.** The kubelet reports a container only once its hook has ended, and a waiting container had no life. The count of restarts was not read either, so runs in an outage were sealed over.
**Fix.** Both times are doubtful lives, which a window names.
**Test.** `TestEachUnrecordedRunIsMissingOrNamedAndNoRecordedOneBreaksTime` in `internal/platform/kube/node`.
**Cost.** Windows name the start of a pod that has a hook or a later container.
