package main

import (
	"github.com/pgcarpool/pgcarpool/internal/merge"
	"github.com/pgcarpool/pgcarpool/internal/session/convoy"
)

// merging shows the console both the writes and the reads.
type merging struct {
	*merge.Engine
	convoys *convoy.Depot
	standby bool
}

func (m merging) SetMergingOff(tables []string) {
	if m.convoys.SetOff(tables); m.standby { // each write gets the server's refusal
		tables = []string{""}
	}
	m.Engine.SetMergingOff(tables)
}

func (m merging) Shapes() []merge.ShapeInfo { return append(m.Engine.Shapes(), m.convoys.Shapes()...) }
