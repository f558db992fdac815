package flush

import (
	"github.com/pgcarpool/pgcarpool/internal/catalog"
	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
)

// A plan does not test the right to a built-in function that it has folded or inlined, and the server keeps it when that right goes.
// No text need name such a function: a cast, a type's input or another built-in function can call it. So a backend's plans last
// only while it hears of no change to any function. It is asked ahead of the rows, to waste no IDs, and behind them, since they may
// have waited for a migration. Plans that are newer than the rows need no question, so constant DDL starves none.

var (
	// listenForFunctions begins such a time, and returns whether the backend can tell its end.
	listenForFunctions = Statement{SQL: "SELECT " + catalog.CountsScansSQL + ", " + catalog.FunctionsQuietSQL, light: true}
	functionsQuiet     = Statement{SQL: "SELECT " + failUnless(catalog.CountsScansSQL+" AND "+catalog.FunctionsQuietSQL, "a function has changed, so this batch will be sent again"), light: true}
	discardPlans       = Statement{SQL: "DISCARD PLANS", light: true}
)

// dropPlans takes a transaction.
func (b *Backend) dropPlans() *failure {
	p, ran := &b.program, &b.ran
	var hears bool
	if p.begin(); !ran.mayNotListen {
		p.query(&listenForFunctions, step{role: forPlans, onRow: func(p *program, _ *step) error {
			hears = len(p.values) > 0 && string(p.values[0]) == "\x01"
			return nil
		}})
	}
	p.call(&discardPlans)
	failure := p.runHarmless()
	if failure != nil && failure.step.role == forPlans && wire.HasCode(failure.err, codeNoRight) {
		ran.mayNotListen = true
		return b.dropPlans()
	}
	ran.listens = failure == nil && hears
	return failure
}

// testPlans queues the question, if the rows may meet plans that are older than they are.
func (p *program) testPlans() {
	if p.backend.ran.serve {
		p.query(&functionsQuiet, step{role: forPlans})
	}
}
