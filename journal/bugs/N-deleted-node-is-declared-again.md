# N: a deleted node is declared again, and nothing more is sealed

State: fixed

**Found by** `TestLarkspurOnKubernetes`, once.
**How it showed.** A node was destroyed and removed, and time was sealed for 7 s. Then the roster awaited it again, and all later time was partial.
**Cause.** By reading, since the controllers' logs had gone with their pods. A controller listed the nodes, and then waited for the roster, which is slow when the lost node had a recorder.
Meanwhile the node was deleted and removed. The old list had it as ready, and the new roster lacked it, so it was declared. Its entry in the ledger would have had it removed again.
But that is written afterwards, and is lost if the controller stops just then, or if a removal that was held up too deletes it. The chart was being upgraded at that time.
**Fix.** A node is read again, after the roster, before it is declared. A removal follows a deletion, so a node that still exists then was not removed for that.
**The rest (KB81).** A node that was deleted during the very call that first declared it could lose its entry in the same ways. The entry is now written before that call as well as after it, and whoever deletes one reads the roster again. It takes both faults at once to lose it now, and `status` then names the node and the command that removes it.
**Test.** `TestANodeThatHasEndedIsNotDeclaredFromAnOlderList`, and `TestANodeThatIsDeletedWhileItIsDeclaredIsNotAwaited`.
