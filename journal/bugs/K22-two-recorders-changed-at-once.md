# K22: changing two recorders can lose a pin or a roster

State: fixed

**How it showed.** By reading: only a running node refused a config that changed two recorders, and nothing enforced `settle`.
**Cause.** A node that was starting did not know the earlier list, and a recorder did not know its caller's.
**Fix.** A recorder notes on its disk the list under which it last caught up, and refuses to start with one that is two changes from it. It refuses to count towards a quorum for a caller whose list is two changes from its own.
**Test.** `TestTwoChangesToTheRecordersAtOnceAreRefused` in `recorder`
**Cost.** Availability (reasoned): a recorder stops if the second change comes before it has caught up, and a node whose config is two changes old must be restarted with the current one. Format: one file and one header.
**Checked.** By reading, and 30 runs of its tests on a loaded machine. Nothing was found.
