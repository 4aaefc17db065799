package incident

import (
	"bytes"
	"fmt"
	"hash/crc32"
	"regexp"
	"slices"
	"strings"

	"reprise.dev/reprise/internal/query/inspect"
)

// A build may still have the bug, and only have stopped saying so in the same way. This file compares what it does and prints with the baseline.

// madeUp matches a word that may differ between two runs of one build: one with a digit, other than a small number.
var madeUp = regexp.MustCompile(`[\w.:+-]*(\d[\w.:+-]{4}|[[:alpha:]]\d|\d[[:alpha:].:])[\w.:+-]*`)

// conduct sums up what a run did, but for the symptom: each service's statuses and messages, and the requests to stores.
// A line about one service begins with its name and a colon.
func (inc *Incident) conduct(r *run) (all []string) {
	for route, statuses := range r.statuses(inc.Begins) {
		all = append(all, fmt.Sprint(route, " ", slices.Sorted(slices.Values(statuses))))
	}
	calls, symptom := map[string]int{}, regexp.MustCompile(inc.Symptom)
	for _, m := range r.Said {
		if m.Kind != inspect.Send || m.Protocol != "" || m.Record.Time < inc.Begins || m.Body == nil || symptom.MatchString(*m.Body) {
			continue
		}
		gist := *m.Body
		if !m.Part && !isGRPC(*m.Method) {
			line, _, _ := strings.Cut(gist, "\n")
			_, body, _ := strings.Cut(gist, "\n\n")
			gist = line + body
		}
		calls[fmt.Sprintf("%s: %s with checksum %08x", r.services[m.Process], *m.Method, crc32.ChecksumIEEE(madeUp.ReplaceAll([]byte(gist), nil)))]++
	}
	for _, c := range r.stores {
		for _, request := range c.Requests {
			if request.Sent >= inc.Begins && request.IsAboutData() {
				calls[fmt.Sprintf("a store gets %.100s", madeUp.ReplaceAllString(request.Statement, "N"))]++
			}
		}
	}
	for call, n := range calls {
		all = append(all, fmt.Sprint(call, " ", n))
	}
	_, writes := r.storeRequests(inc.Begins)
	return append(sorted(all), fmt.Sprint(writes, " writes to stores"))
}

var numbered = regexp.MustCompile(`[\w.:+-]*\d[\w.:+-]*`)

// prints returns a checksum of each kind of line that a service printed before a time, apart from the symptom.
func (inc *Incident) prints(r *run, service string, before int64) (all []uint32) {
	symptom := regexp.MustCompile(inc.Symptom)
	for _, m := range r.Said {
		if m.Kind != inspect.Output || m.Body == nil || r.services[m.Process] != service || m.Record.Time >= before {
			continue
		}
		for line := range strings.Lines(*m.Body) {
			if line = strings.TrimSpace(line); line != "" && !symptom.MatchString(line) {
				all = append(all, crc32.ChecksumIEEE(numbered.ReplaceAll([]byte(line), nil)))
			}
		}
	}
	return slices.Compact(slices.Sorted(slices.Values(all)))
}

// loosely returns a pattern for the words of a text, whatever stands between them.
func loosely(text string) *regexp.Regexp {
	return regexp.MustCompile(`(^|[^\w-])` + strings.Join(token.FindAllString(text, -1), `[^\w-]+`) + `($|[^\w-])`)
}

// lookalike returns a line about the story that has the words of a symptom, and does not count as one. It may return "".
func (inc *Incident) lookalike(r *run, shown string) string {
	if !token.MatchString(shown) {
		return ""
	}
	symptom, words, about := regexp.MustCompile(inc.Symptom), loosely(shown), loosely(inc.About)
	for _, m := range r.Said {
		if m.Kind == inspect.Deliver || m.Body == nil || m.Record.Time < inc.Begins {
			continue
		}
		for line := range strings.Lines(*m.Body) {
			isOfStory := inc.About == "" || inc.IsAboutMadeUp || strings.Contains(line, inc.About) || about.MatchString(line)
			counts := symptom.MatchString(line) && (inc.IsAboutMadeUp || strings.Contains(line, inc.About))
			if isOfStory && !counts && words.MatchString(line) {
				return strings.TrimSpace(line)
			}
		}
	}
	return ""
}

// unheard objects if the raiser may no longer be heard to say the symptom. If the builds do something else differently, it need only print at all.
// If they do not, its binary must have the symptom's words, and it must print some other line as it did.
func (p *player) unheard(runs []*run) string {
	b := p.Baseline
	var prints []uint32
	for _, r := range runs { // a slower build may get to the story's work only in a later one
		prints = append(prints, p.prints(r, b.Raiser, r.Outcome.Until)...)
	}
	if b.IsPrinted && len(b.Prints) > 0 && len(prints) == 0 {
		return b.Raiser + " no longer prints anything, so the symptom may only be hidden"
	}
	conduct := p.conduct(runs[0])
	isChanged := func(line string) bool {
		isStubbed := func(process Process) bool {
			return p.executables[process.Name] == nil && strings.HasPrefix(line, process.Service+": ")
		}
		return !slices.Contains(conduct, line) && !slices.ContainsFunc(p.Processes, isStubbed)
	}
	i := slices.IndexFunc(p.Processes, func(process Process) bool { return process.Service == b.Raiser })
	switch {
	case slices.ContainsFunc(b.Conduct, isChanged):
		return ""
	case !bytes.Contains(p.executables[p.Processes[i].Name], []byte(b.Words)):
		return fmt.Sprintf("The build of %s no longer has the words %q, and otherwise does as the recorded one did. If they were changed, change the file's symptom", b.Raiser, b.Words)
	case b.IsPrinted && !slices.ContainsFunc(b.Prints, func(line uint32) bool { return slices.Contains(prints, line) }):
		return fmt.Sprintf("The builds do as the recorded ones did, and no other line of %s shows that it would still print the symptom in the same way", b.Raiser)
	}
	return ""
}
