package bench

import (
	"iter"
	"math"
	"slices"
	"sync"
	"time"

	"meridian/internal/testing/history"
	"meridian/internal/testing/workload"
)

// Bounds on what a recorder keeps, in cells of four bytes.
const (
	maxPeaks    = 32 << 20
	maxTrace    = 60 << 20
	traceChunk  = 16 << 10
	finestSlot  = 10 * time.Millisecond
	traceHeader = 5 // cells: when it was due in its second, its wait, its caller, how many callees follow, and its lateness

	// notSampled is set beside the number of callees of a burst that is traced only so that it can be explained.
	notSampled = 1 << 31
)

// A recorder keeps the waits of one generator, by when they fell due.
//
// Most figures depend on which services moved and when, and that is known only afterwards. So it keeps
// enough to answer any such question: each movable service's longest wait in each slot of time, which is
// exact, and a trace of who took part in each burst, which in a very large run is a random sample.
// Beside the sample it traces each burst that is the slowest of its second so far, or a movable service's.
type recorder struct {
	duration time.Duration // of the traffic
	slot     time.Duration
	column   []int32 // of each service in peaks, or -1
	columns  int
	sample   float64 // the share of bursts that are traced

	mu     sync.Mutex
	blocks []BlockSeconds
	peaks  []uint32     // microseconds, by slot and then column
	tops   []uint32     // the same by second, with a last column for all services
	trace  [][][]uint32 // chunks, by second
	lately Second       // by when the outcome came, for the live view
	last   time.Duration
	ends   outcomeTimes
	usual  usualBursts
}

// BlockSeconds is what became of the calls of one block of traffic, second by second.
type BlockSeconds struct {
	Due  []Second   `json:"due"`  // by when the calls fell due
	Came []Outcomes `json:"came"` // by when their outcomes came, until the last
}

func (b *BlockSeconds) add(due, now time.Duration, t history.Tally) {
	b.Due[due/time.Second].add(now-due, t)
	for len(b.Came) <= int(now/time.Second) {
		b.Came = append(b.Came, Outcomes{})
	}
	b.Came[now/time.Second].merge(Outcomes{int64(t.Answered), int64(t.Rejected)})
}

func (b *BlockSeconds) merge(other BlockSeconds) {
	b.Due, b.Came = mergeEach(b.Due, other.Due, (*Second).merge), mergeEach(b.Came, other.Came, (*Outcomes).merge)
}

func (b *BlockSeconds) total() (all Second) {
	for _, s := range b.Due {
		all.merge(s)
	}
	return all
}

// Outcomes counts those that came in one second.
type Outcomes struct {
	Answered int64 `json:"answered,omitempty"`
	Rejected int64 `json:"rejected,omitempty"`
}

func (o *Outcomes) merge(other Outcomes) {
	o.Answered += other.Answered
	o.Rejected += other.Rejected
}

// A Second is what became of the calls that fell due in one second, or in several.
type Second struct {
	Waits    Histogram `json:"waits"` // of those that were answered
	Rejected int64     `json:"rejected,omitempty"`
	Unknown  int64     `json:"unknown,omitempty"`
}

func (s *Second) add(wait time.Duration, t history.Tally) {
	s.Waits.add(wait, t.Answered)
	s.Rejected += int64(t.Rejected)
	s.Unknown += int64(t.Unknown)
}

func (s *Second) merge(other Second) {
	s.Waits.merge(other.Waits)
	s.Rejected += other.Rejected
	s.Unknown += other.Unknown
}

func newRecorder(plan *workload.Plan, share workload.Share, anyMayMove bool) *recorder {
	seconds := int(plan.Duration.D()/time.Second) + 1
	r := &recorder{duration: plan.Duration.D(), blocks: make([]BlockSeconds, len(plan.Traffic)), trace: make([][][]uint32, seconds)}
	for i := range r.blocks {
		r.blocks[i].Due = make([]Second, seconds)
	}
	for _, s := range plan.Services {
		if anyMayMove || slices.ContainsFunc(plan.Moves, func(m workload.Moves) bool { return m.Class == s.Class }) {
			r.column = append(r.column, int32(r.columns))
			r.columns++
		} else {
			r.column = append(r.column, -1)
		}
	}
	for r.slot = finestSlot; int(plan.Duration.D()/r.slot)*r.columns > maxPeaks; {
		r.slot *= 2
	}
	r.peaks = make([]uint32, (int(plan.Duration.D()/r.slot)+1)*r.columns)
	r.tops = make([]uint32, seconds*(r.columns+1))
	if r.columns > 0 {
		cells := 0.0
		for _, t := range plan.Traffic {
			cells += t.Rate * t.For.D().Seconds() * (float64(t.Depth) + traceHeader/float64(t.Burst))
		}
		r.sample = min(1, maxTrace*float64(share.Of)/cells)
	}
	return r
}

// record notes that f had its outcome at the given time of the run, having been sent late by some time.
func (r *recorder) record(f *history.Flight, now, late time.Duration, t history.Tally) {
	wait := now - f.Due
	micros := uint32(min(wait.Microseconds()+1, math.MaxUint32)) // rounded up: never 0, which means no call
	r.mu.Lock()
	defer r.mu.Unlock()
	row := r.peaks[int(f.Due/r.slot)*r.columns:]
	tops, top := r.tops[int(f.Due/time.Second)*(r.columns+1):], false
	raiseTop := func(column int) {
		if micros > tops[column] {
			tops[column], top = micros, true
		}
	}
	raise := func(service int) {
		if service != workload.Client && r.column[service] >= 0 {
			row[r.column[service]] = max(row[r.column[service]], micros)
			raiseTop(int(r.column[service]))
		}
	}
	raise(f.Caller)
	for i := range f.Calls {
		raise(f.Calls[i].Callee)
	}
	r.ends.record(f.Due, now, t)
	if f.Probe {
		r.addTrace(f, micros, late, notSampled)
		return
	}
	r.blocks[f.Block].add(f.Due, now, t)
	r.lately.add(wait, t)
	if t.Answered == len(f.Calls) {
		r.usual.offer(f, wait, late, r.duration)
	}
	r.last = max(r.last, now)
	if raiseTop(r.columns); float64(f.ID>>11)/(1<<53) < r.sample {
		r.addTrace(f, micros, late, 0)
	} else if top {
		r.addTrace(f, micros, late, notSampled)
	}
}

func (r *recorder) addTrace(f *history.Flight, micros uint32, late time.Duration, flags uint32) {
	chunks, cells := &r.trace[f.Due/time.Second], traceHeader+len(f.Calls)
	if n := len(*chunks); n == 0 || len((*chunks)[n-1])+cells > traceChunk {
		*chunks = append(*chunks, make([]uint32, 0, min(traceChunk, 256<<min(n, 8))))
	}
	chunk := &(*chunks)[len(*chunks)-1]
	*chunk = append(*chunk, uint32(f.Due%time.Second), micros, uint32(f.Caller), uint32(len(f.Calls)<<8|f.Depth)|flags, uint32(late.Microseconds()))
	for i := range f.Calls {
		*chunk = append(*chunk, uint32(f.Calls[i].Callee))
	}
}

// takeLately returns the outcomes that have come since it was last called.
func (r *recorder) takeLately() (s Second) {
	r.mu.Lock()
	defer r.mu.Unlock()
	s, r.lately = r.lately, Second{}
	return s
}

// longest returns the longest wait of any call to or from a service that fell due between two times,
// which are rounded outward to whole slots. It is 0 if there was no such call.
func (r *recorder) longest(service int, from, to time.Duration) time.Duration {
	r.mu.Lock()
	defer r.mu.Unlock()
	var micros uint32
	if column := int(r.column[service]); column >= 0 {
		for slot := int(max(from, 0) / r.slot); slot <= int(to/r.slot) && slot*r.columns < len(r.peaks); slot++ {
			micros = max(micros, r.peaks[slot*r.columns+column])
		}
	}
	return time.Duration(micros) * time.Microsecond
}

// A traced is one burst of the trace.
type traced struct {
	due, wait, late time.Duration
	sampled         bool
	caller, depth   int
	callees         []uint32
}

// touching counts the calls that are to or from a service in the set.
func (b traced) touching(set []bool) (calls int) {
	for i, callee := range b.callees {
		caller := b.caller
		if i%b.depth > 0 {
			caller = int(b.callees[i-1])
		}
		if set[callee] || caller != workload.Client && set[caller] {
			calls++
		}
	}
	return calls
}

// find returns the burst whose wait longest has returned, unless the trace has left it out.
func (r *recorder) find(service int, from, to, wait time.Duration) (traced, bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	column := int(r.column[service])
	for slot := int(max(from, 0) / r.slot); wait > 0 && slot <= int(to/r.slot) && slot*r.columns < len(r.peaks); slot++ {
		if time.Duration(r.peaks[slot*r.columns+column])*time.Microsecond != wait {
			continue
		}
		for b := range r.traced(time.Duration(slot)*r.slot, time.Duration(slot+1)*r.slot) {
			if b.wait == wait && (b.caller == service || slices.Contains(b.callees, uint32(service))) {
				return b, true
			}
		}
	}
	return traced{}, false
}

// worstOfEachSecond leaves probes out, as the figures of all calls do.
func (r *recorder) worstOfEachSecond() (worst []traced) {
	for second := range r.trace {
		r.mu.Lock()
		wait := time.Duration(r.tops[second*(r.columns+1)+r.columns]) * time.Microsecond
		for b := range r.traced(time.Duration(second)*time.Second, time.Duration(second+1)*time.Second) {
			if b.wait == wait {
				worst = append(worst, b)
				break
			}
		}
		r.mu.Unlock()
	}
	return worst
}

// between yields the sampled bursts that fell due from one time until another. It is for when all calls have their outcomes.
func (r *recorder) between(from, to time.Duration) iter.Seq[traced] {
	return func(yield func(traced) bool) {
		for b := range r.traced(from, to) {
			if b.sampled && !yield(b) {
				return
			}
		}
	}
}

// traced is between, with the bursts that are not in the sample.
func (r *recorder) traced(from, to time.Duration) iter.Seq[traced] {
	return func(yield func(traced) bool) {
		for second := int(max(from, 0) / time.Second); second <= int(to/time.Second) && second < len(r.trace); second++ {
			for _, cells := range r.trace[second] {
				for len(cells) > 0 {
					b := traced{
						due:  time.Duration(second)*time.Second + time.Duration(cells[0]),
						wait: time.Duration(cells[1]) * time.Microsecond, caller: int(int32(cells[2])),
						depth: int(cells[3] & 0xff), callees: cells[traceHeader:][:cells[3]&^notSampled>>8],
						late: time.Duration(cells[4]) * time.Microsecond, sampled: cells[3]&notSampled == 0,
					}
					if cells = cells[traceHeader+len(b.callees):]; from <= b.due && b.due < to && !yield(b) {
						return
					}
				}
			}
		}
	}
}
