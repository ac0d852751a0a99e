package calls

import (
	"iter"

	"meridian/internal/protocol/wire"
)

// The body of an inquiry lists the numbers of calls, in order. No call has the number 0. That is followed by the Pending.Revivals of
// the calls after it, which is 0 at first.

// AppendInquiry encodes some of the unanswered calls.
func (o *Outgoing) AppendInquiry(b []byte, numbers []uint64) []byte {
	var revivals uint16
	for _, number := range numbers {
		if p := o.Find(number); p.Revivals != revivals {
			b, revivals = wire.Uint(append(b, 0), p.Revivals), p.Revivals
		}
		b = wire.Uint(b, number)
	}
	return b
}

// ReadInquiry yields each call's number, and its Pending.Revivals.
func ReadInquiry(body []byte) iter.Seq2[uint64, uint32] {
	return func(yield func(uint64, uint32) bool) {
		var revivals uint32
		for r := wire.Read(body); r.More(); {
			if number := r.Uint(); number == 0 {
				revivals = uint32(r.Uint())
			} else if !yield(number, revivals) {
				return
			}
		}
	}
}
