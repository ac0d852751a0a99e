package host

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"iter"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	apiv1 "meridian/api/v1"
	"meridian/internal/protocol/grid"
	"meridian/internal/statemachine/host/calls"
	"meridian/internal/statemachine/host/instances"
	"meridian/internal/statemachine/host/record"
	"meridian/internal/statemachine/host/tickets"
	"meridian/internal/statemachine/host/timers"
	"meridian/internal/statemachine/host/topics"
)

// This file answers "meridian inspect". It runs between two entries, so a page reads less than one handler may.
const (
	defaultListed  = 100
	maxListed      = 1000
	maxListedBytes = 1 << 20
	defaultExcerpt = 64
)

// A listing is a request for a page of one service's lists.
type listing struct {
	*service
	key                 string // of the instance that is meant, if one is
	from                []byte
	limit, excerptBytes int
}

// listContents returns nil unless the service runs here.
func (h *Host) listContents(id grid.ServiceID, q *apiv1.InspectRequest) *apiv1.InspectResponse {
	if _, runs := h.SpaceOf(id); !runs {
		return nil
	}
	l := listing{h.rows[id].service, grid.InstanceKey(q.GetAddress()), q.GetFrom(), min(cmp.Or(int(q.GetLimit()), defaultListed), maxListed), cmp.Or(int(q.GetValueBytes()), defaultExcerpt)}
	if !l.partition {
		l.key = ""
	}
	wanted := func(list apiv1.InspectRequest_List) bool { return cmp.Or(q.GetList(), list) == list }
	page := &apiv1.InspectResponse{Group: uint32(h.env.Group), Module: slices.Clone(l.module[:]), Waiting: l.waiting()}
	if h.rows[id].Revivals > 0 || l.phase() == awaitingImport {
		page.Revival = string(l.phase())
	}
	if wanted(apiv1.InspectRequest_LIST_KEYS) {
		page.Keys = l.listKeys(q.GetPrefix())
	}
	if wanted(apiv1.InspectRequest_LIST_TIMERS) {
		page.Timers = l.listTimers()
	}
	if wanted(apiv1.InspectRequest_LIST_CALLS) {
		page.Calls = l.listCalls()
	}
	if wanted(apiv1.InspectRequest_LIST_REPLIES) {
		page.Replies = l.listReplies()
	}
	if q.GetList() == apiv1.InspectRequest_LIST_MIGRATIONS && l.partition {
		l.describeMigrations(page)
	}
	return page
}

func (l listing) listKeys(prefix []byte) *apiv1.InspectResponse_Keys {
	page, read := &apiv1.InspectResponse_Keys{Total: l.data.Keys, Bytes: l.data.Bytes}, 0
	own := []byte{record.TagData}
	if l.key != "" {
		value, _ := l.records.Get(instances.HeadKey(own, l.key))
		head, _ := instances.ReadHead(value)
		own, page.Total, page.Bytes = head.Prefix(own, l.key), head.Keys, head.Bytes
	}
	from := slices.Concat(own, []byte(max(string(prefix), string(l.from))))
	l.records.Scan(from, instances.EndOf(nil, own), func(key, value []byte) bool {
		if key = key[len(own):]; !bytes.HasPrefix(key, prefix) {
			return false
		} else if topics.Owns(key) { // they come last
			if l.partition && l.key == "" {
				owner, _, _ := bytes.Cut(key, []byte{0})
				page.Next = slices.Concat(owner, []byte{1})
			}
			return false
		} else if len(page.Items) == l.limit || read >= maxListedBytes {
			page.Next = slices.Clone(key)
			return false
		}
		page.Items, read = append(page.Items, &apiv1.StoredPair{Key: slices.Clone(key), Value: l.excerpt(value)}), read+len(key)+len(value)
		return true
	})
	return page
}

func (l listing) listTimers() *apiv1.InspectResponse_Timers {
	page, own := new(apiv1.InspectResponse_Timers), ""
	if l.key != "" {
		own = string(instances.HeadKey(nil, l.key))
	}
	names, next := lowest(string(l.from), l.limit, func(yield func(string) bool) {
		for name := range l.timers.All {
			if text, meant := strings.CutPrefix(name.Text, own); meant && name.Ticket == 0 {
				page.Total++
				yield(text)
			}
		}
	})
	for _, name := range names {
		timer := l.describeTimer(timers.Name{Text: own + name})
		timer.Name, page.Items = []byte(name), append(page.Items, timer)
	}
	page.Next = []byte(next)
	return page
}

func (l listing) listCalls() *apiv1.InspectResponse_Calls {
	page := new(apiv1.InspectResponse_Calls)
	numbers, next := l.lowestNumbers(func(yield func(uint64) bool) {
		consider := func(number uint64, p *calls.Pending) {
			if l.key == "" || makes(l.key, p) {
				page.Total++
				yield(number)
			}
		}
		for number, p := range l.outgoing.All {
			consider(number, p)
		}
		for id, r := range l.retries.All {
			consider(uint64(id), &r.Pending)
		}
	})
	for _, number := range numbers {
		call, p := &apiv1.OpenCall{Number: number}, l.outgoing.Find(number)
		if r := l.retries.Find(timers.RetryID(number)); r != nil {
			p, call.Failure = &r.Pending, describeFailure(r.Failure)
		}
		ends, context := l.ends(p)
		call.Callee, call.OnOutcome, call.Context = grid.InstanceAddress(l.shard.host.rows[p.Callee].Address, ends.To), slices.Clone(p.Note[:p.Handler]), l.excerpt(context)
		page.Items = append(page.Items, call)
	}
	page.Next = next
	return page
}

func (l listing) listReplies() *apiv1.InspectResponse_Replies {
	page := &apiv1.InspectResponse_Replies{}
	numbers, next := l.lowestNumbers(func(yield func(uint64) bool) {
		for id, t := range l.tickets.All {
			if l.key != "" && l.tickets.Owner(id) != l.key {
				continue
			}
			if page.Total++; l.overdue(t, l.shard.env.Now) {
				page.Overdue++
			}
			yield(uint64(id))
		}
	})
	for _, number := range numbers {
		reply := &apiv1.DeferredReply{Ticket: number, Timeout: l.describeTimer(timers.Name{Ticket: tickets.ID(number)})}
		t := l.tickets.Find(tickets.ID(number))
		if reply.Age = durationpb.New(l.ticketAge(t, l.shard.env.Now)); !t.IsClient() {
			reply.Caller = l.shard.host.rows[t.Service].Address
		}
		page.Items = append(page.Items, reply)
	}
	page.Next = next
	return page
}

func (l listing) lowestNumbers(all iter.Seq[uint64]) (numbers []uint64, next []byte) {
	from, _ := binary.Uvarint(l.from)
	numbers, following := lowest(from, l.limit, all)
	if following != 0 {
		next = binary.AppendUvarint(nil, following)
	}
	return numbers, next
}

// lowest returns, in order, the n lowest keys from one on, and the key after those or else zero. It goes through all, and sorts few.
func lowest[K cmp.Ordered](from K, n int, all iter.Seq[K]) (keys []K, next K) {
	full := false
	cut := func() {
		if slices.Sort(keys); len(keys) > n {
			keys, next, full = keys[:n+1], keys[n], true
		}
	}
	for key := range all {
		if key >= from && (!full || key < next) {
			if keys = append(keys, key); len(keys) > 2*n {
				cut()
			}
		}
	}
	cut()
	return keys[:min(len(keys), n)], next
}

func (l listing) excerpt(b []byte) *apiv1.Excerpt {
	return &apiv1.Excerpt{Start: slices.Clone(b[:min(len(b), l.excerptBytes)]), Size: uint32(len(b))}
}

func (l listing) describeTimer(name timers.Name) *apiv1.Timer {
	t := l.timers.Find(name)
	if t == nil {
		return nil
	}
	return &apiv1.Timer{
		Name: []byte(name.Text), Due: timestamppb.New(time.Unix(0, int64(t.At))), Method: slices.Clone(t.Method), Body: l.excerpt(t.Body), Failure: describeFailure(t.Failure),
	}
}

func describeFailure(f *timers.Failure) *apiv1.HandlerFailure {
	if f == nil {
		return nil
	}
	return &apiv1.HandlerFailure{Tries: uint32(f.Tries), Reason: strings.ToValidUTF8(f.Reason, "?")}
}
