# N-alerts-miss-what-they-are-for: two alerts were silent when they should have fired

State: fixed

**How it showed.** Where the monitor's target had a label `cluster`, a lost recorder raised no alert. The alert for a fenced host resolved after an hour, though a declared host stays fenced.
**Cause.** Prometheus renames a clashing label to `exported_cluster`, so `max by (cluster)` took the best of all clusters. The other rule copied the default of `remove_after`.
**Fix.** The rules group by both names, which leaves the metrics as they were. The fenced alert lasts until the host is back or removed.
**Test.** `deploy/prometheus/rules_test.yaml`, which `TestTheAlertsFireWhenTheyShould` gives to promtool
