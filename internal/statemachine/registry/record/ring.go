package record

import (
	"cmp"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"meridian/internal/platform/limits"
	"meridian/internal/protocol/control"
	"meridian/internal/protocol/wire"
)

// smallShare is the part of a Ring below which an account counts as small: one in so many.
const smallShare = 16

// A Ring bounds the records of one space, which all accounts add to. When it is full, it forgets the oldest record of:
//
//   - the operators, if they have more than all others together;
//   - or else the account that has most;
//   - but if even that one is small, the account that has the oldest record of all, provided that this is stale. Otherwise what
//     thousands of accounts have left behind would leave next to nothing for one that is busy now.
//
// Within the account it takes the topic that has most, so repeating one kind of request doesn't wipe out the other kinds.
type Ring struct {
	Store
	Space      byte
	Queues     *[]*Queue // by account and topic; part of the State
	MaxRecords *limits.Entries
	MaxBytes   *limits.DiskBytes // or nil
	StaleAfter *limits.Duration
}

// Add stores a record at a reading of the registry's clock, and forgets others beyond the bounds. The topic must not be empty.
func (r Ring) Add(account, topic string, key []byte, m proto.Message, clock int64) {
	*r.Queues = slices.DeleteFunc(*r.Queues, func(q *Queue) bool { return q.Records == 0 }) // an earlier build's may be empty
	i, found := slices.BinarySearchFunc(*r.Queues, account, func(q *Queue, account string) int {
		return cmp.Or(cmp.Compare(q.Account, account), cmp.Compare(q.Topic, topic))
	})
	if !found {
		*r.Queues = slices.Insert(*r.Queues, i, &Queue{Account: account, Topic: topic, OldestAt: clock})
	}
	q, encoded := (*r.Queues)[i], control.Append(nil, m)
	q.Last, q.Records, q.Bytes = q.Last+1, q.Records+1, q.Bytes+int64(len(encoded))
	r.PutBytes(key, encoded)
	r.Put(r.placeKey(q, q.Last), &Place{Key: key, Bytes: int64(len(encoded)), At: clock})
	for size := r.excess(); size != nil; size = r.excess() {
		if !r.forgetOldest(largestTopic(r.givesWay(size, clock), size)) {
			return // the store has failed, and says so itself
		}
	}
}

// A measure is the size of a queue, in records or in bytes.
type measure func(*Queue) int64

func inRecords(q *Queue) int64 { return int64(q.Records) }
func inBytes(q *Queue) int64   { return q.Bytes }

func (size measure) of(queues []*Queue) (sum int64) {
	for _, q := range queues {
		sum += size(q)
	}
	return sum
}

// excess returns the measure by which the ring has too much, or nil.
func (r Ring) excess() measure {
	switch {
	case r.MaxRecords.Exceeded(uint64(measure(inRecords).of(*r.Queues))):
		return inRecords
	case r.MaxBytes != nil && r.MaxBytes.Exceeded(measure(inBytes).of(*r.Queues)):
		return inBytes
	}
	return nil
}

// givesWay returns the queues of the account that has to, or just the one that is stalest.
func (r Ring) givesWay(size measure, clock int64) (largest []*Queue) {
	total, most := size.of(*r.Queues), int64(0)
	var stalest *Queue
	for rest := *r.Queues; len(rest) > 0; {
		n := 1
		for n < len(rest) && rest[n].Account == rest[0].Account {
			n++
		}
		account, held := rest[:n], size.of(rest[:n])
		if rest = rest[n:]; account[0].Account == "" {
			if 2*held > total {
				return account
			}
			continue
		}
		if held > most {
			largest, most = account, held
		}
		for _, q := range account {
			if stalest == nil || q.OldestAt < stalest.OldestAt {
				stalest = q
			}
		}
	}
	if most*smallShare < total && r.StaleAfter.Reached(time.Duration(clock-stalest.OldestAt)) {
		return []*Queue{stalest}
	}
	return largest
}

func largestTopic(account []*Queue, size measure) *Queue {
	if account[0].Topic == "" { // these are older than all the rest
		return account[0]
	}
	return slices.MaxFunc(account, func(a, b *Queue) int { return cmp.Compare(size(a), size(b)) })
}

func (r Ring) forgetOldest(q *Queue) bool {
	place, ok := r.oldest(q)
	if !ok {
		return false
	}
	r.Delete(place.Key)
	r.Delete(r.placeKey(q, q.Last-q.Records+1))
	if q.Records, q.Bytes = q.Records-1, q.Bytes-place.Bytes; q.Records == 0 {
		*r.Queues = slices.DeleteFunc(*r.Queues, func(other *Queue) bool { return other == q })
		return true
	}
	place, ok = r.oldest(q)
	q.OldestAt = place.At
	return ok
}

// oldest also reads a queue from before there were accounts. Its audit records have no places, and its memos' places are bare keys.
func (r Ring) oldest(q *Queue) (*Place, bool) {
	number, place := q.Last-q.Records+1, new(Place)
	switch {
	case q.Topic != "":
		return place, r.Get(r.placeKey(q, number), place)
	case r.Space == AuditKeys:
		return &Place{Key: Key(AuditKeys, number)}, true
	}
	key, ok := r.GetBytes(r.placeKey(q, number))
	if !ok {
		return place, false
	}
	memo, _ := r.GetBytes(key)
	return &Place{Key: key, Bytes: int64(len(memo))}, true
}

func (r Ring) placeKey(q *Queue, number uint64) []byte {
	key := Key(PlaceKeys, uint64(r.Space), number)
	if q.Topic == "" {
		return key
	}
	return append(wire.Bytes(key, q.Account), q.Topic...)
}
