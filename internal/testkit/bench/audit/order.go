package audit

import (
	"time"

	"github.com/pgcarpool/pgcarpool/internal/testkit/bench/record"
	"github.com/pgcarpool/pgcarpool/internal/testkit/bench/workload"
)

// orderTicks is the number of steps in which a log's time is compared across clients.
const orderTicks = 1 << 22

// checkRisingIDs checks that IDs rise from each of a client's rows to its next,
// and from any row to those sent after it was acknowledged.
func (a *auditor) checkRisingIDs(log *record.Log) {
	var end time.Duration
	for _, c := range log.Clients {
		if n := len(c.Attempts); n > 0 {
			end = max(end, c.Attempts[n-1].Done)
		}
	}
	tick := max(100*time.Microsecond, end*time.Duration(a.workload.Tables)/orderTicks)

	// answered[table][t] is the highest ID acknowledged before tick t.
	answered := make([][]int64, a.workload.Tables)
	for table := range answered {
		answered[table] = make([]int64, end/tick+2)
	}
	a.eachNewID(log, func(_ record.Token, attempt *record.Attempt, table int32, id int64) {
		highest := &answered[table][attempt.Done/tick+1]
		*highest = max(*highest, id)
	})
	for _, highest := range answered {
		for t := 1; t < len(highest); t++ {
			highest[t] = max(highest[t], highest[t-1])
		}
	}

	own := make([]int64, a.workload.Tables) // the current client's last IDs
	current := -1
	a.eachNewID(log, func(token record.Token, attempt *record.Attempt, table int32, id int64) {
		if token.Client() != current {
			current = token.Client()
			clear(own)
		}
		if earlier := max(own[table], answered[table][attempt.Sent/tick]); id <= earlier {
			a.report.violate(OutOfOrder, token, "has ID %d, but ID %d came before it", id, earlier)
		}
		own[table] = id
	})
}

// eachNewID visits, client by client and in order, the acknowledged attempts that drew their own ID.
func (a *auditor) eachNewID(log *record.Log, visit func(record.Token, *record.Attempt, int32, int64)) {
	for _, c := range log.Clients {
		a.eachNewRow(&a.clients[c.ID], func(token record.Token, attempt *record.Attempt, table int32, row stored) {
			if a.workload.Serial(table) {
				visit(token, attempt, table, row.value)
			}
		})
	}
}

// eachNewRow visits, in order, a client's acknowledged attempts that made a row.
func (a *auditor) eachNewRow(c *client, visit func(record.Token, *record.Attempt, int32, stored)) {
	for n := range c.Attempts {
		attempt, token := &c.Attempts[n], record.NewToken(c.ID, n)
		if attempt.Outcome != record.Acked || c.stored[n].value == 0 {
			continue
		}
		row := a.workload.Sent(token, attempt)
		if a.workload.Conflict(row.Table) == workload.Overwrite {
			if _, shared := a.sharedKey(&row); shared { // it may have the ID and time of an earlier attempt
				continue
			}
		}
		visit(token, attempt, row.Table, c.stored[n])
	}
}

// checkTimes checks that each row's time lies between its send and its reply, and that a client's times rise.
func (a *auditor) checkTimes(c *client, log *record.Log) {
	const rounding = 2 * time.Microsecond
	var counts Report
	var last int64
	a.eachNewRow(c, func(_ record.Token, attempt *record.Attempt, _ int32, row stored) {
		if row.time == 0 {
			return
		}
		counts.Times.Checked++
		if at, slack := time.UnixMicro(row.time).Sub(log.Start), log.Skew+rounding; at < attempt.Sent-slack {
			counts.Times.Early++
		} else if at > attempt.Done+slack {
			counts.Times.Late++
		}
		if row.time <= last {
			counts.Times.Falling++
		}
		last = row.time
	})
	a.report.Add(&counts)
}
