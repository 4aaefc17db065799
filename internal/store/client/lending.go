package client

import (
	"filippo.io/age"
	"lukechampine.com/blake3"
)

// A worker has no data.identity. Every chunk has a file key of its own, wrapped in its header, so a worker sends the
// headers that it meets to the command that it works for, and that sends back their keys. The identity stays with the command.

// Unwrap returns the file key that some stanzas of a header wrap. A Fleet that CanDecrypt is so an age.Identity.
func (f *Fleet) Unwrap(stanzas []*age.Stanza) ([]byte, error) {
	if err := f.Clusters[0].CanDecrypt(); err != nil {
		return nil, err
	}
	return f.Clusters[0].keys.identity.Unwrap(stanzas)
}

// ReadersSecret returns a key that only those who hold data.identity can make, and that opens no recorded data.
func (f *Fleet) ReadersSecret() (secret [32]byte, ok bool) {
	identity, ok := f.Clusters[0].keys.identity.(*age.X25519Identity)
	if ok {
		blake3.DeriveKey(secret[:], "reprise readers' secret 1", []byte(identity.String()))
	}
	return secret, ok
}

// Borrowing returns a Fleet that has its file keys from a lender. It shares f's connections, which closing it leaves open.
func (f *Fleet) Borrowing(lender age.Identity) *Fleet {
	keys := *f.Clusters[0].keys
	keys.identity, keys.lent = lender, true
	return f.with(&keys)
}

// Shared returns a Fleet like f that shares its connections, which closing it leaves open.
func (f *Fleet) Shared() *Fleet { return &Fleet{Clusters: f.Clusters} }

func (f *Fleet) with(keys *keyring) *Fleet {
	like := func(c, main *Cluster) *Cluster {
		return &Cluster{Name: c.Name, Recorders: c.Recorders, Retiring: c.Retiring, main: main, draining: c.draining, keys: keys, config: c.config}
	}
	copied := new(Fleet)
	for _, c := range f.Clusters {
		main := like(c, nil)
		for _, g := range c.others {
			main.others = append(main.others, like(g, main))
		}
		copied.Clusters = append(copied.Clusters, main)
	}
	return copied
}
