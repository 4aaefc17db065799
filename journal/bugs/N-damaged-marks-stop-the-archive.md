# N-damaged-marks-stop-the-archive: three damaged marks stopped copying and expiry for good

State: fixed

**How it showed.** With the latest three marks overwritten, the archive could not be read or written, and nothing expired.
**Cause.** Only the first three keys were listed, and damage was not told from another fleet's marks.
**Fix.** The listing goes on until a sound mark is found, and the rest is copied again. A mark that matches its own hash but not this fleet's key is another fleet's, and an archive with only those is still refused.
**Test.** `TestCopyingGoesOnPastDamagedMarks` and `TestAnotherFleetsArchiveIsRefused` in `internal/store/archive`
