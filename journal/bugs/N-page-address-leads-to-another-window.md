# N: a saved address leads to another window, and other faults of the page

State: fixed

**How it showed.** In Chromium:

| Steps | Result |
|---|---|
| Pull and search, save the address, restart `reprise ui`, pull something else, and open the address | Another window, and "Nothing holds" the id. `pulled-2` was only a counter. |
| Stop the recorders | "Sealed until 672 ms ago", for ever |
| Search where some bytes cannot be read | "Every message and every line of output was read". The page dropped `unsearched`. |
| Zoom in, then go Back | The address changed, and the view did not. |
| A delay of 0.0000001 or 1e21; `near=abc` in the address | A Go error in place of the view |
| `reprise ui --find ID` with no window, then Pull | The search was forgotten. |

**Cause.** A window was named by its folder. The headline was drawn only by a poll that succeeded.
**Fix.** An address has the start of the window's hash, and its times. The server looks for that hash among its windows and in `--keep`, and otherwise the page offers to pull those times. A name alone was rejected, and so was pulling unasked: the server may be looking at another fleet.
No answer from any recorder is an error, and any error replaces the headline.
**Test.** `TestAnAddressNeverLeadsToAnotherWindow`, `TestStoppedRecordersAreAnError`, `TestThePageNamesWhatASearchDidNotCover`, `TestBackUndoesAZoom` and `TestThePageTakesWhatPeopleType` in `internal/web`; `TestThePageLeadsFromAShipmentToItsCause` in `test/fleet`.
**Cost.** An address is 47 characters longer.
