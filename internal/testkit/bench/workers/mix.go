// Package workers is a whole application of the kind that pgcarpool is made for. Each worker claims a task by its key,
// appends rows to the task's history, sometimes reads them, and finishes the task in a transaction. Every answer is checked.
package workers

import (
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/jackc/pgx/v5"
)

// Mix is what a seed decides.
type Mix struct {
	seed    uint64
	appends int     // a task's mean number
	reads   float64 // the share of tasks that read their history
	payload int     // bytes, on average
	drivers []pgx.QueryExecMode
}

// badShare of the appends are followed by a repeat of their key.
const badShare = 0.01

// Draw returns a seed's mix.
func Draw(seed uint64) Mix {
	random := rand.New(rand.NewPCG(seed, 0))
	m := Mix{seed: seed, appends: 4 + random.IntN(7), reads: float64(10+random.IntN(41)) / 100, payload: 100 + random.IntN(301)}
	m.drivers = slices.Concat(
		slices.Repeat([]pgx.QueryExecMode{pgx.QueryExecModeCacheStatement}, 3+random.IntN(4)),
		slices.Repeat([]pgx.QueryExecMode{pgx.QueryExecModeExec}, 1+random.IntN(2)), // the unnamed statement
		slices.Repeat([]pgx.QueryExecMode{pgx.QueryExecModeSimpleProtocol}, 1+random.IntN(2)),
	)
	return m
}

func (m Mix) String() string {
	prepared := slices.Index(m.drivers, pgx.QueryExecModeExec)
	return fmt.Sprintf("seed %d: %d appends of %d bytes a task, %.0f%% of tasks read them, %d%% of workers prepare",
		m.seed, m.appends, m.payload, 100*m.reads, 100*prepared/len(m.drivers))
}

// run is one turn of a task, from its claim to its finish.
type run struct {
	task int64
	n    int32
}

// workflow returns the run's UUID, which looks random.
func (r run) workflow() (id [16]byte) {
	random := rand.NewPCG(uint64(r.task), uint64(r.n))
	binary.BigEndian.PutUint64(id[:], random.Uint64())
	binary.BigEndian.PutUint64(id[8:], random.Uint64())
	return id
}

// payloadOf returns an event's JSON as the server prints it.
func (m Mix) payloadOf(r run, seq int) string {
	random := rand.New(rand.NewPCG(uint64(r.task)<<20|uint64(r.n), uint64(seq)))
	size := m.payload/4 + random.IntN(m.payload/2)
	data := make([]byte, 0, size+8)
	for len(data) < size {
		data = binary.LittleEndian.AppendUint64(data, random.Uint64())
	}
	return `{"data": "` + hex.EncodeToString(data) + `"}`
}
