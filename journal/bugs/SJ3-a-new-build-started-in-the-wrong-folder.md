# SJ3: `rerun --binary` started a service in the command's folder

State: fixed

**Found by.** A trial on outside applications.
**How it showed.** The service did not find its configuration, and the answer blamed a supervisor.
**Cause.** Every new process had the command's folder.
**Fix.** Each has its old life's `$PWD`, if this machine has that, and the command's folder for a name that is not there. A relative name that is in neither is stated in the reason, and is blamed if the process ends.
**Test.** `TestANewBuildStartsInTheOldOnesFolder`
**Cost.** None. The folder itself is not recorded, so a process with no true `$PWD` still needs the command to be run in it.
