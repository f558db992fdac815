package backend

import (
	"slices"

	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
)

// While the URL's database is being dropped, renamed or copied, the node's own logins go to another.

// refuges are the databases that the server's own tools fall back on.
var refuges = []string{"postgres", "template1"}

const codeNoDatabase = "3D000"

// SetAway says whether they should.
func (d *Dialer) SetAway(away bool) { d.away.Store(away) }

// MustLeave reports whether an Own backend is in the way, or in a refuge.
func (d *Dialer) MustLeave(c *Conn) bool { return d.away.Load() || c.inRefuge }

// Home returns the database in which the node's own logins are now.
func (d *Dialer) Home() string {
	if !d.away.Load() {
		return d.Own().Database
	} else if refuge := d.refuge.Load(); refuge != nil {
		return *refuge
	}
	return d.OtherDatabase()
}

// OtherDatabase returns one that most servers have, and that is not the URL's.
func (d *Dialer) OtherDatabase() string {
	return refuges[slices.IndexFunc(refuges, func(name string) bool { return name != d.Own().Database })]
}

// LeaveDatabase is SetAway for a database that is going.
func (d *Dialer) LeaveDatabase() {
	if !d.away.Swap(true) {
		d.log.Warn("the upstream URL's database is being dropped or renamed; the node's own queries use another until it is back", "database", d.Own().Database)
	}
}

// dialOwn logs in to the URL's database, or to a refuge. A node that has never been in that database takes none.
func (d *Dialer) dialOwn(t *target, h host, dial func(*target) (*Conn, error)) (c *Conn, err error) {
	if !d.away.Load() {
		if c, err = dial(t); !wire.HasCode(err, codeNoDatabase) || !d.admitted.Load() || h.address != d.Primary() {
			return c, err
		}
		d.LeaveDatabase()
	}
	for _, database := range refuges {
		elsewhere := *t
		if elsewhere.own.Database = database; database == t.own.Database {
			continue
		}
		if c, err = dial(&elsewhere); err == nil {
			c.inRefuge = true
			d.refuge.Store(&database)
		}
		if !IsLoginRefusal(err) {
			return c, err
		}
	}
	return dial(t)
}
