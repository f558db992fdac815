package auth

import "context"

// CanLookUp tries the password look-up on the proxy's own role. It reports
// whether a look-up is available, which clients need in order to use SCRAM.
func (g *Gate) CanLookUp(ctx context.Context) (bool, error) {
	found, err := g.live.lookUp(ctx, g.db.Own().User)
	return found.available, err
}
