# O50: recorders share one certificate, and each is trusted

State: open

**Found by** a review of the limits that the documents admitted.

**How it shows.** Revoking one recorder revokes all. One that is broken into can sign a false cut, leave out audit entries, and spread faults. What a revoked certificate signed is still believed.

**Cause.** `reprise keys` makes one certificate for the role, and one signature makes a seal.

**Why it is open.** A certificate for each recorder needs an issuer for those that are added later, and the authority's key is not kept. It would not stop a false cut either. That needs two signatures on every manifest and seal, and faults that the injector signs, which changes the stored formats. To disbelieve a revoked signer would void all the time that it sealed honestly, as in [M16](M16-new-authority-voids-the-archive.md). These designs were only reasoned about; none was built.

**Test.** `TestKnownIssueRecordersShareOneCertificate` in `internal/store/recorder`.
