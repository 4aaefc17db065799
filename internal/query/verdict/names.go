package verdict

import (
	"cmp"
	"iter"
	"slices"
	"strings"
)

// A symptom's ids are those of its words that a few requests hold too. A wide story has thousands of matches, each may have
// hundreds of words, and its processes have a hundred thousand requests. So all the words are sought in one pass over those.

// shortestName is the least length of an id.
const shortestName = 3

// subjectOf returns the word of a symptom that best names its story, or "". Of several ids, such as a seat and the two orders that took it, it is the one in the most requests.
func (r *run) subjectOf(s symptom) string { return cmp.Or(r.namesIn(s)[0]...) }

// namesIn returns the ids in each of some symptoms that requests hold too, the commonest first. It leaves out those that are in much of the traffic.
func (r *run) namesIn(symptoms ...symptom) [][]string {
	const longestStory = 64 // ends of requests
	names := make([][]string, len(symptoms))
	for i, s := range symptoms {
		words := slices.DeleteFunc(word.FindAllString(times.ReplaceAllString(s.text, ""), -1), func(w string) bool { return !strings.ContainsAny(w, "0123456789") })
		for j := range words {
			words[j] = strings.Trim(words[j], ".-")
		}
		names[i] = distinct(slices.DeleteFunc(words, func(w string) bool { return len(w) < shortestName }))
	}
	set := newNameSet(slices.Concat(names...))
	holders, isPart := make([]int, len(set.names)), make([]bool, len(set.names)) // of a longer id, as order-1 is of order-10
	lastHolder, request := make([]int, len(set.names)), 0
	for _, said := range r.requests {
		request++
		for i, end := range set.in(said) {
			if lastHolder[i] != request {
				lastHolder[i], holders[i] = request, holders[i]+1
			}
			isPart[i] = isPart[i] || end < len(said) && '0' <= said[end] && said[end] <= '9'
		}
	}
	for i := range names {
		names[i] = slices.DeleteFunc(names[i], func(name string) bool {
			n := set.places[name]
			return isPart[n] || holders[n] == 0 || holders[n] > longestStory
		})
		slices.SortStableFunc(names[i], func(a, b string) int { return holders[set.places[b]] - holders[set.places[a]] })
	}
	return names
}

// distinct keeps the first of each word.
func distinct(words []string) []string {
	seen := map[string]bool{}
	return slices.DeleteFunc(words, func(w string) (isSeen bool) {
		isSeen, seen[w] = seen[w], true
		return isSeen
	})
}

// A nameSet finds any of some names in a text.
type nameSet struct {
	names   []string // each once
	places  map[string]int
	lengths map[string][]int // of those with each beginning
	begins  [1 << 16]bool    // by its first two bytes
}

func newNameSet(names []string) *nameSet {
	s := &nameSet{names: distinct(names), places: map[string]int{}, lengths: map[string][]int{}}
	for i, name := range s.names {
		s.places[name], s.begins[pairAt(name, 0)] = i, true
		if start := name[:shortestName]; !slices.Contains(s.lengths[start], len(name)) {
			s.lengths[start] = append(s.lengths[start], len(name))
		}
	}
	return s
}

func pairAt(text string, at int) uint16 { return uint16(text[at])<<8 | uint16(text[at+1]) }

// in gives the place of the name, and the end in the text, of each occurrence.
func (s *nameSet) in(text string) iter.Seq2[int, int] {
	return func(yield func(int, int) bool) {
		for at := 0; at+shortestName <= len(text) && len(s.names) > 0; at++ {
			if !s.begins[pairAt(text, at)] {
				continue
			}
			for _, n := range s.lengths[text[at:at+shortestName]] {
				if i, ok := s.places[text[at:min(at+n, len(text))]]; ok && at+n <= len(text) && !yield(i, at+n) {
					return
				}
			}
		}
	}
}

// isIn reports whether a text has any of the names.
func (s *nameSet) isIn(text string) bool {
	for range s.in(text) {
		return true
	}
	return false
}
