# SC15: the copy of the keys is empty after the move to the chart

State: fixed

**Found by** a test of the operator's tools.
**How it showed.** The documented command wrote `items: []`. The same steps put `keep_for: 720h` back to 72 hours, a minute before the first sweep.
**Cause.** The steps made the Secret with no label, and installed the chart with its defaults before they said to carry the settings over. Any `helm upgrade --set` forgets earlier values in the same way.
**Fix.** The steps label the Secret, and pass the old config as values. The chart refuses an upgrade that leaves out the running `keep_for`, `archive` or `revoked`.
**Test.** `TestTheMoveToTheChartKeepsTheSettingsAndLabelsTheKeys` runs the steps as they are written. `TestLarkspurOnKubernetes` tries such an upgrade.
**Cost.** To go back to a default, an operator must state it.
