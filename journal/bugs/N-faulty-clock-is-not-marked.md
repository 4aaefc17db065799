# N: with a faulty clock, an effect is stored before its cause and not marked

State: fixed

**How it showed.** In staged logs, one host's stamps were a second ahead, and a cause passed to another host with no tag. The effect was stored first with no mark, and `why` said `concurrent`.
**Cause.** Time is sealed with stamps up to 5 s apart, but the marks and `why` allowed for 250 ms.
**Fix.** Where processes on several clocks have stamps that stand over 250 ms differently to their wall clocks, that difference is added to the uncertainty, up to 5 s. A host whose stamps and wall clock are wrong alike shows nothing; `why --uncertainty 5s` allows for that too.
**Test.** `TestAFaultyClockWidensTheDoubt` and `TestRandomExecutions` in `internal/inspect`
**Cost.** Between machines, a wrong wall clock alone now gives more marks, and more answers of `unknown`, and marking decodes the logs once more (reasoned).
