# N: a search was silent about a number in protobuf inside BSON

State: fixed

**Found by** an independent test of `find`, as a lead.
**How it showed.** A search for a number neither found nor named a short protobuf message that held it, in a binary field of MongoDB's.
**Cause.** The decoder spells such a field in base64, and a short run of that passes for an id.
**Fix.** A search for a number names each message with a generic binary field, as it does any protobuf of unknown type.
**Test.** `TestASearchForANumberNamesAStoresShortBinaryValue` in `internal/query/inspect`.
**Cost.** It names such a field even if that is a hash.
