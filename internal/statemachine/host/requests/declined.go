package requests

import (
	"cmp"

	"github.com/tidwall/btree"
)

// Requests that a full gateway has declined back off together, so by their reviews alone a backlog would go in bursts, with seconds between.
// But a request that ends has made room for another to the same server. So the oldest that is declined is then offered at once.

// A declinedRequest is an entry of the index that finds that one.
type declinedRequest struct {
	server string
	number uint64
}

func (a declinedRequest) less(b declinedRequest) bool {
	return cmp.Or(cmp.Compare(a.server, b.server), cmp.Compare(a.number, b.number)) < 0
}

// index follows a change to whether a request is declined. The index is not saved: it is nil until Successor needs it.
func (t *Table) index(number uint64, declined bool) {
	switch r := t.Find(number); {
	case t.declined == nil || r == nil:
	case declined:
		t.declined.Set(declinedRequest{string(r.Head.Server()), number})
	case t.declined.Len() > 0:
		t.declined.Delete(declinedRequest{string(r.Head.Server()), number})
	}
}

// Successor returns the declined request that is to be reviewed in place of one that ends, or 0.
func (t *Table) Successor(number uint64) (next uint64) {
	if t.declined == nil {
		t.declined = btree.NewBTreeGOptions(declinedRequest.less, btree.Options{NoLocks: true})
		for key, p := range t.progress.All {
			t.index(uint64(key), p.declined)
		}
	}
	if r := t.Find(number); r != nil && t.declined.Len() > 0 {
		server := string(r.Head.Server())
		t.declined.Ascend(declinedRequest{server, 0}, func(d declinedRequest) bool {
			if d.server == server && d.number != number {
				next = d.number
			}
			return d.number == number
		})
	}
	return next
}
