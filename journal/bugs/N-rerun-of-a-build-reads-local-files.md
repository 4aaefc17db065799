# N: `rerun --binary` lets a window's code read this machine's files

State: open

**Who found it.** A comparison of the documents with each other.
**How it shows.** A restarted build is given any file that it asks for and the user can read. The window chooses its arguments, and the control runs the window's own binary. Nothing can be changed or sent, but what is read can end up in the derived window.
**Cause.** A service reads its configuration as it starts, which most windows do not hold.
**Tried.** On paper, only the current folder and `/etc`. That refuses the absolute paths that most services are given, and still exposes secrets. A fix needs the user to list the files, and was not attempted.
**Test.** `TestKnownIssueABuildCannotReadAFileThatNobodyNamed` in `internal/rerun`
