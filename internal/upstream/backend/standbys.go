package backend

import (
	"context"

	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
)

// A client may outlive a failover because its commits have waited for the standby that takes over. A reload can end that between two
// health checks, and releases the commits that are waiting. So each backend shows the setting behind its commit.

// StandbyNamesSQL is that setting.
const StandbyNamesSQL = "pg_catalog.current_setting('synchronous_standby_names')"

// RelyOn takes the setting by which a health check has found that all commits wait for certain standbys, or nil.
func (d *Dialer) RelyOn(names *string) { d.commits.relied.Store(names) }

// Strays counts the commits that may have gone by another setting, or by none.
func (d *Dialer) Strays() uint64 { return d.commits.strays.Load() }

// NoteStray takes a commit that others can see, and that has not waited for the standby.
func (c *Conn) NoteStray() { c.commits.strays.Add(1) }

// NoteStandbyNames takes the setting, as read behind a transaction whose client has yet to be answered.
func (c *Conn) NoteStandbyNames(names string) {
	if relied := c.commits.relied.Load(); relied != nil && *relied != names {
		c.commits.strays.Add(1)
	}
}

// AskStandbyNames appends a query for it to a request that ends in a Sync, if the node relies on it.
func (c *Conn) AskStandbyNames(request []byte) (_ []byte, asked bool) {
	if c.commits.relied.Load() == nil {
		return request, false
	}
	return wire.AppendQuery(request, "SHOW synchronous_standby_names"), true
}

// ReadStandbyNames follows that request's replies. It fails only if the backend is lost.
func (c *Conn) ReadStandbyNames(asked, committed bool) error {
	var names string
	if asked {
		rows, err := c.readRows()
		if _, refused := wire.Refusal(err); err != nil && !refused {
			return err
		} else if len(rows) == 1 && len(rows[0]) == 1 {
			names = rows[0][0]
		}
	}
	if committed {
		c.NoteStandbyNames(names)
	}
	return nil
}

// CheckStandbyNames does both in a round trip of its own, behind a commit.
func (c *Conn) CheckStandbyNames(ctx context.Context) error {
	request, asked := c.AskStandbyNames(nil)
	if !asked {
		return nil
	}
	return c.within(ctx, func() error {
		if err := c.Write(request); err != nil {
			return err
		}
		return c.ReadStandbyNames(asked, true)
	})
}
