package batch

// Rounds orders an upsert's rows, which are sorted by key.
//
// One statement may not touch a key twice, so round n holds each key's nth row. The first
// round takes every lock, in key order, so that batches cannot deadlock each other.
func Rounds[R any](rows []R, sameKey func(a, b R) bool) {
	var repeats []R
	for done := 0; done < len(rows); repeats = repeats[:0] {
		rest := rows[done:]
		done++
		for _, row := range rest[1:] {
			if sameKey(rows[done-1], row) {
				repeats = append(repeats, row)
			} else {
				rows[done] = row
				done++
			}
		}
		copy(rows[done:], repeats)
	}
}
