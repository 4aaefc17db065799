# N: a tag that a signature lists travels to a public host

State: open

**Found by** a review of the journal.
**How it showed.** A service passed on a request whose signature listed `Reprise-Tag`, through a forward proxy, to a mock of a public host. The tag went with it.
**Cause.** [C6](C6-tag-breaks-a-signature.md) keeps such a tag, since the far end needs it to verify the signature.
**Tried.** No fix is possible at that hop: removing or changing the tag fails the call. The first sender cannot know that a proxy will sign its tag, or where the request will go. Encrypting the tag would hide the names in it, but it would still leave the fleet, and older services could not read it.
**Test.** `TestKnownIssueASignedTagTravelsToAPublicHost` in `internal/instrument`.
**Cost.** None.
