//go:build race

package session

// The race detector makes sync.Pool drop items at random.
const raceEnabled = true
