# N: a cluster's roster only grows

State: open

**How it showed.** Found by [filling it on purpose](N-one-certificate-fills-the-roster.md). Each host, and each restart of a machine, adds 100 to 500 bytes for good. The whole roster is stored at each cut, and once it cannot be stored no host can join or be fenced.
**Cause.** Copies of a roster are merged by taking their union, so an entry that is deleted comes back.
**Tried.** Compressing it in etcd raises the limit from 1.5 MiB to the 8 MiB of a stored item. A machine's addresses are stored together, which takes a boot with eight from over 1,000 bytes to under 500 (`TestAMachinesAddressesAreStoredTogether`). `hosts add` is refused from 1 MiB. Next, give the roster a horizon that is merged by its maximum, and drop what ended before it and before every pin. Until then, move a cluster that nears the limit to a new name.
**Test.** `TestKnownIssueARosterNeverForgetsAHostThatLeft` in `internal/roster`
**Cost.** None.
