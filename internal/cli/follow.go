package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	apiv1 "meridian/api/v1"
)

const (
	listedMoves = 20 // rows, unless the operator has asked for a list
	barredMoves = 10 // moves with a progress bar of their own

	framePause = 50 * time.Millisecond // at least, between two looks at the moves
	linePause  = 2 * time.Second       // between two lines of progress in a pipe
)

func ended(m *apiv1.Move) bool { return m.Phase.Ended() }

// follow shows the progress of the moves that filter picks, and returns them when all have ended or are staged.
func follow(ctx context.Context, r *remote, filter *apiv1.ListMovesRequest) ([]*apiv1.Move, error) {
	show := progressLines(r.errOut)
	if screen := openScreen(r.errOut); screen != nil {
		show = func(moves []*apiv1.Move) { screen.draw(progressBars(moves)) }
		r.screen = screen
		defer screen.clear()
	}
	known := map[uint64]*apiv1.Move{}
	for {
		changed, err := ask(ctx, r, r.api.ListMoves, filter)
		if err != nil {
			return nil, err
		}
		for _, m := range changed.Moves {
			known[m.Id] = m
		}
		moves := slices.SortedFunc(maps.Values(known), func(a, b *apiv1.Move) int { return cmp.Compare(a.Id, b.Id) })
		if tally(moves).atRest == len(moves) {
			return moves, nil
		}
		show(moves)
		filter.ChangedSince, filter.Wait = &changed.Sequence, durationpb.New(linePause)
		if err := pause(ctx, framePause); err != nil {
			return nil, err
		}
	}
}

// progressLines prints a plain line now and then, for a log.
func progressLines(w io.Writer) func([]*apiv1.Move) {
	last := time.Now()
	return func(moves []*apiv1.Move) {
		if time.Since(last) < linePause {
			return
		}
		last = time.Now()
		t, m := tally(moves), unfinished(moves)[0]
		line := fmt.Sprintf("%s; %s of %s", t.phasesText(), sizeText(t.copied), sizeText(t.bytes))
		if notes := moveNotes(m); len(notes) > 0 {
			line += fmt.Sprintf("; %s: %s", m.Address, notes)
		}
		fmt.Fprintln(w, printable(line))
	}
}

func progressBars(moves []*apiv1.Move) string {
	var b strings.Builder
	open := unfinished(moves)
	rows := newTable(&b)
	for _, m := range open[:min(len(open), barredMoves)] {
		rows.row(m.Address, routeText(m), fmt.Sprintf("%-9s", m.Word()),
			barText(share(copied(m), m.Bytes), 16), sizeText(m.Bytes), moveNotes(m))
	}
	rows.flush()
	if t := tally(moves); len(moves) > 1 {
		fmt.Fprintf(&b, "%s %s; %s of %s\n", barText(share(t.copied, t.bytes), 24), t.phasesText(), sizeText(t.copied), sizeText(t.bytes))
	}
	return b.String()
}

func share(part, whole int64) float64 { return float64(part) / float64(max(whole, 1)) }

// unfinished returns the moves that are getting on, with the queued ones last.
func unfinished(moves []*apiv1.Move) []*apiv1.Move {
	var running, queued []*apiv1.Move
	for _, m := range moves {
		if m.Phase == apiv1.Phase_PHASE_QUEUED {
			queued = append(queued, m)
		} else if !m.AtRest() {
			running = append(running, m)
		}
	}
	return append(running, queued...)
}

// copied doesn't count what was sent again because it had changed.
func copied(m *apiv1.Move) int64 {
	if m.Receipt != nil {
		return m.Bytes
	}
	return min(m.Copied, m.Bytes)
}

// totals sum up some moves.
type totals struct {
	phases        map[apiv1.Phase]int
	atRest, ready int
	bytes, copied int64 // of those not aborted
	moved         int64 // by their receipts
	freeze        time.Duration
	freezeUnknown bool // a source has yet to report one
	first, last   time.Time
}

func tally(moves []*apiv1.Move) totals {
	t := totals{phases: map[apiv1.Phase]int{}}
	for _, m := range moves {
		if m.Ready {
			t.ready++
		} else {
			t.phases[m.Phase]++
		}
		if m.AtRest() {
			t.atRest++
		}
		if m.Phase != apiv1.Phase_PHASE_ABORTED {
			t.bytes += m.Bytes
			t.copied += copied(m)
		}
		t.moved += m.Receipt.GetBytes()
		t.freeze = max(t.freeze, m.Receipt.GetFreeze().AsDuration())
		t.freezeUnknown = t.freezeUnknown || m.Receipt != nil && m.Receipt.Freeze == nil
		for _, step := range m.Timeline {
			at := step.At.AsTime()
			if ordered := m.OrderedAt.AsTime(); at.Before(ordered) { // it was staged by an earlier order
				at = ordered
			}
			if t.first.IsZero() || at.Before(t.first) {
				t.first = at
			}
			if at.After(t.last) {
				t.last = at
			}
		}
	}
	return t
}

func (t totals) phasesText() string {
	var counts phrases
	for _, p := range slices.Sorted(maps.Keys(t.phases)) {
		counts = append(counts, fmt.Sprint(t.phases[p], " ", word(p)))
	}
	counts.addIf(t.ready > 0, "%d staged", t.ready)
	return counts.String()
}
