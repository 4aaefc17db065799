# T2, T3: the page forgets a fresh zoom, and an overtaken step is an uncaught error

State: fixed

**How it showed.** A search within 200 ms of a zoom covered the whole window. A step that a search overtook left an uncaught error in the console.

**Cause.** The search read the zoom from state that is written only after a delay. Nothing caught the cancellation of the step's request.

**Fix.** The search uses the range that is on the screen, and a cancelled step ends quietly.

**Test.** `TestASearchJustAfterAZoomBeginsThere` and `TestAStepThatFailsSaysSo` in `internal/cli`

**Cost.** None.
