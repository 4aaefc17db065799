# Q2: gRPC metadata and compressed bodies are not searched

State: fixed

**How it showed.** A history lacked every hop whose id travelled in metadata or under gzip, and said that all was searched.
**Cause.** No hook showed metadata, and an HTTP body was searched as it was encoded.
**Fix.** The hooks show a call's metadata, header and trailer, and exports mask them. A search decompresses gzip, deflate and zstd. It counts and names what it cannot read: other encodings, a compressed stream after its first epoch, and TLS on protocols with no hooks.
**Test.** `TestSearchesSeeAllThatWasSaid` in `internal/instrument`; `TestCompressedBodiesAreSearchedOrNamed` in `internal/query/inspect`
**Cost.** Each gRPC call formats its metadata once at each end: a few small allocations (reasoned). Parquet has one more column.
**Checked.** Its test fails without the fix. Masked names in metadata, trailers and gzip bodies stay hidden. See N-metadata-with-no-message and N-compressed-body-limits for what it missed.
