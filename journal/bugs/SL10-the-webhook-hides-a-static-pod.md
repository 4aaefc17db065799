# SL10: the webhook hides a static pod

State: fixed

**Found by** a reading of the code, and then a test.
**How it showed.** A labelled static pod's mirror was refused, so the pod was in no list, and its time was sealed.
**Cause.** The webhook gave the mirror claims, which a node may not create.
**Fix.** A mirror pod is admitted as it is, with the reason, and so is listed as not recorded.
**Test.** `TestAPodThatCannotBeRecordedIsAdmittedWithTheReason`.
**Cost.** None.
