package main

import (
	"github.com/pgcarpool/pgcarpool/internal/merge"
	"github.com/pgcarpool/pgcarpool/internal/session/convoy"
)

// merging shows the console both the writes and the reads.
type merging struct {
	*merge.Engine
	convoys *convoy.Depot
}

func (m merging) Shapes() []merge.ShapeInfo { return append(m.Engine.Shapes(), m.convoys.Shapes()...) }
