# N: `rerun --binary` lets a window's code read this machine's files

State: open

**Who found it.** A comparison of the documents with each other.
**How it shows.** A restarted build is given any file that it asks for and the user can read. The window chooses its arguments, and the control runs the window's own binary. Nothing can be changed or sent, but what is read can end up in the derived window.
**Cause.** A service reads its configuration as it starts, which most windows do not hold.
**Tried.** On paper, only the current folder and `/etc`. That refuses the absolute paths that most services are given, and still exposes secrets. 
Then built: a file is given only if it is under the command's folder, or every user can read it. Three services that read a configuration or the system's certificates still got their verdicts. But one whose configuration had mode 0600, in a folder of its own, went from `persists` to `inconclusive`, as would any with a private TLS key. That follows the manual of 0.8, so the rule was dropped.
**Why it is open.** `--tls-key /etc/shop/tls.key` from a true window and the same argument from a false one make the same calls. Only the user can say which is meant, by listing the files, and commands that work today list none.
**Fixed in part.** A build is refused what belongs to no service: the keys in a folder that has `fleet.key`, and the private files under `/proc`, `~/.ssh`, `~/.gnupg` and Reprise's own settings, through symbolic links too. The refusal is a guess that names the file. `keep` and `test` have the same rule. Other credentials, such as `~/.aws` and `~/.pgpass`, are still given, since services read them. `TestABuildIsGivenItsOwnKeyAndNoneOfTheUsers` shows it. A service that reads the user's SSH key, or keeps a key of its own among the fleet's, now gets no verdict.
**Test.** `TestKnownIssueABuildCannotReadAFileThatNobodyNamed` in `internal/rerun`
