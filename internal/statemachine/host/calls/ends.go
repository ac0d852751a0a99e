package calls

import (
	"slices"

	"meridian/internal/statemachine/host/budgets"
)

// Calls from and to instances are numbered, ordered and answered as calls between their partitions, which keeps each pair's order.
// If either end is a partition, the call's Note ends with the keys of both, and then with their two lengths.

// Ends are the keys of the instances at both ends of a call. A plain service has none.
type Ends struct{ From, To []byte }

// NoteEnds adds them to a call.
func (p *Pending) NoteEnds(e Ends) {
	p.Note = slices.Concat(p.Note, e.From, e.To, []byte{byte(len(e.From)), byte(len(e.To))})
}

// Ends is for a call that has a partition at either end. It also returns the call's context.
func (p *Pending) Ends() (_ Ends, context []byte) {
	rest := p.Note[p.Handler:]
	n := len(rest) - 2
	if n < 0 || int(rest[n])+int(rest[n+1]) > n { // only a forged revival can have brought that
		return Ends{}, nil
	}
	to := n - int(rest[n+1])
	from := to - int(rest[n])
	return Ends{rest[from:to], rest[to:n]}, rest[:from:from]
}

// DropEnds undoes NoteEnds, for a call that no longer has a partition at either end.
func (p *Pending) DropEnds() {
	_, context := p.Ends()
	p.Note = p.Note[:int(p.Handler)+len(context)]
}

// CountForInstance counts a partition's call in or out of its instance's holding.
func (p *Pending) CountForInstance(a *budgets.Account, bytes int) {
	if a.Divided() {
		p.countFor(a, bytes) // apart, so that the test is inlined
	}
}

func (p *Pending) countFor(a *budgets.Account, bytes int) {
	ends, _ := p.Ends()
	a.CountFor(string(ends.From), 0, bytes)
}

// IgnoreOutcome is for a call of an instance that has been destroyed.
func (o *Outgoing) IgnoreOutcome(number uint64) {
	p := o.pending.Edit(pendingKey(number))
	ends, _ := p.Ends()
	p.Handler, p.Note, p.Serves = 0, nil, 0
	p.NoteEnds(ends)
}
