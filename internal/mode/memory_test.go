package mode_test

import (
	"fmt"
	"math/rand/v2"
	"path"
	"slices"
	"testing"

	"reprise.dev/reprise/internal/mode"
	"reprise.dev/reprise/internal/shim/abi"
)

// A site is one recorder and some hosts, reduced to what they do with modes.
type site struct {
	now             int64
	served, dormant mode.Orders
	stored, backup  mode.Orders
	hosts           map[string]mode.Memory
	away            map[string]bool
}

func (s *site) obeyed() map[string]mode.Orders {
	all := map[string]mode.Orders{}
	for name, m := range s.hosts {
		if !s.away[name] {
			all[name] = m.Standing
		}
	}
	return all
}

// settle lets the hosts that are not away speak, and then hear.
func (s *site) settle() {
	s.served = mode.Remember(slices.Concat(s.served, mode.Confirmed(s.dormant, s.served, s.obeyed()))).Standing
	for name := range s.obeyed() {
		s.hosts[name] = s.hosts[name].Hear(s.served)
	}
}

// give ranks an order as the command does.
func (s *site) give(o mode.Order) mode.Order {
	o.Given = s.now
	for _, orders := range s.obeyed() {
		for _, known := range slices.Concat(orders, s.served) {
			o.Given = max(o.Given, known.Given+1)
		}
	}
	s.served, s.stored = mode.Remember(append(s.served, o)).Standing, append(s.stored, o)
	return o
}

// Orders are given while the recorder restarts, is restored or is emptied with its time set back, and while hosts join
// or stay away. The first host hears everything. No host may go back to an order that it has seen replaced, none that
// joins may take up one that has been undone, and every host that is told of the latest order obeys it.
func TestHostsObeyTheLatestOrderThroughRestores(t *testing.T) {
	services := []string{"ledger", "pricing"}
	for seed := range uint64(500) {
		dice := rand.New(rand.NewPCG(seed, 0))
		s := &site{now: 1e6, hosts: map[string]mode.Memory{"first": {}, "second": {}}, away: map[string]bool{}}
		var given mode.Orders // in their true order, and so numbered
		var story []string
		truth := func(service string) mode.Mode { o, _ := given.For("", service, "", ""); return o.Mode }
		for step := range 30 {
			s.now += 100
			joined, latest := "", mode.Order{}
			action := []string{"order", "order", "restart", "back up", "restore", "empty", "join", "leave or return"}[dice.IntN(8)]
			switch story = append(story, action); action {
			case "order":
				latest = s.give(mode.Order{Service: append(services, mode.Any)[dice.IntN(3)], Host: mode.Any, Mode: mode.Mode(dice.IntN(4))})
				given = append(given, latest)
			case "back up":
				s.backup = slices.Clone(s.stored)
			case "restart":
				s.served, s.dormant = nil, slices.Clone(s.stored)
			case "restore":
				s.served, s.dormant, s.stored = nil, slices.Clone(s.backup), slices.Clone(s.backup)
			case "empty":
				s.served, s.dormant, s.stored, s.now = nil, nil, nil, s.now-5050+int64(step)
			case "join":
				joined = fmt.Sprint("new-", step)
				s.hosts[joined] = mode.Memory{}
			case "leave or return":
				s.away["second"] = !s.away["second"]
			}
			s.settle()
			for name, orders := range s.obeyed() {
				for _, service := range services {
					o, named := orders.For("", service, "", "")
					told := name == "first" || latest != (mode.Order{}) && latest.Names("", service, "") || name == joined && named
					if told && o.Mode != truth(service) {
						t.Fatalf("seed %d, after %q: %s has %s at %v, and it should be %v", seed, story, name, service, o.Mode, truth(service))
					}
				}
			}
			if action == "restart" && !slices.ContainsFunc(story, func(s string) bool { return s == "restore" || s == "empty" }) {
				if want := s.hosts["first"].Standing; !slices.Equal(s.served, want) {
					t.Fatalf("seed %d, after %q: the recorder serves %v, and should serve %v", seed, story, s.served, want)
				}
			}
		}
	}
}

func TestTheShimMatchesAPatternAsTheAgentDoes(t *testing.T) {
	terms := []string{"a", "b", "é", "-", "/", "*", "*", "?", "[ab]", "[^a]", "[a-é]", `\*`, `[\]-]`, `[\]]`}
	letters := []string{"a", "b", "é", "-", "/", "*", "]"}
	dice := rand.New(rand.NewPCG(1, 1))
	draw := func(from []string) (text string) {
		for range dice.IntN(5) {
			text += from[dice.IntN(len(from))]
		}
		return text
	}
	matches := 0
	for range 200_000 {
		o, name := mode.Order{Service: draw(terms), Host: mode.Any}, draw(letters)
		if o.Check() != nil {
			continue
		}
		if _, err := path.Match(o.Service, name); err != nil {
			t.Fatalf("%q passed Check: %v", o.Service, err)
		}
		rule := abi.ModeRule{Service: abi.NameOf(o.Service)}
		want := o.Names("", name, name)
		if rule.Names([]byte(name), []byte(name), nil) != want {
			t.Fatalf("%q names %q for the agent: %v, and not so for the shim", o.Service, name, want)
		}
		if want {
			matches++
		}
	}
	if matches < 1000 {
		t.Errorf("only %d matched", matches)
	}
}

func TestAHostThatMissedAnOrderDoesNotBringBackTheOneBefore(t *testing.T) {
	off, auto := mode.Order{Service: "ledger", Host: mode.Any, Mode: mode.Mode(abi.Off), Given: 1}, mode.Order{Service: "ledger", Host: mode.Any, Given: 2}
	confirmed := mode.Confirmed(mode.Orders{auto, off}, nil, map[string]mode.Orders{"web": {off}})
	if standing := mode.Remember(confirmed).Standing; !slices.Equal(standing, mode.Orders{auto}) {
		t.Errorf("%v stands", standing)
	}
}
