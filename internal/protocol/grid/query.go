package grid

import (
	"cmp"
	"time"

	"meridian/internal/protocol/wire"
)

// A query is a handler that only reads. One replica runs it, and no log has it. See journal/queries.md.

// MethodMigrate has an instance run the migrations that it has missed, and no handler. A gateway calls it for a query.
const MethodMigrate = "$migrate"

// A Query is one attempt at one. Any attempt may be lost, or run twice.
type Query struct {
	ID       uint64 // no other query of the gateway has it, in any life
	To       ServiceID
	Epoch    Epoch
	Caller   Caller
	Instance []byte // its key, if To is a partition
	Method   []byte
	Body     []byte
}

// Append encodes q.
func (q *Query) Append(b []byte) []byte {
	b = wire.Uint(wire.Uint(wire.Fixed(b, q.ID), q.To), q.Epoch)
	return wire.Bytes(wire.Bytes(wire.Bytes(wire.Bytes(b, q.Caller), q.Instance), q.Method), q.Body)
}

// Read takes the next Query from r.
func (q *Query) Read(r *wire.Reader) {
	*q = Query{r.Fixed(), ServiceID(r.Uint()), Epoch(r.Uint()), r.Bytes(), r.Bytes(), r.Bytes(), r.Bytes()}
}

// A QueryHeader begins a FrameQueries. Any number of Query follow it.
type QueryHeader struct {
	Round uint64 // unless it is 0, the replica answers at once with its Position
	Floor uint64 // the queries are to wait for a state that has this entry
}

// Frame begins a frame with h.
func (h QueryHeader) Frame(b []byte) []byte {
	return wire.Uint(wire.Fixed(append(b, byte(FrameQueries)), h.Round), h.Floor)
}

// ReadQueryHeader takes a FrameQueries without its first byte.
func ReadQueryHeader(r *wire.Reader) QueryHeader { return QueryHeader{r.Fixed(), r.Uint()} }

// A LogEnd is the term and the index of a log's last entry.
type LogEnd struct{ Term, Index uint64 }

// Compare orders logs as Raft's elections do.
func (e LogEnd) Compare(o LogEnd) int {
	return cmp.Or(cmp.Compare(e.Term, o.Term), cmp.Compare(e.Index, o.Index))
}

// A Position is what a replica says of itself in a round.
type Position struct {
	Round uint64
	End   LogEnd
	// Counts says that the replica has been admitted since it started, so its log has every committed entry that it ever acknowledged.
	Counts bool
	Serves bool // it has a state, and that is not far behind
	// OpenCut, from a leader, is a backup's cut of which clients may see the later side: see replica/backuphold.go.
	OpenCut uint64
	// Replicas is the size of its group, which the gateway may not know yet.
	Replicas int
	// Incarnation is the replica's own. It counts only if no Roster has given its seat to another.
	Incarnation Incarnation
	Roster      Roster
}

// Frame encodes p as a FrameResults.
func (p Position) Frame() []byte {
	b := wire.Fixed(append(make([]byte, 0, 40+MaxRosterBytes), byte(FrameResults)), p.Round)
	b = wire.Bool(wire.Bool(wire.Uint(wire.Uint(b, p.End.Term), p.End.Index), p.Counts), p.Serves)
	return p.Roster.Append(wire.Fixed(wire.Uint(wire.Uint(b, p.OpenCut), p.Replicas), uint64(p.Incarnation)))
}

// ReadPosition takes a FrameResults without its first byte. If the round is 0, that has a ResultHeader next, and no Position.
func ReadPosition(r *wire.Reader) Position {
	round := r.Fixed()
	if round == 0 {
		return Position{}
	}
	return Position{round, LogEnd{r.Uint(), r.Uint()}, r.Bool(), r.Bool(), r.Uint(), int(min(r.Uint(), MaxReplicas)), Incarnation(r.Fixed()), ReadRoster(r)}
}

// A ResultHeader names the verified state from which the Results behind it come. It is zero for those that need none.
type ResultHeader struct {
	Index uint64
	Cut   uint64 // the last that the state has passed
}

// Frame begins a FrameResults with h.
func (h ResultHeader) Frame(b []byte) []byte {
	return wire.Uint(wire.Uint(wire.Fixed(append(b, byte(FrameResults)), 0), h.Index), h.Cut)
}

// ReadResultHeader follows ReadPosition.
func ReadResultHeader(r *wire.Reader) ResultHeader { return ResultHeader{r.Uint(), r.Uint()} }

// A QueryStatus says what has become of an attempt at a query.
type QueryStatus uint8

const (
	QueryReplied    QueryStatus = iota
	QueryRejected               // the body says why
	QueryPrivate                // the service is not open to the caller's tenant
	QueryUnmigrated             // the instance must run its migrations first: see MethodMigrate
	QueryMoved                  // the service has left, by the route in the result
	QueryOverQuota              // the service's tenant is near its quota of CPU. The wait is until it no longer is
	QueryBusy                   // the service's queries have waited too long here, or hold too much
	QueryLater                  // this replica is behind, or the service is frozen or has yet to arrive: ask again, and rather another
)

// A Result answers one attempt at a Query.
type Result struct {
	ID     uint64
	Status QueryStatus
	Route  Route
	Wait   time.Duration // to the millisecond
	Body   []byte
}

// Append encodes a.
func (a *Result) Append(b []byte) []byte {
	b = wire.Uint(wire.Uint(wire.Uint(wire.Fixed(b, a.ID), a.Status), a.Route.Owner), a.Route.Epoch)
	return wire.Bytes(wire.Uint(b, a.Wait.Milliseconds()), a.Body)
}

// Read takes the next Result from r.
func (a *Result) Read(r *wire.Reader) {
	a.ID, a.Status, a.Route = r.Fixed(), QueryStatus(r.Uint()), Route{Owner: GroupID(r.Uint()), Epoch: Epoch(r.Uint())}
	a.Wait, a.Body = time.Duration(min(r.Uint(), uint64(MaxSpan.Milliseconds())))*time.Millisecond, r.Bytes()
}
