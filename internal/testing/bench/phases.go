package bench

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"
)

// Phases says where the time of a run's moves went, in three tables of text. The first row of each has its headings.
type Phases struct {
	Reached  [][]string `json:"reached"`  // when half, nine tenths and all had got to each phase
	Machines [][]string `json:"machines"` // what the machines did before the order, until nine tenths of the groups had finished, and after
	Last     [][]string `json:"last"`     // the moves that ended last
}

const (
	lastMovesShown = 6
	calmTime       = 10 * time.Second // before the order, which the machines' use is compared with
)

var movePhases = []struct {
	name string
	at   func(Move) *Seconds
}{
	{"began", func(m Move) *Seconds { return m.Began }},
	{"copied", func(m Move) *Seconds { return m.Copied }},
	{"committed", func(m Move) *Seconds { return m.Committed }},
	{"ended", func(m Move) *Seconds { return &m.Ended }},
}

// Phases counts its times from the first order.
func (r *Report) Phases() (Phases, error) {
	moves := slices.SortedFunc(slices.Values(r.Moves.Each), func(a, b Move) int { return cmp.Compare(b.Ended, a.Ended) })
	if len(moves) == 0 {
		return Phases{}, errors.New("the run has no moves")
	}
	order := slices.MinFunc(moves, func(a, b Move) int { return cmp.Compare(a.Ordered, b.Ordered) }).Ordered
	since := func(at *Seconds) string {
		return optional(at, func(at Seconds) string { return fmt.Sprintf("%.1f", (at - order).D().Seconds()) })
	}
	p := Phases{
		Reached: [][]string{{"s after the order", "of", "half", "90%", "last"}},
		Last:    [][]string{{"last moves", "size", "from", "to"}},
	}
	var mostEnded Seconds
	for _, phase := range movePhases {
		byMove, byGroup := timesOf(moves, phase.at)
		for _, times := range [][]Seconds{byMove, byGroup} {
			p.Reached = append(p.Reached, []string{phase.name, fmt.Sprint(len(times)), since(rank(times, 0.5)), since(rank(times, 0.9)), since(rank(times, 1))})
		}
		p.Reached[len(p.Reached)-2][1] += " moves"
		p.Reached[len(p.Reached)-1][1] += " groups"
		p.Last[0] = append(p.Last[0], phase.name)
		mostEnded = *cmp.Or(rank(byGroup, 0.9), &order)
	}
	for _, m := range moves[:min(len(moves), lastMovesShown)] {
		row := []string{m.Address, sizeText(m.Bytes), fmt.Sprint(m.Source), fmt.Sprint(m.Destination)}
		for _, phase := range movePhases {
			row = append(row, since(phase.at(m)))
		}
		p.Last = append(p.Last, row)
	}
	p.Machines = r.machineUse(moves, []span{{"before", order - Seconds(calmTime), order}, {"to 90%", order, mostEnded}, {"tail", mostEnded, moves[0].Ended}})
	return p, nil
}

// timesOf returns, in order, when each move got to a phase, and when the last move to or from each group did.
func timesOf(moves []Move, at func(Move) *Seconds) (byMove, byGroup []Seconds) {
	groups := map[int]Seconds{}
	for _, m := range moves {
		if t := at(m); t != nil {
			byMove = append(byMove, *t)
			groups[m.Source], groups[m.Destination] = max(groups[m.Source], *t), max(groups[m.Destination], *t)
		}
	}
	slices.Sort(byMove)
	return byMove, slices.Sorted(maps.Values(groups))
}

func rank(sorted []Seconds, share float64) *Seconds {
	if len(sorted) == 0 {
		return nil
	}
	return &sorted[int(math.Ceil(share*float64(len(sorted))))-1]
}

type span struct {
	name        string
	from, until Seconds
}

// machineUse gives means for each kind of node. A machine that several nodes share is in the figures of each.
func (r *Report) machineUse(moves []Move, spans []span) [][]string {
	hosts := map[string]HostUsage{}
	for _, h := range r.Hosts {
		hosts[h.Host] = h
	}
	rows := [][]string{{"nodes", "when", "node's cores", "machine's", "kernel", "denied", "idle", "CPU wait", "disk wait", "sent MiB/s", "packets/s", "written MiB/s"}}
	kinds := r.kindsOfNode(moves)
	for _, kind := range slices.Sorted(maps.Keys(kinds)) {
		for _, s := range spans {
			sums, count := make([]float64, len(rows[0])-2), 0.0
			for _, n := range kinds[kind] {
				h := hosts[n.Host]
				seconds := min(len(n.Cores), len(h.Written), int(math.Ceil(s.until.D().Seconds())))
				for i := max(int(math.Round(s.from.D().Seconds())), 0); i < seconds; i++ {
					idle := max(float64(h.CPUs)-h.Cores[i]-h.Stolen[i], 0)
					for j, v := range []float64{n.Cores[i], h.Cores[i], h.Kernel[i], h.Stolen[i], idle, h.CPUWait[i], h.DiskWait[i], h.Sent[i], h.Packets[i], h.Written[i]} {
						sums[j] += v
					}
					count++
				}
			}
			if count == 0 {
				continue
			}
			row := []string{kind, s.name}
			for _, sum := range sums {
				row = append(row, meanText(sum/count))
			}
			rows = append(rows, row)
		}
	}
	return rows
}

func meanText(mean float64) string {
	if mean >= 10 {
		return fmt.Sprintf("%.0f", mean)
	}
	return fmt.Sprintf("%.2f", mean)
}

// kindsOfNode sorts the nodes by their roles at the start. The ends of the last move, and the group that most moves leave, are also kinds of their own.
func (r *Report) kindsOfNode(lastFirst []Move) map[string][]NodeUsage {
	leaving, busiest := map[int]int{}, lastFirst[0].Source
	for _, m := range lastFirst {
		leaving[m.Source]++
		if leaving[m.Source] > leaving[busiest] {
			busiest = m.Source
		}
	}
	kinds := map[string][]NodeUsage{}
	for _, n := range r.Nodes {
		kinds[n.Role] = append(kinds[n.Role], n)
		if group := int(n.Node.Group); slices.Contains([]int{busiest, lastFirst[0].Source, lastFirst[0].Destination}, group) {
			kind := fmt.Sprintf("%s of %d", n.Role, group)
			kinds[kind] = append(kinds[kind], n)
		}
	}
	return kinds
}
