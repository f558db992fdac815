package form

import "sync/atomic"

// Counts are what the console shows of the forms that have one text. Times are sums over reads, in nanoseconds.
type Counts struct {
	Merged, Convoys, Replayed, Passed atomic.Int64
	Waited, Rode                      atomic.Int64
	Latest                            atomic.Pointer[Form]
}
