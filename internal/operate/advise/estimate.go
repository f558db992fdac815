package advise

// The model is of a server whose CPU is the limit. Its figures are in milliseconds, and come from the measurements in
// docs/performance.md. journal/advice.md has its check against measured runs.
const (
	perCall   = 0.05 // what a statement costs outside its execution, which the statistics leave out
	perCommit = 0.15 // the same for a commit that has written

	fewBegins = 0.01 // for each call: too few to matter
)

// outlook is one end of the range.
type outlook struct {
	mergedGain  float64 // at most
	mergedShare float64 // of its execution time that a merged row still costs
	readShare   float64 // of perCall that a merged read still costs
	passedRate  float64 // of work that passes through, over that of direct connections
	unsure      float64 // the share of a statement's calls that runs alone, if that is not known
}

var (
	worst = outlook{mergedGain: 2.5, mergedShare: 1, readShare: 1, passedRate: 0.4, unsure: 0}
	best  = outlook{mergedGain: 8, mergedShare: 0.25, readShare: 0.2, passedRate: 1, unsure: 1}
)

// place is where a statement runs. Only one outside a transaction merges.
type place uint8

const (
	unsure place = iota
	alone
	inTransaction
)

func (r *Report) placeOf(st *statement) place {
	switch {
	case st.seenInTransaction && !st.seenAlone:
		return inTransaction
	case !st.seenInTransaction && (st.seenAlone || r.countsBegins && r.begins[st.login()] <= st.Calls*fewBegins):
		return alone
	}
	return unsure
}

// cost is the time that the server has spent on a statement.
func (r *Report) cost(st *statement) float64 {
	var commits float64
	if begins := r.begins[st.login()]; st.Writes && r.placeOf(st) == inTransaction && begins > 0 {
		commits = min(1, begins/r.writes[st.login()])
	} else if st.Writes {
		commits = 1
	}
	return st.Millis + st.Calls*(perCall+commits*perCommit)
}

// gain is how many times today's highest rate a node would allow.
func (r *Report) gain(o outlook) float64 {
	var before, after float64
	for _, st := range r.statements {
		cost, merged := r.cost(st), 0.0
		if st.merges() || st.rides {
			merged = [...]float64{unsure: o.unsure, alone: 1, inTransaction: 0}[r.placeOf(st)]
		} else if !st.judged && st.Writes && r.placeOf(st) != inTransaction {
			merged = o.unsure
		}
		if r.owning[st.login()] { // nothing of a client merges while it keeps a backend
			merged *= o.unsure
		}
		mergedCost := max(cost/o.mergedGain, st.Millis*o.mergedShare)
		if st.rides {
			mergedCost = st.Millis + st.Calls*perCall*o.readShare
		}
		before += cost
		after += merged*mergedCost + (1-merged)*cost/o.passedRate
	}
	return before / after
}
