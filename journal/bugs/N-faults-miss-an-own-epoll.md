# N-faults-miss-an-own-epoll: faults and links spare a service that has its own epoll loop

State: fixed

**How it showed.** Found in trials on unfamiliar services. A gnet server answered across a stand-in's link in the time of one way. No delay, partition or reset fired on what it received, and nothing said so.
**Cause.** Input was held only on sockets of Go's poller, which the driver can wake when the hold ends.
**Fix.** The driver notes each socket's entry in the service's own epoll set. During a hold it takes input out of that entry, and then puts it back, which reports it afresh to an edge-triggered loop too.
An entry with `EPOLLEXCLUSIVE`, which the kernel refuses to change, is deleted and added. A process that has read a socket which cannot be held says so in its ring, and `fault apply` refuses a fault that would have to hold it.
Any change arms an entry with `EPOLLONESHOT`, so that is muted in the service's own call that arms it.
A socket that blocks has no tags, one in two sets is not followed, and a loop that has been told of a socket's end may drop what it cannot read. None of these is held. A fault that picks such input is recorded as failed, and `reprise link` names the services with the first two.
**Test.** `TestFaultsAndLinksReachAServiceWithItsOwnEpoll` and `TestAFaultIsRefusedForSocketsThatItCannotHold` in `test/fleet`
**Cost.** While a fault is in force, or in a stand-in with links, each read of such a socket takes up to three more `poll` calls, and each hold two of `epoll_ctl`. Reasoned.
**Checked.** A review read the code for closed and reused descriptors and sets, and found nothing. It ran no loop but the test's.
For a while the test applied a fault again if a host had not confirmed it. That was undone: both must confirm at the first try, and did so in 20 runs of 20 on a busy machine.
