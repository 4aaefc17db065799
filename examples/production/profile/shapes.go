package profile

import (
	"context"
	"fmt"
	"net/netip"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"reprise.dev/reprise/test/harness"
)

// Larkspur's requests are narrow, and its processes small and evenly loaded. These shapes are the opposites.
const (
	// Surveyor is the process that passes each of its requests to many others at once.
	Surveyor = "survey-us-1"
	width    = 100 // calls for one request
	// The hot process gets width calls for each of these a second, which with its replies are 20,000 messages.
	hotRate  = 100
	wideRate = 1

	largeHeapEvery = 100 // processes
	largeHeapMB    = 500
)

// addShapes adds a wide service. With all, it also adds a hot one, and gives some desks large heaps.
func (l *layout) addShapes(all bool) {
	var specialists []string
	for _, p := range l.Processes {
		if p.Command[1] != "desk" || slices.Contains(p.Command, "-desks") {
			continue
		}
		if all && len(specialists)%largeHeapEvery == 0 {
			p.Command = append(p.Command, "-heap", fmt.Sprint(largeHeapMB))
		}
		specialists = append(specialists, p.listensAt())
	}
	if all {
		hot := l.addDesk("rates-us-1", 0)
		l.addDesk("repricing-us-1", hotRate, hot.listensAt())
	}
	l.addDesk(Surveyor, wideRate, specialists[:min(width, len(specialists))]...)
}

// addDesk adds a process to the first cluster. Customers send it so many wide requests a second.
func (l *layout) addDesk(name string, rate float64, callees ...string) *process {
	last := l.Processes[len(l.Processes)-1]
	h := l.Hosts[len(l.Processes)%(len(l.Hosts)/len(Clusters))*len(Clusters)]
	service, _, _ := strings.Cut(name, "-")
	p := &process{Name: name, Service: service, Host: h.Name, wideRate: rate}
	p.Command = []string{last.Command[0], "desk", "-name", name, "-listen", netip.AddrPortFrom(h.Address, last.listener().Port()+1).String()}
	if callees != nil {
		p.Command = append(p.Command, "-desks", strings.Join(callees, ","))
	}
	l.Processes = append(l.Processes, p)
	return p
}

// sendWideRequests returns once they have all ended. It fails if one got a wrong answer.
func (f *Fleet) sendWideRequests(ctx context.Context, run Run) error {
	var group errgroup.Group
	for i, p := range f.layout.Processes {
		if p.wideRate == 0 || !f.owns(p.listener().Addr()) {
			continue
		}
		group.Go(func() error {
			_, err := harness.Execute(f.Load(ctx, "-desk", p.listensAt(), "-width", fmt.Sprint(width), "-rate", fmt.Sprint(p.wideRate),
				"-for", run.Length.String(), "-seed", fmt.Sprint(run.Seed+uint64(i)<<40)))
			return err
		})
	}
	return group.Wait()
}
