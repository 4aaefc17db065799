# TI4: installing the chart again deletes kept time

State: fixed

**Found by** a test on a real cluster.

**How it showed.** A fleet that kept 30 days was uninstalled, and installed with the default values. Its recorders deleted all but 72 hours.

**Cause.** The chart compares its values with the running ConfigMap, which an uninstall deleted though it kept the disks.

**Fix.** The ConfigMap stays, so the install is refused as an upgrade is. `helm rollback` renders nothing, and so cannot be checked; it restores a config that the operator once chose.

**Test.** `TestTheConfigOutlastsAnUninstall` in `test/deploy`.

**Cost.** One more object is left in the namespace.
