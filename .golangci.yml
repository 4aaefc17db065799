version: "2"
run:
  build-tags: [root]
  allow-parallel-runners: true
formatters:
  enable: [gofmt]
linters:
  default: standard # errcheck, govet, ineffassign, staticcheck, unused
  settings:
    staticcheck:
      # Its own defaults. The QF checks are an editor's offers to rephrase, not findings.
      checks: [all, -QF*, -ST1000, -ST1003, -ST1016, -ST1020, -ST1021, -ST1022, -ST1023]
  exclusions:
    presets: [std-error-handling] # Close, Remove and printing
    rules:
      # The shim deals in memory that is not Go's, so it must turn addresses into pointers.
      - {path: internal/shim/, linters: [govet], text: "^unsafeptr:"}
      # The conformance programs read best with their few helpers unqualified.
      - {path: test/conformance/programs/, linters: [staticcheck], text: "^ST1001:"}
      # The linter does not read assembly, which is all that uses some of the gate's names.
      - {path: internal/shim/gate/, linters: [unused]}
issues:
  max-issues-per-linter: 0
  max-same-issues: 0
