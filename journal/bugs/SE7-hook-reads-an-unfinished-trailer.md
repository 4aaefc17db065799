# SE7: a failed upload with a trailer crashed the service

State: fixed

**Found by** a test of what runs inside a service.

**How it showed.** A library-only build died of "concurrent map iteration and map write" within 3,000 failed uploads.

**Cause.** The hook read `Request.Trailer` after `writeBody`, even if that had failed. Until the body ends, the map belongs to the goroutine that makes the body.
The HTTP/2 client's hook had the same mistake: it read the header of a request that was already cancelled, which net/http does not.
So had gRPC's server. It read again, with the first reply, the map that the service had given to `SendHeader`.

**Fix.** Each hook is now just before the line where net/http reads the same field, under the same lock. So neither shows what was never sent. gRPC's hook keeps a copy.

**Test.** `TestSearchesSeeAllThatWasSaid/*/what_the_library_does_not_read` in `internal/instrument`.

**Cost.** None.
