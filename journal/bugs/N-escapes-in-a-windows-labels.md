# N: a window's names and labels can write to an operator's terminal

State: fixed

**How it showed.** Found by a review of security. With escape sequences in a manifest's `derived` or `absent`, every command printed them. `replay` printed those in a process's name, which a service chooses.
**Cause.** [An earlier fix](N-escapes-in-status.md) covered what hosts report and the causes of holes, and not the rest of a manifest.
**Fix.** Control characters in a manifest's names and labels are blanked as it is read. `state` blanks those in what Delve reads from the binary.
**Test.** `TestAWindowsLabelsAreShownWithNoEscape` in `internal/cli`
**Cost.** Such a name has spaces in `--json` too. The ids of its events are as they were.
**Checked.** 23 windows with false manifests, or with pipes and devices for files, were given to eight commands. None made one panic. By reading, `clones` is the one list of names that is not blanked, and no command prints it as text. A binary of 12 GB, made of one piece, is slow to refuse, since up to 4 GB is read first.
