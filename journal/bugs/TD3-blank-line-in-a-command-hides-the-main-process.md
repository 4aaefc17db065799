# TD3: A blank line in a unit's command hid its main process

State: fixed

**Found by** A test of the fix for units' other commands, on real systemd. It was never in a release.
**How it showed.** A unit with `printf 'a\n\nb'` in a command was taken to have no main process, so a slow stop broke the time.
**Cause.** The agent had begun to ask for the `Exec*` properties. `systemctl show` prints their arguments raw, and also parts units with a blank line. The stand-in for `systemctl` in the unit test removed blank lines, so it could not show this.
**Fix.** Each command is matched from its opening to its closing brace, and replaced, before the output is split.
**Test.** A row of `TestAUnitIsMissingOnlyIfItsMainProcessIsShownToHaveRunUnrecorded`.
**Cost.** One regular expression. Asking over D-Bus would avoid the text altogether, at the price of a client library in the agent.
