package flush

import (
	"encoding/binary"

	"pgcarpool/internal/batch"
	"pgcarpool/internal/wire"
)

// pipeline is the messages of a Mixed, and how far the server has answered them.
// It prepares statements on the way, so a first use costs no round trip.
type pipeline struct {
	backend *Backend
	steps   []step
	next    int  // the step that the server is at
	bound   bool // its Bind has succeeded
	rows    int  // that it has returned
	misfit  bool // a row or a tag was wrong. If DDL is the reason, the check will fail.

	bind   wire.Bind
	arrays [3][]byte
}

// step is a Parse, or a Bind with its Execute.
type step struct {
	parses *Statement
	item   *Item // nil for a statement of our own
	index  int   // of the item, or NoSuspect
	stamps bool  // it runs the watcher's statement
}

func (b *Backend) newPipeline() *pipeline {
	p := &b.pipeline
	p.backend, p.steps, p.next, p.bound, p.rows, p.misfit = b, p.steps[:0], 0, false, 0, false
	b.out = b.appendEvictions(b.out[:0]) // first, where no error can make the server skip them
	return p
}

// prepare returns s as it will be prepared when the server has got that far.
func (p *pipeline) prepare(s *Statement, index int) *prepared {
	b := p.backend
	there := b.use(s)
	if there == nil {
		there = b.add(s)
		b.out = wire.AppendParse(b.out, there.name, s.SQL, s.Params)
		p.steps = append(p.steps, step{parses: s, index: index})
	}
	return there
}

// call queues a statement of our own.
func (p *pipeline) call(s *Statement, params ...[]byte) {
	there := p.prepare(s, batch.NoSuspect)
	p.backend.out = appendCall(p.backend.out, there, params...)
	p.steps = append(p.steps, step{index: batch.NoSuspect})
}

func (p *pipeline) insert(it *Item, index int) {
	it.Row.reset(Skipped, it.Form.plan)
	there := p.prepare(&it.Form.statement, index)
	if it.ParseOnly {
		return
	}
	bind := wire.Bind{Statement: there.name, Params: p.bind.Params[:0], ParamFormats: p.bind.ParamFormats[:0], ResultFormats: p.bind.ResultFormats[:0]}
	for _, param := range it.Params {
		bind.Params, bind.ParamFormats = append(bind.Params, param.Bytes), append(bind.ParamFormats, param.Format)
	}
	for i := range it.Form.columns {
		bind.ResultFormats = append(bind.ResultFormats, it.Formats.At(i))
	}
	for range it.Form.plan.Sequences {
		bind.ResultFormats = append(bind.ResultFormats, wire.Binary)
	}
	p.backend.out = wire.AppendExecute(bind.Append(p.backend.out), "", 0)
	p.steps = append(p.steps, step{item: it, index: index})
	clear(bind.Params)
	p.bind = bind
}

// run adds the Sync, and is then like Backend.send.
func (p *pipeline) run() (sent bool, err error) {
	b := p.backend
	b.out = wire.AppendSync(b.out)
	sent, err = b.send(true, p.handle)
	for _, skipped := range p.steps[p.next:] {
		if skipped.parses != nil {
			b.forget(skipped.parses)
		}
	}
	return sent, err
}

func (p *pipeline) atCommit() bool { return p.next == len(p.steps) }

// handle takes a reply. Anything that does not add up is an error, and makes the flush uncertain.
func (p *pipeline) handle(typ byte, body []byte) error {
	switch typ {
	case wire.MsgNoticeResponse:
		if p.atCommit() {
			return commitWarning(body)
		}
		return nil
	case wire.MsgParseComplete, wire.MsgBindComplete, wire.MsgDataRow, wire.MsgCommandComplete:
	default:
		return nil
	}
	if p.atCommit() || (typ == wire.MsgParseComplete) != (p.steps[p.next].parses != nil) {
		return errMismatch
	}
	switch it := p.steps[p.next].item; {
	case typ == wire.MsgBindComplete:
		p.bound = true
		return nil
	case typ == wire.MsgDataRow && it != nil:
		return p.row(it, body)
	case typ == wire.MsgDataRow && p.steps[p.next].stamps:
		return p.stamp(body)
	case typ == wire.MsgDataRow:
		return nil
	case it != nil:
		p.complete(it, body)
	}
	p.next, p.bound, p.rows = p.next+1, false, 0
	return nil
}

func (p *pipeline) stamp(body []byte) (err error) {
	b := p.backend
	if b.values, err = wire.DecodeDataRow(b.values[:0], body); err != nil || len(b.values) == 0 {
		return errMismatch
	}
	b.watcher.saw(b.values[0])
	return nil
}

// row takes a returned row.
func (p *pipeline) row(it *Item, body []byte) (err error) {
	b, row, asked := p.backend, it.Row, it.Form.columns
	p.rows++
	if b.values, err = wire.DecodeDataRow(b.values[:0], body); err != nil {
		return err
	}
	if len(b.values) != asked+len(row.Sequences) {
		p.misfit = true
		return nil
	}
	if asked > 0 {
		row.Reply = wire.AppendDataRow(row.Reply, b.values[:asked])
	}
	for i, drawn := range b.values[asked:] {
		if row.Readable[i] = len(drawn) == 8; row.Readable[i] {
			row.Sequences[i] = int64(binary.BigEndian.Uint64(drawn))
		}
	}
	return nil
}

// complete takes the tag of an item's statement.
func (p *pipeline) complete(it *Item, tag []byte) {
	plan, want := it.Form.plan, 0
	switch {
	case string(tag) == "INSERT 0 1\x00":
		it.Row.Fate, want = Stored, min(1, it.Form.columns+len(plan.Sequences))
	case string(tag) != "INSERT 0 0\x00":
		p.misfit = true
	case !plan.SkipIsAnswer || len(plan.Sequences) > 0: // a skipped row does not tell what it drew
		it.Row.Fate = TurnedAway
	}
	p.misfit = p.misfit || p.rows != want
}
