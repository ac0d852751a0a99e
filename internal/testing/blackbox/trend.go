package blackbox

import (
	"context"
	"fmt"
	"io"
	"slices"
	"time"

	apiv1 "meridian/api/v1"
	"meridian/api/v1/apiv1connect"
	"meridian/internal/protocol/grid"
)

// A Sample is the grid's size at one moment, in bytes.
type Sample struct {
	At     time.Duration
	Data   int64 // of all services, or 0 if some group didn't say
	Disks  int64 // of all replicas
	Memory int64 // resident, of the largest replica
}

// sample measures the grid until stop is done.
func (r *run) sample(stop context.Context) {
	for sleep(stop, min(5*time.Second, r.Duration/15)) {
		s := Sample{At: r.now(), Disks: r.grid.DiskBytes()}
		for _, n := range r.grid.Nodes() {
			if n.ID.Group != grid.Gateways {
				s.Memory = max(s.Memory, n.Resident())
			}
		}
		s.Data = r.dataBytes(stop)
		r.write(func(*Record) { r.report.Samples = append(r.report.Samples, s) })
	}
}

func (r *run) dataBytes(ctx context.Context) (total int64) {
	ctx, cancel := context.WithTimeout(ctx, 3*time.Second)
	defer cancel()
	status, err := invoke(ctx, r, apiv1connect.GridClient.Status, &apiv1.StatusRequest{})
	if err != nil {
		return 0
	}
	for _, g := range status.Groups[:r.Groups] {
		if g.Load == nil {
			return 0
		}
		total += g.Load.Bytes
	}
	return total
}

// A stall is the longest wait of a client's call that was under way during one move's freeze.
type stall struct {
	at, wait time.Duration
	calm     bool // meanwhile no fault was on the move's groups, the registry or the gateways
}

// stalls has the moves whose freeze met a call that had nothing else to wait for: one that is answered at once,
// from a session that makes one at a time.
func (r *Record) stalls() (stalls []stall) {
	calls := map[string][]*Call{}
	for _, c := range r.Calls {
		if c.Alone && !defers(c.Method) && c.outcome() != nil {
			calls[c.Service] = append(calls[c.Service], c)
		}
	}
	for _, m := range r.Moves {
		step := slices.IndexFunc(m.Timeline, func(s *apiv1.Step) bool { return committed(s.Phase) })
		if step < 0 {
			continue
		}
		commit := m.Timeline[step].At.AsTime().Sub(r.Start)
		frozen := commit - m.Receipt.GetFreeze().AsDuration()
		s, from, to := stall{at: commit}, frozen, commit
		for _, c := range calls[m.Address] {
			if c.sent() > commit {
				break
			} else if ended := c.outcome().Ended; ended > frozen {
				s.wait, from, to = max(s.wait, ended-c.sent()), min(from, c.sent()), max(to, ended)
			}
		}
		concerned := []string{fmt.Sprint(m.Source), fmt.Sprint(m.Destination), registry, gateways, everything}
		s.calm = !slices.ContainsFunc(r.Faults, func(f Fault) bool {
			return f.Began < to && f.Mended > from && slices.Contains(concerned, f.Group)
		})
		if s.wait > 0 {
			stalls = append(stalls, s)
		}
	}
	return stalls
}

// thirds holds one figure's values, by the third of the faults' time in which each was seen.
type thirds struct {
	from, length time.Duration
	values       [3][]float64
}

// add counts what came after the faults' time, such as the last recovery, to the last third.
func (t *thirds) add(at time.Duration, value float64) {
	i := min(max(0, 3*(at-t.from)/t.length), 2)
	t.values[i] = append(t.values[i], value)
}

func (t *thirds) print(w io.Writer, name string, decimals int) {
	fmt.Fprintf(w, "%-38s", name)
	for _, v := range t.values {
		cell := "none"
		if slices.Sort(v); len(v) > 0 {
			cell = fmt.Sprintf("%.*f, %.*f, %.*f (%d)", decimals, v[len(v)/2], decimals, v[len(v)*9/10], decimals, v[len(v)-1], len(v))
		}
		fmt.Fprintf(w, " %29s", cell)
	}
	fmt.Fprintln(w)
}

func (r *Report) printTrend(w io.Writer) {
	empty := thirds{from: r.Began, length: r.Duration}
	data, disks, memory, recovery, stalls, calm := empty, empty, empty, empty, empty, empty
	for _, s := range r.Samples {
		if s.Data > 0 {
			data.add(s.At, float64(s.Data)/(1<<20))
		}
		disks.add(s.At, float64(s.Disks)/(1<<20))
		memory.add(s.At, float64(s.Memory)/(1<<20))
	}
	for _, f := range r.Record.Faults {
		if f.Group != gateways {
			recovery.add(f.Healed, (f.Mended - f.Healed).Seconds())
		}
	}
	for _, s := range r.Record.stalls() {
		if stalls.add(s.at, 1000*s.wait.Seconds()); s.calm {
			calm.add(s.at, 1000*s.wait.Seconds())
		}
	}
	fmt.Fprintf(w, "%-38s %29s %29s %29s\n", "median, 90th percentile, most (count)", "first third", "second", "last")
	data.print(w, "services' data, MiB", 0)
	disks.print(w, "all replicas' disks, MiB", 0)
	memory.print(w, "memory of the largest replica, MiB", 0)
	recovery.print(w, "recovery of a group or the grid, s", 1)
	stalls.print(w, "stall of a move, ms", 0)
	calm.print(w, "stall of a move that met no fault, ms", 0)
}
