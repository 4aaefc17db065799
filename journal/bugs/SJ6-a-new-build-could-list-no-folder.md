# SJ6: loading the system's certificates kept any build from a verdict

State: fixed

**Found by.** A trial on outside applications.
**How it showed.** Go lists `/etc/ssl/certs`, and that was a guess.
**Cause.** A new build could read this machine's files, and list none of its folders.
**Fix.** It lists them, with its own changes. The reason names the folder in place of its files, and `keep` keeps the listing. A folder that changed after the window is a guess.
**Test.** `TestOnlyAFixPassesAKeptIncident`
**Cost.** None.
