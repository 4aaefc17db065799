// Package promises checks Reprise's promises from outside, while its nodes fail under load.
//
// It is a module of its own, shares no code with Reprise, and drives only the command line. Its
// truth is what the witnesses printed and what their client was answered. docs/promises.md lists
// the promises, and says how to run the long version.
package promises
