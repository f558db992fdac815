package notify

import "slices"

// A burst waits in the server's queue, as it does for a direct listener, where that holds up nobody else.

// awaitRoom waits while a notification of some size would end a listener. It releases the hub's lock meanwhile.
func (f *feed) awaitRoom(channel []byte, size int) {
	for f.wouldOverflow(channel, size) && !f.isAwaited() && f.hub.ctx.Err() == nil {
		f.resting = true
		f.hub.changed.Wait()
	}
	f.resting = false
}

func (f *feed) wouldOverflow(channel []byte, size int) bool {
	if c := f.channels[string(channel)]; c != nil {
		for s := range c.active {
			if s.backlog+size > f.hub.clientLimit {
				return true
			}
		}
	}
	return false
}

// isAwaited reports whether a member has nothing left to take, or needs an answer.
func (f *feed) isAwaited() bool {
	for s := range f.members {
		if len(s.queue) == 0 {
			return true
		}
	}
	return slices.ContainsFunc(f.requests, func(r *request) bool { return !r.pulses })
}
