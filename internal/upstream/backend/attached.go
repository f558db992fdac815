package backend

// The packages that use a backend keep their state with it, in types that this one cannot import.

// Local returns the state of the backend's present user. If another kind of user has had it since, that is zero and isNew is set.
func Local[T any](c *Conn) (state *T, isNew bool) { return attached[T](&c.local) }

// Lasting returns the state that outlasts such a change, because no reset of the server's process clears what it describes.
func Lasting[T any](c *Conn) *T {
	state, _ := attached[T](&c.lasting)
	return state
}

func attached[T any](slot *any) (state *T, isNew bool) {
	state, ok := (*slot).(*T)
	if !ok {
		state = new(T)
		*slot = state
	}
	return state, !ok
}
