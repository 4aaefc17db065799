# N: a stranger's start notice takes seconds of a recorder's time

State: fixed

**How it showed.** Found by a review of security. A false notice of 60 kB, with an RSA key of 240,000 bits, took 2.7 s of a core before it was refused. Anyone who can reach a recorder can send any number.
**Cause.** A notice's certificates are parsed outside package `tls`, and so without its limit on the size of a key.
**Fix.** A notice of over 8 KiB is refused unread. One that a service can send has 2 KiB at most.
**Test.** `TestAStartNoticeWithAHugeKeyIsRefusedUnchecked` in `internal/store/client`
**Cost.** None.
**Checked.** By reading, the length is checked before any certificate is parsed.
