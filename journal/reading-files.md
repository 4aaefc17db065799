# Reading files: the field decides what a value is

**The problem.** YAML gives each scalar a type before anyone knows what it is for. In 0.5 that dropped `null` from a command line, read `nth: 010` as 8 and a blank `delay:` as none,
and refused `"3"`. `Has` did not see through `<<:`, so a merged `recorders: 1` became the default of 3. See [the bug](bugs/W14-yaml-values-are-dropped-or-changed.md).

| Option | Verdict |
|---|---|
| A type with `UnmarshalYAML` for each field | The library never calls it for a null, and each new field must remember to use it. |
| Rewrite the nodes, then let the library decode | It needs the same walk over the Go types, and an anchor may be used for two types. |
| **Parse with the library, and fill the struct from the text of each scalar** | Chosen. About 200 lines, and it covers every file and every later field. |

The library still decodes the bytes (UTF-8 or UTF-16, with any line ends), and checks for repeated keys and for aliases that loop or explode.
Package `quantity` reads the numbers. Flags use it too: the command line wraps every flag of a numeric type, so that a new flag needs no care.

Where text could mean two things it is refused: `64M` (decimal in Kubernetes, binary in Docker), `1M` as a duration, `1,000`, and an argument `null`, which is a word in YAML
that a person typed and a missing value in JSON that a script made. `010` is ten, since nobody counts messages in octal.
A list or a map with no value is empty, because that is what is left when its last item is commented out.

A config, a topology and a fault file were each rewritten in about 30 ways in which editors and people write them. None was misread. Tabs, no-break spaces and Markdown fences were refused with
the parser's own words, which did not name the cause; the message now does. JSON's surrogate pairs (`"\ud83d\ude00"`) are still refused by the parser.
