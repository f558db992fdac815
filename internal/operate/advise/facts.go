package advise

import "cmp"

// longestBlock is the most calls of one statement that a transaction is taken to have, where the samples do not tell.
const longestBlock = 10

// sightings counts the samples in which a waiting session had last run some statement.
type sightings struct {
	alone, inBlock float64
	literal        float64 // those in which its text had values where the statistics have parameters
}

// inBlock returns the share of a statement's calls that run in a transaction block. Only one outside it merges.
func (r *Report) inBlock(st *statement) Share {
	seen, begins := r.seen[st.Key], r.begins[st.Database]
	switch {
	case st.Begins || st.Ends, seen.inBlock > 0 && seen.alone == 0:
		return all
	case seen.alone > 0 && seen.inBlock == 0, seen.inBlock == 0 && r.countsBegins && begins == 0:
		return none
	case begins == 0:
		return unknown
	}
	// Sessions wait longer between transactions than within one, so the samples give only the least.
	least, each := seen.inBlock/max(seen.inBlock+seen.alone, 1), float64(longestBlock)
	if seenBegins := r.seenBegins[st.Database]; seenBegins > 0 && seen.inBlock > 0 {
		each = min(each, 1.5*max(seen.inBlock/seenBegins, 1))
	}
	most := min(1, each*begins/st.Calls)
	return Share{min(least, most/each), most}
}

// planned returns the share of a statement's calls that the server parses and plans.
func (r *Report) planned(st *statement) Share {
	if r.countsPlans {
		share := min(st.Plans/st.Calls, 1)
		return Share{share, share}
	}
	seen := r.seen[st.Key]
	return Share{seen.literal / max(seen.alone+seen.inBlock, 1), 1} // one with parameters may be prepared or not
}

func (r *Report) merges(st *statement) Share {
	judged := cmp.Or(st.like, st)
	switch can := judged.merges() || st.Rides; {
	case !can && (judged.judged || !st.Writes):
		return none
	case !can, r.owning[st.login()]: // nothing of a client merges while it keeps a backend
		return unknown
	}
	return all
}

// Workload returns what the estimate rests on.
func (r *Report) Workload() Workload {
	w, numbers := make(Workload, len(r.statements)), map[[3]string]int{}
	number := func(login [2]string, table string) int {
		key := [3]string{login[0], login[1], table}
		if numbers[key] == 0 {
			numbers[key] = len(numbers) + 1
		}
		return numbers[key]
	}
	for i, st := range r.statements {
		login := st.login()
		if !st.CanLogIn { // it shares the pool of whoever takes it
			login[1] = ""
		}
		w[i] = st.Facts
		w[i].Pool, w[i].Table = number(login, ""), number(login, st.table.String())
		w[i].InBlock, w[i].Planned, w[i].Merges = r.inBlock(st), r.planned(st), r.merges(st)
	}
	return w
}

// price gives each statement its part of the server's present work.
func (r *Report) price() {
	w, g := r.Workload(), Guess{Clients: manyClients, Merging: 0.5, Planning: 0.5}
	t := w.totals(g)
	for i, st := range r.statements {
		st.cost = st.Calls * Measured.direct(&w[i], g, t)
	}
}
