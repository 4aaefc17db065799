# N: a service with no agent hides that an agent's host folder was deleted

State: fixed

**How it showed.** While such a service lived in its network namespace, an agent whose folder was deleted went on reporting a missing file, and did not stop and say what to do. `TestAFolderThatIsDeletedUnderItsCollectorPromisesNoMore` could fail by chance for that reason. No release had this.
**Cause.** The check for such services returned its own error first. That had been fixed once, with no test, and a later change undid it.
**Fix.** That check ignores a missing folder.
**Test.** `TestAStrayDoesNotHideThatTheFolderWasDeleted` in `internal/host/hostdir`
**Cost.** None.

**In 0.8** the detectors of services with no agent, and their tests, gave way to [the inventory](../inventory.md).
