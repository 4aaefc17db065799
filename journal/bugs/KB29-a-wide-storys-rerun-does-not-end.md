# KB29: a wide story's rerun does not end

State: partly fixed

**Found by** runs of the production profile at 300 and 2,400 processes.

**How it showed.** A rerun of a request that reaches 170 processes stayed in "searching the recording" for five minutes, and its worker held 48 GB. At full size no story's rerun had finished.

**Cause.** Several things grew with the run-up, with the square of the story, or with the fleet. [The journal](../wide-stories.md) has each, and what it cost. The 48 GB were not seen again, at 128 processes and a third of the traffic, so their cause is inferred.

**Fix.** A process that has just started gets a new checkpoint too. Two searches are no longer quadratic. A pool's closed connection makes no rival, and a rival's trace begins with its own process. A store's other clients are read by their hosts' tasks under TLS too.
A story is held against the free memory before it is fetched or widened, and reruns end if they take the last of it.

**Test.** `TestAProcessThatHasJustStartedGetsANewCheckpoint`, `TestABusyProcessMayLoseNotesOften`, `TestTheIdsOfAWideStorysMatchesAreFoundInOnePass`, `TestAnotherClientThatOnlyEndsASessionBearsOnNothing`, `TestACallThatAProxyLostMakesNoClientOfAStore`, `TestAStoryThatDoesNotFitIsRefusedBeforeAnythingIsFetched`, `TestRerunsEndBeforeTheyTakeTheLastOfTheMemory`. None covers the other clients under TLS.

**Cost.** A story's rerun no longer has what a process was told as it started, just as in any later epoch.

**Left.** A wider scope is prepared anew, and all the requests of a story's own clients are rehearsed. A confirmation that fits on no worker is refused at once, and is not divided.
`TestKnownIssueACheckOfHealthUnderTLSHasNoRecordedAnswer` shows the commonest cause of a widening.
