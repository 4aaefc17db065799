package mongodb

import (
	"context"
	"errors"
	"path/filepath"
	"slices"
	"strings"

	"go.mongodb.org/mongo-driver/v2/bson"

	"reprise.dev/reprise/internal/rerun/scratch/engine"
	"reprise.dev/reprise/internal/rerun/scratch/jail"
)

const imageDir = jail.Home + "/image"

// An image is a data folder that was shut down cleanly. It is an engine.Image.
type image struct {
	jail    *jail.Jail
	program string
	state   engine.State
	// These are by database and name, with a dot between.
	collections map[string]bool
	views       map[string][]string // the texts in the definition of each
	unfollowed  map[string]bool     // the views, and the collections with a validator, that have such an operator; see followed.go
	doubts      map[string]*engine.Doubt
	// role has the fields in which a recorded hello tells of the server's replica set.
	role bson.D
	// allowed is set if the backup has a user who may not write all of a database. It has the Statements that the real server took.
	allowed map[string]bool
	// lastID is the greatest that the real server gave an upserted document.
	lastID bson.ObjectID
}

// Restore is for engine.Engine.
func (e *Engine) Restore(ctx context.Context, recording *engine.Recording, latest int64) (_ engine.Image, err error) {
	m := &image{collections: map[string]bool{}, views: map[string][]string{}, unfollowed: map[string]bool{}, doubts: map[string]*engine.Doubt{}}
	if m.program, err = jail.FindProgram(e.Bindir, "mongod"); err != nil {
		return nil, err
	}
	saved, err := recording.Date(e.Snapshot+e.Dump, latest)
	if err != nil {
		return nil, err
	}
	m.state = engine.State{At: saved.From, Offset: recording.ClockOffset(), Dating: &saved}
	if m.jail, err = jail.New(ctx, jail.Installation(filepath.Dir(m.program))); err != nil {
		return nil, err
	}
	if err := m.restore(ctx, e); err != nil {
		m.Close()
		return nil, err
	}
	m.learn(recording, saved)
	return m, nil
}

func (m *image) restore(ctx context.Context, e *Engine) (err error) {
	if e.Snapshot == "" {
		err = m.jail.Mkdir(imageDir)
	} else {
		err = m.jail.Import(ctx, e.Snapshot, imageDir)
	}
	if err != nil {
		return err
	}
	if _, err := m.jail.Root.Stat(imageDir + "/WiredTiger"); err != nil && e.Snapshot != "" {
		return errors.New("snapshot must be a copy of the server's data folder, and has no file WiredTiger; give the output of mongodump as dump")
	}
	s, err := m.start(ctx, imageDir)
	if err != nil {
		return err
	}
	admin, err := s.dial()
	if err == nil && e.Dump != "" {
		err = admin.load(e.Dump)
	}
	if err == nil {
		err = m.readCatalog(admin)
	}
	if err != nil {
		return err
	}
	return errors.Join(admin.Close(), s.daemon.Stop())
}

// readCatalog lists the collections and views, and doubts those whose documents expire.
func (m *image) readCatalog(admin client) error {
	databases, err := admin.must("admin", "listDatabases", 1)
	for _, entry := range array(field(databases, "databases")) {
		database := text(field(document(entry), "name"))
		if err != nil || slices.Contains([]string{"admin", "config", "local"}, database) {
			continue
		}
		var all bson.A
		all, err = admin.list(database, "listCollections", 1)
		for _, c := range all {
			err = errors.Join(err, m.noteCollection(admin, database, document(c)))
		}
	}
	return errors.Join(err, m.readUsers(admin))
}

// readUsers notes whether the real server may refuse a service what it is not seen to do. The copy refuses nothing.
func (m *image) readUsers(admin client) error {
	writers := bson.A{"readWrite", "readWriteAnyDatabase", "dbOwner", "root"}
	limited, err := admin.must("admin", "count", "system.users", "query", pairs("roles.role", pairs("$nin", writers)))
	if number(field(limited, "n")) > 0 {
		m.allowed = map[string]bool{}
	}
	return err
}

func (m *image) noteCollection(admin client, database string, c bson.D) error {
	name := text(field(c, "name"))
	subject := database + "." + name
	walk("", field(c, "options"), func(name string, value any) {
		m.unfollowed[subject] = m.unfollowed[subject] || isUnfollowed(name, value)
	})
	if m.collections[subject] = true; field(c, "type") == "view" {
		walk("", c, func(_ string, value any) { m.views[subject] = append(m.views[subject], text(value)) })
		return nil
	}
	indexes, err := admin.list(database, "listIndexes", name)
	walk("", append(indexes, c), func(option string, _ any) {
		if option == "expireAfterSeconds" {
			m.doubts[subject] = &engine.Doubt{Why: "the documents of " + subject + " expire, at times that the store picks", Remedy: engine.ApplyLive}
		}
	})
	return err
}

// learn fills in the recorded requests, and takes from them what no backup has.
func (m *image) learn(recording *engine.Recording, saved engine.Dating) {
	for range 2 { // a command that may touch any collection needs those that the others make
		for _, r := range recording.Requests {
			m.decode(r)
			for _, subject := range r.Subjects {
				m.collections[subject] = true
			}
		}
	}
	saved.Mark(recording, saved.From)
	for _, c := range recording.Conns {
		for _, x := range c.Prelude {
			m.noteRole(x.Heard())
		}
	}
	for _, r := range recording.Requests {
		if isHello(detailOf(r).Body) {
			m.noteRole(r.Answer)
		}
		if m.allowed != nil && number(field(bodyOf(r.Answer), "ok")) == 1 {
			m.allowed[r.Statement] = true
		}
		for _, id := range upsertedIDs(bodyOf(r.Answer)) {
			m.lastID = later(m.lastID, id)
		}
		for _, subject := range r.Changes {
			if r.Random && !r.Restored && (slices.Contains(ofOneCollection, detailOf(r).name) || detailOf(r).name == "bulkwrite") {
				m.doubts[subject] = &engine.Doubt{Why: r.Text + " has stored there what the store picked, at random or by its clock", Remedy: engine.ApplyLive}
			}
		}
	}
}

var roleFields = strings.Fields("setName setVersion hosts primary me secondary electionId msg")

func (m *image) noteRole(hello []byte) {
	for _, e := range bodyOf(hello) {
		if slices.Contains(roleFields, e.Key) {
			m.role = with(m.role, e.Key, e.Value)
		}
	}
}

func (m *image) State() *engine.State { return &m.state }
func (m *image) Close()               { m.jail.Close() }

func (m *image) Doubt(subject string, _ int64) *engine.Doubt { return m.doubts[subject] }

func (m *image) Start(ctx context.Context) (engine.Server, error) {
	dir, err := m.jail.Fork(ctx, imageDir)
	if err != nil {
		return nil, err
	}
	return m.start(ctx, dir)
}
