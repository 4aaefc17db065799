package trace

import (
	"math/rand/v2"
	"slices"
	"testing"

	"reprise.dev/reprise/internal/query/protocols"
	"reprise.dev/reprise/internal/shim/abi"
)

// A program is a random process whose goroutines pass jobs by go statements, by channels and through a list in memory,
// and may put a job aside for later. It knows the truth that its notes leave out.
type program struct {
	*life
	rng        *rand.Rand
	notes      []abi.Note
	goroutines []*modelGoroutine
	started    uint64
	channels   [3][]modelJob
	slots      uint64
	list       []*node
	madeFor    map[*node]*node
	madeBy     map[*node]*node // the request of the handler that made each call, or nil
}

type modelGoroutine struct {
	id     uint64
	serves *node
	jobs   []*node
}

type modelJob struct {
	request *node
	slot    uint64
}

func (p *program) event(g *modelGoroutine, n *node, kind abi.Kind, flags abi.Flags) {
	seq := uint64(len(p.events) + 1)
	p.events[seq] = &step{Record: abi.Record{Seq: seq, Time: int64(seq), Kind: kind, Flags: flags}}
	n.events = append(n.events, p.events[seq])
	p.notes = append(p.notes, abi.Note{Kind: abi.NoteEvent, Goroutine: g.id, Object: seq})
}

func (p *program) span(kind Kind) *node {
	p.nodes = append(p.nodes, &node{life: p.life, kind: kind, requests: 1})
	return p.nodes[len(p.nodes)-1]
}

func (p *program) start(jobs ...*node) *modelGoroutine {
	p.started++
	p.goroutines = append(p.goroutines, &modelGoroutine{id: p.started, jobs: jobs})
	return p.goroutines[len(p.goroutines)-1]
}

func (p *program) step() {
	g, c := p.goroutines[p.rng.IntN(len(p.goroutines))], p.rng.IntN(len(p.channels))
	site := abi.Site(1+p.rng.IntN(3)) | abi.Site(64<<p.rng.IntN(2))<<abi.DepthShift | abi.Site(p.rng.IntN(2))*abi.Impatient
	var job *node
	if len(g.jobs) > 0 {
		job = g.jobs[p.rng.IntN(len(g.jobs))]
	}
	switch action := p.rng.IntN(12); {
	case action == 0:
		request := p.span(Server)
		g = p.start(request)
		g.serves = request
		p.event(g, request, abi.Deliver, 0)
	case action == 1 && g.serves != nil && !g.serves.answered:
		g.serves.answered = true
		p.event(g, g.serves, abi.Send, abi.Reply)
	case action == 2 && len(p.goroutines) > 3 && (g.serves == nil || g.serves.answered):
		p.notes = append(p.notes, abi.Note{Kind: abi.NoteExit, Goroutine: g.id})
		p.goroutines = slices.DeleteFunc(p.goroutines, func(other *modelGoroutine) bool { return other == g })
	case action == 3 && len(p.channels[c]) > 0:
		g.jobs = append(g.jobs, p.channels[c][0].request)
		p.notes = append(p.notes, abi.Note{Kind: abi.NoteTake, Goroutine: g.id, Object: uint64(c + 1), Other: p.channels[c][0].slot, Site: site})
		p.channels[c] = p.channels[c][1:]
	case action == 4 && len(p.list) > 0:
		g.jobs, p.list = append(g.jobs, p.list[0]), p.list[1:]
	case job == nil:
	case action == 5:
		p.notes = append(p.notes, abi.Note{Kind: abi.NoteStart, Goroutine: g.id, Other: p.start(job).id, Site: site})
	case action == 6:
		p.slots++
		p.channels[c] = append(p.channels[c], modelJob{job, p.slots})
		p.notes = append(p.notes, abi.Note{Kind: abi.NotePut, Goroutine: g.id, Object: uint64(c + 1), Other: p.slots})
	case action == 7:
		p.list = append(p.list, job)
	case action >= 8:
		call := p.span(Client)
		call.answered, p.madeFor[call], p.madeBy[call] = true, job, g.serves
		p.event(g, call, abi.Send, 0)
	}
}

func TestCertainSpansAreProvedAndNoCallIsLeftOutSilently(t *testing.T) {
	var certain, misplaced, covered int
	for seed := range uint64(300) {
		p := &program{
			life: &life{events: map[uint64]*step{}, nodesOf: map[uint64][]*node{}},
			rng:  rand.New(rand.NewPCG(seed, 0)), madeFor: map[*node]*node{}, madeBy: map[*node]*node{},
		}
		p.start()
		p.start()
		for range 20 + seed {
			p.step()
		}
		p.attribute(slices.Values(p.notes))
		for call, request := range p.madeFor {
			for _, parent := range call.parents {
				isCertain := call.basisUnder(parent) == ""
				if isCertain != (p.madeBy[call] == parent) {
					t.Fatalf("seed %d: event %d rests on %q, and that its parent's handler made it is %v", seed, call.identity, call.basisUnder(parent), !isCertain)
				}
				if isCertain {
					certain++
				} else if parent != request {
					misplaced++
				}
			}
			switch handler := p.madeBy[call]; {
			case handler != nil && !slices.Contains(call.parents, handler) && !slices.Contains(call.mayServe, handler):
				t.Fatalf("seed %d: event %d is not in the trace of the handler that made it", seed, call.identity)
			case handler != nil, slices.Contains(call.parents, request), slices.Contains(call.mayServe, request):
			case len(request.laterUnproved(nil)) == 0:
				t.Fatalf("seed %d: the trace of request %d lacks event %d, with no caveat", seed, request.identity, call.identity)
			default:
				covered++
			}
		}
	}
	t.Logf("%d calls were certain, %d were drawn under another request, and %d were only covered by a caveat", certain, misplaced, covered)
	if certain == 0 || misplaced == 0 || covered == 0 {
		t.Error("the programs do not reach every case")
	}
}

func TestOnlyAnIDProvesWhoProducedARecord(t *testing.T) {
	producer := new(node)
	for kind, want := range map[protocols.RecordKind]Basis{protocols.Listed: EqualBytes, protocols.Published: EqualBytes, protocols.Streamed: ""} {
		consumer := &node{operation: &protocols.Operation{Record: protocols.Record{Kind: kind}}}
		if got := consumer.basisUnder(producer); got != want {
			t.Errorf("a record of kind %d rests on %q; want %q", kind, got, want)
		}
	}
}
