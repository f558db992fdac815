package cancel

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/recent"
)

// searchGap keeps a flood of false keys from keeping a server busy.
const searchGap = 50 * time.Millisecond

// Directory knows the other nodes that use one upstream.
type Directory interface {
	// Peers returns the addresses of those with a number. It does no I/O, since a cancel is most wanted when the database is stuck.
	Peers(id int) []string
	// FindPeers brings that up to date.
	FindPeers(context.Context) error
}

// directory shares one search among all who wait for it.
type directory struct {
	Directory
	searches recent.Cache[struct{}, struct{}]
}

// Consult adds a directory. It must come before the first Cancel.
func (r *Registry) Consult(given Directory) {
	d := &directory{Directory: given}
	d.searches.MaxAge, d.searches.Capacity = time.Minute, 1
	d.searches.Load = func(struct{}) (struct{}, error) {
		time.Sleep(searchGap)
		return struct{}{}, d.FindPeers(context.Background()) // the pool bounds its time
	}
	r.directories = append(r.directories, d)
}

// known returns where the other nodes with a number are. Two that start at one moment may have drawn the same.
func (r *Registry) known(id int) (addresses []string) {
	if listed, ok := r.cfg.Peers[id]; ok && id != r.NodeID() {
		return []string{listed}
	}
	for _, d := range r.directories {
		addresses = append(addresses, d.Peers(id)...)
	}
	return slices.Compact(slices.Sorted(slices.Values(addresses)))
}

// search is known for a node that may only just have started.
func (r *Registry) search(ctx context.Context, id int) []string {
	ctx, stop := context.WithTimeout(ctx, forwardTimeout)
	defer stop()
	var searching sync.WaitGroup
	for _, d := range r.directories {
		searching.Go(func() {
			if _, err := d.searches.GetSince(ctx, struct{}{}, time.Now()); err == nil && len(d.Peers(id)) > 0 {
				stop()
			}
		})
	}
	searching.Wait()
	return r.known(id)
}

// NodeID returns the number in this node's keys.
func (r *Registry) NodeID() int {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.id
}

// Avoid draws another number if this node's is taken, unless that was given or is in a key.
func (r *Registry) Avoid(taken []int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.cfg.NodeID != 0 || len(r.entries) > 0 || !slices.Contains(taken, r.id) {
		return
	}
	for _, i := range rand.Perm(maxNodeID) {
		if !slices.Contains(taken, i+1) {
			r.id = i + 1
			return
		}
	}
}
