# With a group down, a refusal offers the refused span

State: fixed

**Found by** a test of the core.

**How it showed.** While a whole group of recorders was down, a pull of sealed time was refused, offered that same time as the nearest sealed span, and blamed only the hosts.

**Cause.** Stored seals stand while recorders are down, and the nearest spans came from those. Nothing named the group.

**Fix.** The refusal names each group that cannot be read, says that its hosts may be sound, and offers none of the refused time.

**Test.** `TestARefusalNamesTheGroupThatIsDownAndDoesNotOfferItsOwnSpan` in `internal/store/catalog`.

**Cost.** None.
