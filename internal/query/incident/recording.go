package incident

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"
	"syscall"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/query/inspect"
	"reprise.dev/reprise/internal/query/verdict"
	"reprise.dev/reprise/internal/rerun"
	"reprise.dev/reprise/internal/rerun/baseline"
	"reprise.dev/reprise/internal/rerun/scratch"
	"reprise.dev/reprise/internal/rerun/simkernel"
	"reprise.dev/reprise/internal/shim/abi"
)

// This file reads a script from a recording.

// A recording is what a window has of one story.
type recording struct {
	*verdict.Rerunner
	*verdict.Account
	verdict.Predicate
	byID        map[format.EventID]*inspect.Message
	begins      int64
	ends        int64
	encoded     map[format.EventID][]byte // the bodies of the requests that have a Content-Encoding
	clients     map[string]bool           // the recorded processes that only send the story's requests, and so are played like the outside
	lives       map[string]*baseline.Life // by name, those that were running as the story began
	routes      []simkernel.Route
	executables map[string][]byte // by name, of the processes that have been cast
}

func readRecording(ctx context.Context, r *verdict.Rerunner, p verdict.Predicate) (_ *recording, err error) {
	rec := &recording{Rerunner: r, Predicate: p, byID: map[format.EventID]*inspect.Message{}, lives: map[string]*baseline.Life{}, executables: map[string][]byte{}}
	if rec.Account, err = verdict.AccountOf(ctx, r.Window, p, true); err != nil {
		return nil, err
	}
	if len(rec.Symptoms) == 0 {
		return nil, fmt.Errorf("the window has no match of the symptom that holds %q, or answers a request that does", p.About)
	}
	rec.ends = rec.Symptoms[0].Time
	for i := range rec.Said {
		if m := &rec.Said[i]; !m.Part {
			rec.byID[m.ID] = m
		}
	}
	for _, m := range rec.story() {
		rec.begins = min(cmp.Or(rec.begins, m.Record.Time), m.Record.Time)
	}
	rec.findClients()
	if err := rec.findEncoded(ctx); err != nil {
		return nil, err
	}
	w := r.Window.Window
	lives, err := baseline.Lives(w, rec.begins, rec.ends)
	if err == nil {
		err = baseline.Study(w, lives, rec.begins, rec.ends)
	}
	for _, l := range lives {
		if name := l.Process.Name; rec.lives[name] == nil && (!l.Ends || l.LastAt >= rec.begins) {
			rec.lives[name] = l
		}
	}
	rec.findRoutes(lives)
	return rec, err
}

// story returns its messages and output, as far as they come of what had begun by the first symptom.
func (rec *recording) story() (all []*inspect.Message) {
	const aftermath = 2_000_000 // µs
	for i := range rec.Said {
		if m := &rec.Said[i]; rec.InStory[m.ID] && !m.Part && m.Body != nil && m.Record.Time <= rec.ends+aftermath {
			all = append(all, m)
		}
	}
	return all
}

func isRPC(m *inspect.Message) bool { return m.Record.Kind == abi.Send || m.Record.Kind == abi.Deliver }

func isRequest(m *inspect.Message, kind inspect.Kind) bool {
	return m.Kind == kind && isRPC(m) && !m.Reply && !m.Part && m.Body != nil
}

// findClients finds those of a story that has no request from the outside.
func (rec *recording) findClients() {
	rec.clients = map[string]bool{}
	served := slices.DeleteFunc(rec.story(), func(m *inspect.Message) bool { return !isRequest(m, inspect.Deliver) })
	if slices.ContainsFunc(served, rec.isFromOutside) {
		return
	}
	for _, m := range served {
		rec.clients[m.Peer] = !isGRPC(*m.Method) && m.Peer != rec.Symptoms[0].Process
	}
	for _, m := range served {
		delete(rec.clients, m.Process)
	}
}

// findEncoded replays the processes that were sent a compressed request, if any was, for its very bytes. They may be signed.
func (rec *recording) findEncoded(ctx context.Context) error {
	var processes []string
	isEncoded := map[format.EventID]bool{}
	for _, m := range rec.byID {
		if isRequest(m, inspect.Deliver) && rec.isFromOutside(m) && len(encodingsOf(*m.Body)) > 0 {
			processes, isEncoded[m.ID] = append(processes, m.Process), true
		}
	}
	if len(processes) == 0 {
		return nil
	}
	in := rec.Window
	said, err := in.FindIn(ctx, in.Window, inspect.Search{Processes: sorted(processes), To: in.To, WholeBodies: true, AsSent: true})
	rec.encoded = map[format.EventID][]byte{}
	for _, m := range said {
		if isEncoded[m.ID] && !m.Part {
			_, rec.encoded[m.ID], _ = bytes.Cut(m.Sent, []byte("\n\n"))
		}
	}
	return err
}

func (rec *recording) isFromOutside(m *inspect.Message) bool {
	return !m.HasRecordedPeer() || rec.clients[m.Peer]
}

// findRoutes notes where each address led.
func (rec *recording) findRoutes(lives []*baseline.Life) {
	add := func(r simkernel.Route) {
		isSame := func(other simkernel.Route) bool {
			other.Latency = r.Latency
			return other == r
		}
		if r.Dialled != "" && r.Address != "" && !slices.ContainsFunc(rec.routes, isSame) {
			rec.routes = append(rec.routes, r)
		}
	}
	senders := map[[2]uint64]*baseline.Opening{}
	for _, l := range lives {
		for _, o := range l.Openings {
			for _, r := range o.Requests {
				senders[[2]uint64{uint64(l.Process.ID), r.Seq}] = o
			}
		}
	}
	for _, l := range lives {
		for _, o := range l.Openings {
			from := func(client *baseline.Opening) simkernel.Route {
				return simkernel.Route{Host: client.Life.Process.Host, Dialled: baseline.Address(client.Remote), Process: l.Process.Name, Address: addressOf(o)}
			}
			if o.Type == abi.Listening {
				add(simkernel.Route{Dialled: addressOf(o), Process: l.Process.Name, Address: addressOf(o)})
			}
			if o.Type == abi.Stream && o.Peer != nil && !o.Dialled() {
				route := from(o.Peer)
				if trip, ok := o.Trips.Nearest(rec.begins); ok && !o.HTTP1 && o.FreeFrom == 0 && len(o.Requests) == 0 {
					route.Latency = trip.Latency
				}
				add(route)
			}
			for _, r := range o.Requests {
				if client := senders[[2]uint64{uint64(r.Sender.Process), r.Sender.Seq}]; client != nil {
					add(from(client))
				}
			}
		}
	}
}

// addressOf returns that of a listener, or the one at which a connection was accepted.
func addressOf(o *baseline.Opening) string {
	if len(o.Local) == 0 && o.Listener != nil {
		o = o.Listener
	}
	return baseline.Address(o.Local)
}

// serversAt returns the recorded processes that an address may lead to.
func (rec *recording) serversAt(address string) (names []string) {
	port := address[strings.LastIndex(address, ":")+1:]
	for _, fits := range []func(string) bool{
		func(dialled string) bool { return dialled == address },
		func(dialled string) bool { return dialled == "0.0.0.0:"+port || dialled == "[::]:"+port },
	} {
		for _, r := range rec.routes {
			if fits(r.Dialled) {
				names = append(names, r.Process)
			}
		}
		if names != nil {
			break
		}
	}
	return sorted(names)
}

// requestOf returns a delivered one as a script has it.
func (rec *recording) requestOf(m *inspect.Message) (Request, error) {
	r := Request{Process: m.Process, Arrived: m.Record.Time, Text: *m.Body, IsExtra: !rec.InStory[m.ID]}
	if _, ok := parse(r.Text); !ok || isGRPC(*m.Method) {
		return r, fmt.Errorf("%s came to %s from the outside, and only requests of HTTP can be kept; record its client too", *m.Method, m.Process)
	}
	if body := rec.encoded[m.ID]; len(body) > 0 {
		r.keepEncoded(body)
	}
	if reply := rec.replyTo(m); reply != nil {
		r.Answered, r.Reply = reply.Record.Time, *reply.Body
	}
	life := rec.lives[m.Process]
	if life == nil || life.Process != m.Segment.Process {
		return r, notExact(m.Process)
	}
	for _, o := range life.Openings {
		if o.FD == m.Record.FD && o.Opened <= m.ID.Seq && m.ID.Seq <= o.Closed {
			r.Address = addressOf(o)
			r.TLS = slices.ContainsFunc(o.Exchanges, func(x *baseline.Exchange) bool { return baseline.IsTLSRecord(x.Heard()) })
		}
	}
	return r, nil
}

func notExact(process string) error {
	return fmt.Errorf("%s is not recorded exactly throughout the story, or restarts in it; keep another occurrence", process)
}

func (rec *recording) replyTo(request *inspect.Message) *inspect.Message {
	if request.RepliedAt == nil || rec.byID[*request.RepliedAt] == nil || rec.byID[*request.RepliedAt].Body == nil {
		return nil
	}
	return rec.byID[*request.RepliedAt]
}

// extras returns the latest of the other requests from the outside that came before the symptom.
func (rec *recording) extras() (all []Request) {
	const most = 1000
	for i := range rec.Said {
		m := &rec.Said[i]
		if !isRequest(m, inspect.Deliver) || rec.InStory[m.ID] || !rec.isFromOutside(m) || m.Record.Time > rec.ends {
			continue
		}
		if r, err := rec.requestOf(m); err == nil {
			all = append(all, r)
		}
	}
	return all[max(0, len(all)-most):]
}

// draft returns the story as an incident with some more requests. It has all that its stores held, and no baseline.
func (rec *recording) draft(ctx context.Context, extras []Request) (*Incident, error) {
	inc := &Incident{Version: version, Symptom: rec.Symptom.String(), About: rec.About, Requests: slices.Clone(extras), Sinks: rec.Scratch.Sinks(), Files: map[string]*File{}}
	var names []string
	isNamed, last := false, rec.ends
	for _, m := range rec.story() {
		if rec.clients[m.Process] {
			continue
		}
		names, last = append(names, m.Process), max(last, m.Record.Time)
		isEntry := isRequest(m, inspect.Deliver) && rec.isFromOutside(m)
		if !isNamed && strings.Contains(*m.Body, rec.About) {
			isNamed, inc.IsAboutMadeUp = true, !isEntry && !inc.wasAsked()
		}
		switch {
		case isEntry && m.Record.Time <= rec.ends:
			r, err := rec.requestOf(m)
			if err != nil {
				return nil, err
			}
			inc.Requests = append(inc.Requests, r)
		case isRequest(m, inspect.Send) && !isGRPC(*m.Method):
			rec.addCall(inc, m)
		}
	}
	slices.SortStableFunc(inc.Requests, func(a, b Request) int { return cmp.Compare(a.Arrived, b.Arrived) })
	inc.Begins, inc.Trips = rec.begins, rec.trips()
	for _, r := range inc.Requests {
		inc.Begins, names = min(inc.Begins, r.Arrived), append(names, r.Process)
	}
	// A change may only put the symptom off.
	const aftermath = 10_000_000 // µs
	inc.Until = last + max(aftermath, last-rec.begins)
	if err := rec.cast(inc, names); err != nil {
		return nil, err
	}
	isOwn := func(w scratch.Write) bool {
		p := rec.Window.Process(w.Process)
		return p != nil && rec.InStory[p.Event(w.Seq)]
	}
	var err error
	options := rerun.Options{Scratch: rec.Scratch, Memo: rec.Memo, Others: rec.Others, Shortened: rec.Shortened}
	inc.Stores, err = rerun.Fixtures(ctx, rec.Window.Window, inc.Begins, min(last, rec.Window.To), isOwn, options)
	return inc, err
}

// wasAsked reports whether any of its requests holds the story's text.
func (inc *Incident) wasAsked() bool {
	return slices.ContainsFunc(inc.Requests, func(r Request) bool { return strings.Contains(r.Text, inc.About) })
}

func (rec *recording) addCall(inc *Incident, request *inspect.Message) {
	reply := rec.replyTo(request)
	if reply == nil {
		return
	}
	c := Call{Text: *request.Body, Reply: *reply.Body, Took: reply.Record.Time - request.Record.Time}
	if server := cmp.Or(rec.lives[request.Peer], rec.lives[reply.Peer]); server != nil {
		c.Service = server.Process.Service
	} else {
		c.Address = request.PeerAddress
	}
	inc.Calls = append(inc.Calls, c)
}

// trips returns those of the story's messages between its processes, in order of their sending.
func (rec *recording) trips() (all []simkernel.Trip) {
	add := func(e *inspect.Event, sent int64, instead abi.FaultKind) {
		if from := rec.lives[e.Peer]; from != nil && !rec.clients[e.Peer] && !rec.clients[e.Process] && e.Method != nil {
			at := e.Record.Time
			all = append(all, simkernel.Trip{
				From: from.Process.Service, FromCluster: from.Process.Cluster, To: e.Process, Method: *e.Method, Reply: e.Reply, Latency: at - sent, Delivered: at, Instead: instead,
			})
		}
	}
	for _, m := range rec.story() {
		if m.Kind == inspect.Deliver && isRPC(m) && m.SentAt != nil && rec.byID[*m.SentAt] != nil {
			add(&m.Event, rec.byID[*m.SentAt].Record.Time, 0)
		}
	}
	for i := range rec.Faults {
		e := &rec.Faults[i]
		for name, kind := range map[string]abi.FaultKind{"drop": abi.Drop, "error": abi.Error} {
			if e.Record.Op == abi.OpDeliver && strings.HasPrefix(e.Detail, name) {
				add(e, e.Record.Time, kind)
			}
		}
	}
	slices.SortStableFunc(all, func(a, b simkernel.Trip) int { return cmp.Compare(a.Delivered-a.Latency, b.Delivered-b.Latency) })
	return all
}

// cast adds some processes to an incident, callers first, with the routes to them.
func (rec *recording) cast(inc *Incident, names []string) error {
	const (
		most    = 64
		lead    = 3_000_000 // µs before the story, for the services to settle
		stagger = 20_000    // µs by which a server starts before its callers
	)
	for _, name := range names {
		if inc.has(name) {
			continue
		}
		life := rec.lives[name]
		if life == nil {
			return notExact(name)
		} else if len(inc.Processes) == most {
			return errors.New("the story needs over 64 processes")
		}
		command, executable, err := rerun.CommandOf(rec.Window.Window, life, rec.begins)
		if err != nil {
			return fmt.Errorf("%s: %w", name, err)
		}
		p := Process{Command: command, Binary: life.Process.Binary, Starts: inc.Begins - lead - stagger*int64(len(inc.Processes))}
		if i := slices.IndexFunc(rec.Timers, func(s verdict.Sighting) bool { return s.Process == name && s.Time <= rec.ends }); i >= 0 {
			p.Timer = rec.Timers[i].Time
			p.Starts = p.Timer - (p.Timer-p.Starts+usualPeriods-1)/usualPeriods*usualPeriods
		}
		for _, other := range inc.Processes {
			if other.Binary == p.Binary {
				executable = rec.executables[other.Name]
			}
		}
		inc.Processes, rec.executables[name] = append(inc.Processes, p), executable
	}
	inc.Routes = slices.DeleteFunc(slices.Clone(rec.routes), func(r simkernel.Route) bool {
		return !inc.has(r.Process) || r.Dialled == r.Address && r.Host != "" && r.Latency == 0 && slices.Contains(rec.routes, simkernel.Route{Dialled: r.Dialled, Process: r.Process, Address: r.Address})
	})
	return nil
}

func (inc *Incident) has(process string) bool {
	return slices.ContainsFunc(inc.Processes, func(p Process) bool { return p.Name == process })
}

// hasWritten reports whether a recorded process wrote to a file of this machine.
func (rec *recording) hasWritten(file fs.FileInfo) bool {
	stat := file.Sys().(*syscall.Stat_t)
	for _, l := range rec.lives {
		if slices.ContainsFunc(l.Openings, func(o *baseline.Opening) bool { return o.Written && o.File == abi.FileIDOf(stat.Dev, stat.Ino) }) {
			return true
		}
	}
	return false
}
