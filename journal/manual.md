# Halving the manual

## The problem

The README, the architecture and `docs/` had 62,000 words. The page on performance still had the figures of 0.1, and most pages gave rare cases the same room as the main path.

## Options

| Option | Result |
|---|---|
| Shorten each sentence | Not tried. The text was already so compressed that it needed the code beside it. |
| Leave flags to `reprise help` | It saved 5,700 words. A reader with no binary sees only each command's one line. |
| Move old figures and release notes here | It took 9,000 words out, to [measurements-0.1.md](measurements-0.1.md) and [earlier-releases.md](earlier-releases.md). |
| Rewrite each page for its main path, and gather thresholds and rare limits on one page | This gave the rest. Constants that only the code needs were dropped; the manual at 89bf684 has them. |

## What went wrong

- The house rules check that a link's file exists, and not its heading. Four links led to headings that had gone, and one of those stood behind a limit that had been fixed.
- A benchmark's "100% exact" was copied from the journal into the table of targets, and was withdrawn within minutes: the benchmark had misread the ring. So each row names its method and its page.
