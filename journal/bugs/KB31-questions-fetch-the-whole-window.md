# KB31: most questions fetched the whole window to one machine

State: fixed

**Found by** a reading of the third run at full size.
**How it showed.** `find`, `races`, `export`, `events` with no span, and a `step` beyond its segment would each fetch 231 GB to one worker. With no usable worker, `replay` began to pull it with no check of the disk. Restarts and gaps also made a window count as large.
**Cause.** Only `why` and a short `events` could read a window remotely, and such a window had no frames.
**Fix.** [They all read it remotely](../reading-a-large-window.md), searches are dealt, and what is still too much is refused at once with a span that would do. A window's size counts each name once.
**Test.** `TestARemoteReplaysEachProcessAlone`, `TestASearchThatIsDealtFindsWhatAPulledWindowsDoes`, `TestWhatFitsNoMachineIsRefusedBeforeAnythingIsFetched`, `TestARefusalNamesASpanThatWouldDo`, `TestRestartsDoNotMakeAWindowLarge`.
**Cost.** A second search of a large window replays it again from the workers' recorders, where one worker had kept it all. A quiet fleet can be refused a question that would have fitted; `--local` tries it.
