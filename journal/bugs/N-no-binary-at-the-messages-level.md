# N: protobuf is shown undecoded in a window that has no checkpoint of its process

State: fixed

**How it showed.** `history` showed a message as JSON, and `find` on a shorter window showed the same one as bytes.
**Cause.** A binary is stored with a checkpoint, and a process at the messages level takes none. Its empty set of descriptors was also remembered for every other process of its build.
**Fix.** Such a message is decoded by another process of the same build, or else by its other end. If the window has no binary of either, it is still shown as bytes.
**Test.** `TestQuestionsCrossAProcessAtTheMessagesLevel` in `test/fleet`
