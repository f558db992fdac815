package backend

import "github.com/pgcarpool/pgcarpool/internal/pg/wire"

// TellsIdentity reports whether the server has SYSTEM_USER, which alone tells a login by ident from one by trust.
func (c *Conn) TellsIdentity() bool { return c.Version >= 160000 }

const identitySQL = Alike + "SELECT 1 WHERE SYSTEM_USER IS NULL"

func (c *Conn) readIdentity() error {
	if c.Method != Trust || !c.TellsIdentity() {
		return nil
	}
	rows, err := c.script(identitySQL)
	if c.Identified = len(rows) == 0; wire.HasCode(err, "42501") {
		return nil
	}
	return err
}
