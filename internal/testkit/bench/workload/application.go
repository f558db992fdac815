package workload

import "math/rand/v2"

// Application is the Form of a whole application: dozens of tables, some with triggers, and a third of reads and transactions.
const Application = "application"

// drawApplication deals the forms to the tables, so that the seed decides which are busy. The form touched does not merge.
func (w *Workload) drawApplication() (drawn []*form) {
	w.Tables, w.Workflows, w.Selects, w.Transactions = 36, 20_000, 0.28, 0.07
	names := []string{"returning", Drawn, Drawn, Drawn, "wide", "nothing", "upsert", "heartbeat", "heartbeat", "computed", "audited", "touched"}
	random := rand.New(rand.NewPCG(mix(w.Seed), w.Seed))
	for len(drawn) < w.Tables {
		for _, i := range random.Perm(len(names)) {
			if names[i] == Drawn {
				drawn = append(drawn, drawForm(random))
			} else {
				drawn = append(drawn, forms[names[i]])
			}
		}
	}
	w.drawSessions(random)
	return drawn
}
