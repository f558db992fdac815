package batch

import "slices"

// Rounds orders an upsert's rows, and returns the index at which each round ends.
//
// One statement may not touch a key twice, so round n holds each key's nth row.
// The first round takes every lock, in key order, so that batches cannot
// deadlock each other.
func Rounds[R any](rows []R, compareKeys func(a, b R) int) (ends []int) {
	slices.SortStableFunc(rows, compareKeys)
	var repeats []R
	for done := 0; done < len(rows); repeats = repeats[:0] {
		rest := rows[done:]
		done++
		for _, row := range rest[1:] {
			if compareKeys(rows[done-1], row) == 0 {
				repeats = append(repeats, row)
			} else {
				rows[done] = row
				done++
			}
		}
		copy(rows[done:], repeats)
		ends = append(ends, done)
	}
	return ends
}
