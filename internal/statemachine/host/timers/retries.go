package timers

import (
	"encoding/binary"
	"strings"

	"meridian/internal/protocol/grid"
	"meridian/internal/protocol/wire"
	"meridian/internal/statemachine/host/budgets"
	"meridian/internal/statemachine/host/calls"
	"meridian/internal/statemachine/host/record"
	"meridian/internal/storage/store"
)

// A RetryID is the number of the call whose outcome awaits a retry.
type RetryID uint64

func (id RetryID) before(o RetryID) bool { return id < o }

// AppendKey implements record.Key.
func (id RetryID) AppendKey(b []byte) []byte { return wire.Uint(append(b, record.TagRetry), id) }

// BodyKey is the key of the outcome's body, which may be large, and is only in the store.
func (id RetryID) BodyKey() []byte {
	return binary.BigEndian.AppendUint64([]byte{record.TagRetryBody}, uint64(id))
}

// A Retry is an outcome whose handler has failed. Its call is no longer unanswered, so no inquiry names it, and no other outcome
// can take its place.
type Retry struct {
	calls.Pending
	Status    grid.Status
	BodyBytes int
	Failure   *Failure
}

func (r Retry) due() (at, askedFor grid.Time, _ *Failure) { return 1, 1, r.Failure }

// Charge returns the memory that the outcome is charged.
func (r Retry) Charge(RetryID) int { return budgets.CallBytes + len(r.Note) + r.Failure.charge() }

// AppendValue implements record.Value.
func (r Retry) AppendValue(b []byte) []byte {
	return r.Pending.AppendValue(r.Failure.append(wire.Uint(wire.Uint(b, r.Status), r.BodyBytes)))
}

// Retries are one service's outcomes that await a retry.
type Retries struct {
	bodyBytes int64
	total     *int64
	putOff    int
	schedule[RetryID, Retry]
}

// Init prepares an empty table. The service counts its chances: see Failure.
func (rs *Retries) Init(space *record.Space, account *budgets.Account, chances *uint64) {
	rs.init(space, account, budgets.Retries, chances)
	rs.counted = func(id RetryID, r Retry, sign int) {
		r.CountForInstance(account, sign*r.Charge(id))
		rs.bodyBytes += int64(sign * r.BodyBytes)
		*rs.total += int64(sign * r.BodyBytes)
		if r.Failure != nil && strings.HasPrefix(r.Failure.Reason, FullDisks) {
			rs.putOff += sign
		}
	}
}

// FullDisks begins the Reason of an outcome that full disks have put off.
const FullDisks = "the group's disks are full: "

// PutOff counts those.
func (rs *Retries) PutOff() int { return rs.putOff }

// CountIn names a further counter of their bodies.
func (rs *Retries) CountIn(total *int64) { rs.total = total }

// BodyBytes returns the size of their bodies.
func (rs *Retries) BodyBytes() int64 { return rs.bodyBytes }

// Restore takes a pair with record.TagRetry. An empty sum means that the key is gone.
func (rs *Retries) Restore(key, value []byte, sum store.Sum) {
	k, v := wire.Read(key[1:]), wire.Read(value)
	rs.restore(RetryID(k.Uint()), ReadRetry(&v), sum)
}

// ReadRetry reads what AppendValue wrote.
func ReadRetry(r *wire.Reader) Retry {
	return Retry{Status: grid.Status(r.Uint()), BodyBytes: int(r.Uint()), Failure: readFailure(r), Pending: calls.ReadPending(r)}
}
