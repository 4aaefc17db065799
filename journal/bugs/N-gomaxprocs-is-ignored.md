# A service's GOMAXPROCS is ignored, and a table for each P overflows

State: fixed

**Found by** an independent reading of the shim, and then shown by the tests below.

**How it showed.** A service that had set `GOMAXPROCS(2)` took every core. One that sized a table by `GOMAXPROCS(0)` and indexed it by `procPin` panicked once it had several Ps.

**Cause.** The call did nothing, and answered 1.

**Fix.** The setting is kept, and is the number of Ps on all cores. `reprise build` marks a program that links to `procPin`, and there `GOMAXPROCS(0)` gives that number. Giving it to every service was rejected: they size pools of workers by it, which one thread would then have to run.

The first fix obeyed every setting. An independent test then showed that `GOMAXPROCS(min(GOMAXPROCS(0), 16))` kept a service on one core for life. So a 1 that the service hands back stands for the number that it hid.

**That choice was wrong.** It assumed that a pool's workers compute. Eight lookups that each wait 100 ms, in a pool of `GOMAXPROCS(0)` workers, took 810 ms against 100 in stock Go. Nothing queued for the thread, so the process never took all cores either.
Workers that do compute only share the one thread, as the handlers of several requests would, and their queue is then a sign to take all cores.
So since 0.8 every service is told its setting. That deleted the mark for `procPin`, its second run of the linker, and the rule about a 1 that is handed back. Only `sync.Pool` still asks how many Ps exist, since each miss searches every slot.

**Test.** `TestAPoolThatIsSizedByGOMAXPROCSHasAllItsWorkers`, `TestAServiceKeepsItsOwnGOMAXPROCS` and `TestATableForEachProcessorFitsAllCores` in `test/conformance`

**Cost.** A service that sets `GOMAXPROCS(1)` keeps to one thread under any load, as with the variable.
