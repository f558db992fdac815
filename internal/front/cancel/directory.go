package cancel

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
)

// Directory knows the other nodes that use one upstream.
type Directory interface {
	// Peers returns the addresses of those with a number. It does no I/O, since a cancel is most wanted when the database is stuck.
	Peers(id int) []string
	// FindPeers brings that up to date. Anyone can have it called, so it must bound its own rate.
	FindPeers(context.Context) error
}

// Consult adds a directory. It must come before the first Cancel.
func (r *Registry) Consult(d Directory) { r.directories = append(r.directories, d) }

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
			if d.FindPeers(ctx) == nil && len(d.Peers(id)) > 0 {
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
