package residue

import "github.com/pgcarpool/pgcarpool/internal/plain"

// projections is what PostGIS keeps of spatial_ref_sys: each row from its first use, until the backend closes. Nothing shows
// which rows those are. So a statement that may meet another client's counts only once the whole table is shown to be unchanged
// behind it, and ahead of its commit. See journal/projections.md.
type projections struct {
	users users
	rows  *plain.Verdict // the table, as it was before the first use
}

func (p *projections) areBorrowedBy(u *Use) bool {
	return u.Statement.Kinds.Has(plain.Projects) && p.users.others(u.Client)
}

// Borrowed returns what the server must show unchanged behind a statement, or nil.
func (b *Backend) Borrowed(v *plain.Verdict, c *Client) *plain.Verdict {
	if !b.code.projections.areBorrowedBy(&Use{Statement: v, Client: c}) {
		return nil
	}
	return b.code.projections.rows
}

func (b *Backend) noteProjections(u *Use) {
	p, rows := &b.code.projections, u.Statement.Projected()
	if rows == nil {
		return
	}
	if p.users = p.users.with(u.Client); p.rows == nil {
		p.rows = rows
	}
	if u.Edits || rows.Proved() > u.Began { // its transaction may see rows that no version stands for
		b.Spoil(OldProjection)
	}
}
