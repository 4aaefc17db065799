package catalog

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"slices"
	"sync"
	"testing"
	"time"

	"reprise.dev/reprise/internal/config"
	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/must"
	"reprise.dev/reprise/internal/seal"
	"reprise.dev/reprise/internal/store/archive"
	"reprise.dev/reprise/internal/store/audit"
	"reprise.dev/reprise/internal/store/client"
	"reprise.dev/reprise/internal/store/manifests"
	"reprise.dev/reprise/internal/store/recorder/recordertest"
	"reprise.dev/reprise/internal/store/retention"
	"reprise.dev/reprise/internal/store/roster"
	"reprise.dev/reprise/internal/threshold"
	"reprise.dev/reprise/internal/window"
)

// A site is some clusters of one recorder each, with an archive. Its times are minutes since it began, two hours ago.
type site struct {
	*testing.T
	recorders *recordertest.Fleet
	began     int64
	live      map[string]seal.Manifest
}

var siteChunk = client.Item{ID: format.Sum([]byte("log")), Body: []byte("log")}

func newSite(t *testing.T, clusters ...string) *site {
	s := &site{T: t, recorders: recordertest.NewSmall(t, clusters...), began: time.Now().UnixMicro() - 120*minute, live: map[string]seal.Manifest{}}
	s.recorders.Judge, s.recorders.Config.Archive = Judge, "file://"+t.TempDir()
	s.recorders.Config.CutEvery = 10 * time.Second // so that a listing takes few calls
	s.recorders.StartAll()
	return s
}

func (s *site) at(minutes int64) int64 { return s.began + minutes*minute }

// record has a host, which joins if it is new, account for some time, and publishes that.
func (s *site) record(cluster, host string, from, to int64) {
	m := seal.Manifest{Cluster: cluster}.Merge(s.live[cluster])
	m.Roster = m.Roster.Admit(roster.Applicant{Host: host, Incarnation: 1}, s.at(from)-1).Close(s.at(to) - 1)
	m.Stored[host], m.Chains[roster.Key(host, 1)] = s.at(to), s.at(to)
	for name, other := range s.live {
		if name != cluster {
			m.Others[name] = other.Sighting()
		}
	}
	s.live[cluster] = m
	items := []client.Item{siteChunk}
	for t := from; t < to; t++ {
		summary := format.Summary{Host: host, Cluster: cluster, Incarnation: 1, Since: s.at(t), Time: s.at(t + 1), Log: siteChunk.ID}
		items = append(items, client.Note(client.TopicSummaries, summary.Time, summary.Encode()))
	}
	must.Eventually(s.T, "the summaries", func() error { return s.recorders.DialPrivileged().Cluster(cluster).Put(s.Context(), items...) })
	storeManifest(s.T, s.recorders.Dial(config.RoleRecorder).Cluster(cluster), s.at(to), m)
}

// copy brings a cluster's archive up to date.
func (s *site) copy(cluster string) {
	copier := archive.Copier{
		Archive: must.Get(archive.Open(s.recorders.Config.Archive, s.recorders.Dial(config.RoleRecorder).Cluster(cluster))),
		Log:     slog.New(slog.DiscardHandler), Latest: manifests.Latest,
		Expired: func(context.Context, *client.Cluster) (seal.Stretches, error) { return nil, nil },
	}
	defer copier.Close()
	for behind := true; behind; {
		behind = must.Get(copier.Turn(s.Context(), must.Get(copier.Mark(s.Context()))))
	}
}

// whileStopped changes the folder of a cluster's recorder.
func (s *site) whileStopped(cluster string, change func(dir string) error) {
	s.recorders.Stop(cluster + "-1")
	must.Do(s, change(s.recorders.Dir(cluster+"-1")))
	s.recorders.Start(cluster + "-1")
	s.recorders.AwaitReady()
}

func (s *site) empty(cluster string) {
	s.whileStopped(cluster, os.RemoveAll)
	delete(s.live, cluster)
}

func (s *site) backUp(cluster string) (restore func()) {
	backup, m := s.TempDir(), s.live[cluster]
	s.whileStopped(cluster, func(dir string) error { return os.CopyFS(backup, os.DirFS(dir)) })
	return func() {
		s.whileStopped(cluster, func(dir string) error { return errors.Join(os.RemoveAll(dir), os.CopyFS(dir, os.DirFS(backup))) })
		s.live[cluster] = m
	}
}

func (s *site) open() *Catalog {
	c := must.Get(Open(s.recorders.Config))
	s.Cleanup(c.Close)
	return c
}

// expect checks the state in which some time is listed, and that a pull of it agrees.
func (s *site) expect(c *Catalog, from, to int64, want seal.State) {
	s.Helper()
	spans := must.Get(c.Spans(s.Context(), 3*time.Hour))
	i := slices.IndexFunc(spans, func(span seal.Span) bool { return span.From <= s.at(from) && s.at(to) <= span.To })
	if i < 0 || spans[i].State != want {
		s.Errorf("minutes %d to %d after %d are not listed as %v: %+v", from, to, s.began, want, spans)
	}
	s.expectPull(c, from, to, want)
}

func (s *site) expectPull(c *Catalog, from, to int64, want seal.State) {
	s.Helper()
	_, _, err := c.plan(s.Context(), Request{Span: func(int64) (int64, int64) { return s.at(from), s.at(to) }})
	if r, refused := errors.AsType[*Refusal](err); refused && r.State != want || !refused && (err != nil || want != seal.Sealed) {
		s.Errorf("a pull of minutes %d to %d, which are %v: %v", from, to, want, err)
	}
}

// rebuilt returns one cluster whose first ten minutes are only in its archive.
func rebuilt(t *testing.T) *site {
	s := newSite(t, "us")
	s.record("us", "old", 0, 10)
	s.copy("us")
	s.empty("us")
	s.live["us"] = seal.Manifest{Roster: roster.Roster{}.Remove("old", s.at(19), false)}
	s.record("us", "new", 20, 30)
	s.copy("us")
	return s
}

func TestTheTimeBeforeARebuildWaitsForAnUnreadArchive(t *testing.T) {
	t.Parallel()
	s := rebuilt(t)
	away := s.open()
	away.closeArchives()
	s.expectPull(away, 5, 25, seal.Open) // no seal says yet that anything was recorded then

	s.expect(s.open(), 4, 5, seal.Sealed)
	var warnings []error
	away.Warn = func(err error) { warnings = append(warnings, err) }
	s.expect(away, 4, 5, seal.Open)
	s.expectPull(away, 5, 25, seal.Open)
	if len(warnings) != 1 {
		t.Errorf("the warnings are %v", warnings)
	}

	s.record("us", "new", 30, 35)
	s.expect(away, 32, 33, seal.Sealed)
}

func TestTimeThatWasSealedFromAnArchiveIsLostWithIt(t *testing.T) {
	t.Parallel()
	s := rebuilt(t)
	s.expect(s.open(), 4, 5, seal.Sealed)
	emptied := *s.recorders.Config
	emptied.Archive = "file://" + t.TempDir()
	c := must.Get(Open(&emptied))
	defer c.Close()
	s.expect(c, 4, 5, seal.Lost)
	s.expect(c, 24, 25, seal.Sealed)
}

func TestAPullIsAuditedAfterARebuild(t *testing.T) {
	t.Parallel()
	s := rebuilt(t)
	c := s.open()
	for i, at := range []int64{4, 24} {
		m, from, err := c.plan(t.Context(), Request{Span: func(int64) (int64, int64) { return s.at(at), s.at(at + 1) }, Fetched: func(int, int, int64) {}})
		must.Do(t, err)
		must.Do(t, withPurpose(m, from.source)(t.Context(), []format.Hash{siteChunk.ID}, func([]format.Hash, [][]byte) error { return nil }))
		if entries := must.Get(c.Audit(t.Context(), time.Hour)); len(entries) != i+1 {
			t.Errorf("after a pull of minute %d the log has %+v", at, entries)
		}
	}
}

func TestSealedTimeThatRecordersComeBackWithoutIsLost(t *testing.T) {
	for _, how := range []string{"restored", "emptied"} {
		for _, host := range []string{"eu-host", "another"} { // which goes on afterwards
			t.Run(how+"/"+host, func(t *testing.T) {
				t.Parallel()
				s := newSite(t, "us", "eu")
				advance := func(from, to int64) {
					s.record("eu", "eu-host", from, to)
					s.record("us", "us-host", from, to)
					s.expect(s.open(), from+4, from+5, seal.Sealed)
				}
				advance(0, 10)
				restore := s.backUp("eu")
				advance(10, 20)
				s.copy("eu")
				advance(20, 30)
				if how == "restored" {
					restore()
				} else {
					s.empty("eu")
				}
				s.record("eu", host, 30, 40)
				s.record("us", "us-host", 30, 40)
				s.copy("eu")

				c := s.open()
				for range 2 { // the first look gives eu the seals again
					s.expect(c, 24, 25, seal.Lost)
					s.expect(c, 14, 15, seal.Sealed)
					s.expect(c, 4, 5, seal.Sealed)
				}
				must.Eventually(t, "the archive's status", func() error {
					copied := must.Get(c.Status(t.Context())).Clusters[1].Copied
					if copied.Through > s.at(24) && len(copied.Gaps.Within(s.at(24), s.at(25))) == 0 {
						t.Errorf("the lost time is called copied: %+v", copied)
					}
					return copied.Failure
				})
			})
		}
	}
}

func TestExpiredTimeIsListedAsOpenWhileTheArchiveIsUnread(t *testing.T) {
	t.Parallel()
	s := newSite(t, "us")
	s.record("us", "h", 0, 20)
	s.copy("us")
	must.Get(retention.Advance(t.Context(), s.recorders.Dial(config.RoleRecorder).Cluster("us"), s.at(10)))
	c := s.open()
	s.expect(c, 4, 5, seal.Sealed)
	c.closeArchives()
	if spans := must.Get(c.Spans(t.Context(), 3*time.Hour)); spans[0].From > s.at(1) || spans[0].State != seal.Open || spans[1].State != seal.Sealed {
		t.Errorf("the spans are %+v", spans)
	}
}

func TestAProcessOfAClusterThatIsDownIsNotLostWithAnother(t *testing.T) {
	t.Parallel()
	s := newSite(t, "us", "eu")
	s.record("eu", "eu-host", 0, 10)
	restore := s.backUp("eu")
	s.record("eu", "eu-host", 10, 20)
	s.record("us", "us-host", 0, 20)
	s.expect(s.open(), 14, 15, seal.Sealed)
	restore()
	s.record("eu", "eu-host", 20, 30)
	s.record("us", "us-host", 20, 30)
	s.expect(s.open(), 14, 15, seal.Lost)

	s.recorders.Stop("us-1")
	spans, _, err := s.open().SpansOf(t.Context(), 3*time.Hour, seal.Selection{"booking-us"})
	must.Do(t, err)
	i := slices.IndexFunc(spans, func(span seal.Span) bool { return span.To >= s.at(14) })
	if spans[i].State != seal.Open {
		t.Errorf("nothing shows where the process ran, and its time is %+v", spans[i])
	}
}

func TestTheAuditLogOutlivesItsRecordersInTheArchive(t *testing.T) {
	t.Parallel()
	s := newSite(t, "us")
	s.record("us", "h", 0, 10)
	recorder := s.recorders.Dial(config.RoleRecorder).Cluster("us")
	entry := audit.Entry{Deed: audit.Deed{Who: "client:ada", Action: audit.Pull}, Time: s.at(5), Recorders: []string{"us-1"}}
	must.Do(t, recorder.Put(t.Context(), entry.Item()))

	ctx, stop := context.WithCancel(t.Context())
	var copying sync.WaitGroup
	copying.Go(func() { Copy(ctx, recorder, 0, s.recorders.Config.Recording, slog.New(slog.DiscardHandler)) })
	c := s.open()
	must.Eventually(t, "the copy", func() error {
		if copied, err := archivedAudit(ctx, c.archives[0], 0); len(copied) == 0 {
			return errors.Join(errors.New("the archive has no entry"), err)
		}
		return nil
	})
	stop()
	copying.Wait()
	before := must.Get(c.Audit(t.Context(), 3*time.Hour))
	s.empty("us")
	after, recent := must.Get(s.open().Audit(t.Context(), 3*time.Hour)), must.Get(s.open().Audit(t.Context(), time.Hour))
	if len(before) != 1 || len(after) != 1 || after[0].Deed != entry.Deed || len(recent) != 0 {
		t.Errorf("the log had %+v, then %+v, of which %+v is recent", before, after, recent)
	}
}

// The recorders are emptied, and only the archive knows of a host that has not come back.
func TestRecordersSealNoTimeWithoutTheArchivesHosts(t *testing.T) {
	t.Parallel()
	s := newSite(t, "us")
	s.record("us", "old", 0, 10)
	s.copy("us")
	s.empty("us")
	s.record("us", "new", 110, 120)
	ctx, stop := context.WithCancel(t.Context())
	var planning sync.WaitGroup
	defer planning.Wait()
	defer stop()
	settings := s.recorders.Config.Recording
	settings.CheckpointEvery = threshold.Of.ShortestPlanned
	planning.Go(func() {
		(&Planner{Fleet: s.recorders.Dial(config.RoleRecorder), Settings: settings, Name: "us-1", Log: slog.New(slog.DiscardHandler)}).Run(ctx)
	})
	c := s.open()
	must.Eventually(t, "a plan", func() error {
		if heads, err := c.heads(ctx, s.at(110), s.at(120)); len(heads) == 0 {
			return errors.Join(err, errors.New("there is none"))
		}
		return nil
	})
	if sealed := must.Get(c.look(ctx)).sealed; len(sealed) > 0 {
		t.Errorf("%v is sealed", sealed)
	}
}

// The judge is of another group, and so runs on while the main one is rebuilt.
func TestAJudgeThatOutlivesARebuildLearnsTheArchivesHosts(t *testing.T) {
	t.Parallel()
	s := newSite(t, "us")
	judge, stop, err := openForGood(t.Context(), s.recorders.Dial(config.RoleRecorder), s.recorders.Config.Recording)
	must.Do(t, err)
	defer stop()
	must.Get(judge.look(t.Context()))
	s.record("us", "old", 0, 10)
	s.copy("us")
	s.empty("us")
	s.record("us", "new", 110, 120)
	must.Eventually(t, "the judge to know the old host", func() error {
		v, err := judge.look(t.Context())
		if err == nil && v.manifests[0].Stored["old"] == 0 {
			err = errors.New("it has an old mark")
		}
		return err
	})
}

// A backlog is dated by its host's last promise, and the archive files its chunks under that minute.
func TestALazyWindowFindsABacklogInTheArchive(t *testing.T) {
	t.Parallel()
	s := newSite(t, "us")
	s.record("us", "host", 0, 10)
	image := client.Item{ID: format.Sum([]byte("image")), Body: []byte("image")}
	process := format.Process{ID: 1, Name: "booking", Host: "host", Cluster: "us"}
	backlog := format.Summary{Host: "host", Cluster: "us", Incarnation: 1, Since: s.at(10), Time: s.at(10), Log: siteChunk.ID, Reports: []format.Report{{
		Process: process, Next: 3, Images: []format.Image{{Seq: 1, Pieces: []format.Hash{image.ID}, Binary: []format.Hash{image.ID}}},
		Runs: []format.Run{{From: s.at(14), To: s.at(14)}, {First: 1, Last: 2, From: s.at(14), To: s.at(15), Segment: 1, Epoch: 1}},
	}}}
	promise := format.Summary{Host: "host", Cluster: "us", Incarnation: 1, Since: s.at(10), Time: s.at(16), Reports: []format.Report{{Process: process, Next: 3, Latest: s.at(15)}}}
	must.Do(t, s.recorders.DialPrivileged().Cluster("us").Put(t.Context(), image,
		client.Note(client.TopicSummaries, backlog.Time, backlog.Encode()), client.Note(client.TopicSummaries, promise.Time, promise.Encode())))
	s.record("us", "host", 16, 20)
	s.copy("us")
	s.recorders.OpenArchive = OpenArchive
	s.empty("us")

	c := s.open()
	var m *window.Manifest
	must.Eventually(t, "a plan", func() (err error) {
		m, _, err = c.plan(t.Context(), Request{Span: between(s.at(14), s.at(15)), reportsNoSeal: true})
		return err
	})
	source := must.Get(c.SourceOf(t.Context(), m, func(int, int, int64) {}))
	must.Do(t, source(t.Context(), []format.Hash{image.ID}, func([]format.Hash, [][]byte) error { return nil }))
	if lost := must.Get(c.look(t.Context())).destroyed; len(lost) > 0 {
		t.Errorf("%d chunks are listed as lost", len(lost))
	}
}
