package inject

import (
	"encoding/json"
	"maps"
	"slices"
	"strings"
	"time"

	"reprise.dev/reprise/internal/fault"
	"reprise.dev/reprise/internal/store/board"
)

// Boards forget, and hosts do not. So what is in force is read from the hosts' own notices as well as from the orders,
// and a new order is ranked above all that any host obeys.

// mostAhead bounds the rank that a host's word can force on an order, so that no host can use up the ranks that recorders accept.
const mostAhead = 100 * 365 * 24 * time.Hour

// rankAbove returns a rank that is at least rank, and above a host's, unless that is beyond belief.
func rankAbove(rank, hosts, now int64) int64 {
	if hosts > now+mostAhead.Microseconds() {
		return rank
	}
	return max(rank, hosts+1)
}

// A Doubt says where a list of orders may not hold.
type Doubt struct {
	// Unheard lists the hosts that have not told the recorders what they obey, since those started.
	Unheard []string
	// Behind lists those that have not taken up some mode which the recorders serve.
	Behind []string
}

// listedHosts returns, in order, the hosts that a board shows to be present or fenced.
func listedHosts(seen *board.Board) (hosts []string) {
	for _, notice := range seen.Read(board.Present) {
		for _, key := range strings.Split(string(notice), "\n")[1:] {
			hosts = append(hosts, key[:max(strings.LastIndexByte(key, ' '), 0)])
		}
	}
	for _, notice := range seen.Read(board.Fenced) {
		hosts = append(hosts, strings.Split(string(notice), "\n")...)
	}
	slices.Sort(hosts)
	return slices.DeleteFunc(slices.Compact(hosts), func(host string) bool { return host == "" })
}

// doubtOf compares the hosts that a board has heard from, under a prefix, with those that it lists.
func doubtOf(seen *board.Board, prefix string) Doubt {
	heard := seen.Read(prefix)
	return Doubt{Unheard: slices.DeleteFunc(listedHosts(seen), func(host string) bool { return heard[host] != nil })}
}

// obeyedFaults returns each host's word on the faults that it has in force.
func obeyedFaults(seen *board.Board) map[string]fault.Bulletin {
	all := map[string]fault.Bulletin{}
	for host, text := range seen.Read(board.ObeyedFaults) {
		var b fault.Bulletin
		if json.Unmarshal(text, &b) == nil {
			all[host] = b
		}
	}
	return all
}

// hostsWhere lists, in order, the hosts whose word passes a test.
func hostsWhere[T any](words map[string]T, test func(host string, word T) bool) []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(words)), func(host string) bool { return !test(host, words[host]) })
}
