# While a host is silent, `peers` calls its pods' addresses unknown

State: fixed

This is not a bug, and only the documents were changed.

**Found by** an independent test of hosts on separate networks.

**Evidence.** A pod's or a Service's address is recorded only if a summary shows the other end of its connections. A silent host has shipped none, so that traffic cannot be told from an unenrolled machine's, and `unknown` is true. The time is unsealed for the silent host in any case, and no state is stored, so the address is judged afresh once its summaries come.
To name such an address would hide a later stranger there, so [the manual](../../docs/windows.md#peers) says to wait.
