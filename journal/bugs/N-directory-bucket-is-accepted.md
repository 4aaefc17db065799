# N-directory-bucket-is-accepted: a directory bucket was accepted as an archive

State: fixed

**How it showed.** By reading S3's rules: a directory bucket lists keys in no order, and only by prefixes that end in a slash. The latest mark would not be found, nor any summary.
**Cause.** The config checked only the scheme of the URL.
**Fix.** A bucket whose name ends in `--x-s3`, or an access point alias that ends in `--xa-s3`, is refused in the config.
**Test.** `TestADirectoryBucketIsRefused` in `internal/config`
