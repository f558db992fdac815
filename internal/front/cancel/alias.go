package cancel

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"
)

// A client that has a backend of its own gets that one's process ID in its key. Such an ID names no node, and the secret
// has no bits to spare for one. So a request that bears it goes to all other nodes.

// Alias returns a registered key with a backend's process ID in place of its own. It works until that key is released.
func (r *Registry) Alias(key Key, pid uint32) Key {
	r.mu.Lock()
	defer r.mu.Unlock()
	e := r.entries[key.PID]
	e.alias = pid
	r.entries[key.PID], r.aliases[pid] = e, append(r.aliases[pid], key.PID)
	return Key{PID: pid, Secret: key.Secret}
}

// dropAlias needs r.mu.
func (r *Registry) dropAlias(pid uint32) {
	alias := r.entries[pid].alias
	if r.aliases[alias] = slices.DeleteFunc(r.aliases[alias], func(other uint32) bool { return other == pid }); len(r.aliases[alias]) == 0 {
		delete(r.aliases, alias)
	}
}

func (k Key) isAlias() bool { return k.node() == 0 && k.PID&^forwarded != 0 }

// searchTimeout bounds the search for nodes that have only just started. The requester waits for it, also while a database is stuck.
const searchTimeout = time.Second

// forwardToAll forwards to the nodes that are known, and meanwhile looks for others. The outcome is "" if there is none.
func (r *Registry) forwardToAll(ctx context.Context, key Key) (outcome string) {
	known := r.everyPeer()
	var forwarding, searching sync.WaitGroup
	forwarding.Go(func() { outcome = r.forwardToEach(ctx, known, key) })

	search, stop := context.WithTimeout(ctx, searchTimeout)
	defer stop()
	for _, d := range r.directories {
		searching.Go(func() { _ = d.FindPeers(search) }) // those of the last count remain
	}
	searching.Wait()
	late := r.forwardToEach(ctx, slices.DeleteFunc(r.everyPeer(), func(peer string) bool { return slices.Contains(known, peer) }), key)
	forwarding.Wait()
	return cmp.Or(late, outcome)
}

func (r *Registry) everyPeer() (addresses []string) {
	for id := 1; id <= maxNodeID; id++ {
		addresses = append(addresses, r.known(id)...)
	}
	return slices.Compact(slices.Sorted(slices.Values(addresses)))
}
