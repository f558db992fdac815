package primary

import (
	"context"
	"errors"
	"fmt"

	"github.com/pgcarpool/pgcarpool/internal/pg/settings"
	"github.com/pgcarpool/pgcarpool/internal/upstream/backend"
)

// Check asks an Own backend's server whether it is still the primary. It also returns the value of backend.LoadedSQL.
func (u *Upstream) Check(ctx context.Context, c *backend.Conn) (loaded string, err error) {
	ctx, cancel := context.WithTimeout(ctx, u.Config().ConnectTimeout)
	defer cancel()
	u.checked.Store(c)
	rows, err := c.QueryPrepared(ctx, "SELECT "+backend.WritableSQL+", "+backend.LoadedSQL)
	if err == nil && u.Config().Standby {
		err = u.checkLag(ctx, c)
	} else if err == nil {
		err = u.followHistory(ctx, c)
	}
	switch {
	case errors.Is(err, context.DeadlineExceeded):
		u.silent.Store(true)
		err = fmt.Errorf("%w: %w", backend.ErrNotPrimary, err)
	case err != nil:
	case c.Generation != u.Generation():
		err = fmt.Errorf("%w: another has taken over", backend.ErrNotPrimary)
	case u.Memory().Contested:
		err = fmt.Errorf("%w: another host has taken writes beside it", backend.ErrNotPrimary)
	case len(rows) != 1 || len(rows[0]) != 3:
		err = backend.ErrShape
	default:
		_, err = u.judge(rows[0][0] == "t", rows[0][1] == "t")
	}
	if err != nil {
		return "", fmt.Errorf("%s: %w", c.Address, err)
	}
	if c.ReadCommitNews(ctx); !u.Config().Standby {
		_, _ = u.sealRun(ctx, c) // a lost backend fails the next check
		u.testify(ctx, c)
		u.listen(ctx, c)
	}
	return rows[0][2], nil
}

// takesLogins reports whether the primary lets a login begin, as it does not in a smart shutdown. The login is one that
// fails before any trigger could fire.
func (u *Upstream) takesLogins(ctx context.Context) bool {
	c, err := u.DialAt(ctx, u.Primary(), u.Own(), backend.Own, settings.Set{}.With("pgcarpool_probe", "on"), func(*backend.Conn) error { return nil })
	if err == nil {
		c.Quit()
	}
	return err == nil || backend.IsLoginRefusal(err)
}
