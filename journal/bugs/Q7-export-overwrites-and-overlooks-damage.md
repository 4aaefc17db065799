# Q7: `export` overwrites a file without asking, and overlooks damage

State: fixed

**How it showed.** `export -o` replaced whatever file it named. It also accepted a window whose `origins` file was damaged.

**Cause.** It checked only that the file was a regular one, and only the chunks that it read.

**Fix.** A file that is not empty is replaced only with `--force`. The whole window is verified first, as by `replay`.

**Test.** `TestExportKeepsAFileUnlessForced` and `TestExportRefusesDamageToWhatItDoesNotRead` in `internal/cli`

**Cost.** A script that exports twice to one path needs `--force`. Reasoned: a narrow export reads the whole window once.
**Checked.** An existing file, a link to one and the manifest itself were refused. With each kind of file in the window damaged, `export --force` exited 5 and left the old file as it was.
