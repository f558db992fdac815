package pool

import (
	"github.com/pgcarpool/pgcarpool/internal/upstream/backend"
)

// Rotates reports whether more logins are busy than there are backends, so that they take turns. It takes no lock.
func (p *Pool) Rotates() bool { return p.rotates.Load() }

// Reader returns the login under which to read a database's definitions for a client. Planning that takes a new backend three
// times as long as its login, so while logins take turns, one reads for all. It may lack rights that the client's has.
func (p *Pool) Reader(client backend.Login) backend.Login {
	if !p.Rotates() {
		return client
	}
	p.mu.Lock()
	defer p.unlock()
	reader, chosen := p.readers[client.Database]
	if a := p.accounts.Find(reader.Database, reader.User); !chosen || a == nil || a.Count() == 0 || a.Group().Refusal() != nil || !a.Have(reader.Defaults) {
		reader, p.readers[client.Database] = client, client
	}
	return reader
}

// tendRotation needs p.mu.
func (p *Pool) tendRotation() {
	if p.rotates.Store(p.ledger.Rotates()); !p.Rotates() {
		clear(p.readers)
	}
}
