# A library-only service dies if its C code closes every descriptor

State: fixed

**How it showed.** A service that called `closefrom(3)` first thing in `main` ran as stock Go. Recorded, it died of `netpoll failed`, or could not listen.
**Cause.** The relay made the runtime open its epoll set during `init`, and C code's calls pass the driver by, so its descriptors were closed too.
**Fix.** The relay sleeps on a note until the service first polls. With C code, it checks the driver's descriptors every 20 ms and at each new descriptor. If they are gone, the process goes on as stock Go, in a hole.
**Test.** `TestAServiceWhoseCCodeClosesEveryDescriptorGoesOn` in `test/conformance`
**Cost.** One more turn in the driver, with one `epoll_ctl`, for each descriptor that such a service opens.
