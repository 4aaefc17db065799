package engine

import "context"

// Contents are what a store holds, or a part of that, in a form that needs no backup.
type Contents struct {
	// Script is SQL that makes them, and Snapshot a file of the server's own.
	Script   string `json:"script,omitempty"`
	Snapshot []byte `json:"snapshot,omitempty"`
	// Settings are those of the server that its configuration had changed.
	Settings map[string]string `json:"settings,omitempty"`
	// Held lists the tables or keys, for people.
	Held []string `json:"held,omitempty"`
	// Partial has the tables of which rows were left out, and Omitted the checksums of the keys that were, sorted.
	Partial map[string]*Rows `json:"partial,omitempty"`
	Omitted []uint32         `json:"omitted,omitempty"`
	// OmitsMore says that there were too many of those to list.
	OmitsMore bool `json:"omits_more,omitempty"`
	// HadNoBackup says that the store's keys began as they were first read. Only those of Known then have their real values.
	HadNoBackup bool     `json:"had_no_backup,omitempty"`
	Known       []string `json:"known,omitempty"`
	// Unkept says why there are no contents, or is "".
	Unkept string `json:"unkept,omitempty"`
}

// Rows says which of a table are held: all in which one of some columns has one of some values, and all that some statements needed.
type Rows struct {
	Columns    []string `json:"columns"`
	Values     []string `json:"values"`
	Statements []uint32 `json:"statements,omitempty"` // their checksums
}

// A Reach is what a story touches.
type Reach struct {
	Requests []*Request
	About    string   // the text that names it
	Whole    []string // the subjects that it needs all of
}

// An Exporter is a Server whose contents can be kept.
type Exporter interface {
	// Export returns those that a story reaches, and deletes the rest. Given nil, it returns them all.
	Export(*Reach) (Contents, error)
}

// A Loader is an Engine that restores those.
type Loader interface {
	// Load returns an image that is Loaded. The recording has no requests.
	Load(ctx context.Context, c Contents, recording *Recording, state State) (Image, error)
}

// Loaded is an Image of some Contents.
type Loaded interface {
	// Lacks says what the answer to a request may depend on and the contents leave out, or returns "".
	Lacks(*Request) string
}
