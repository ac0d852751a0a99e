package sim

import (
	"context"
	"errors"
	"runtime"
	"testing"

	"meridian/internal/testing/slow"
)

func TestSeeds(t *testing.T) {
	t.Parallel()
	cores := runtime.GOMAXPROCS(0)
	sweep := Sweep{First: 1, Seeds: min(slow.Size(3, 15)*cores, 400), Workers: cores, MaxFailures: 3}
	if testing.Short() {
		sweep.Seeds = cores
	}
	for _, r := range sweep.Run(t.Context()).Failures {
		t.Errorf("meridian sim --seed %d --log\n%v", r.Seed, r.Err)
	}
}

func TestWideSeeds(t *testing.T) {
	t.Parallel()
	cores := runtime.GOMAXPROCS(0)
	sweep := Sweep{First: 1, Seeds: min(slow.Size(1, 8)*cores, 200), Wide: true, Workers: cores, MaxFailures: 3}
	if testing.Short() {
		sweep.Seeds = cores
	}
	for _, r := range sweep.Run(t.Context()).Failures {
		t.Errorf("meridian sim --wide --seed %d --log\n%v", r.Seed, r.Err)
	}
}

// The seed is interrupted by the first line of its own scenario.
func TestASeedCanBeInterrupted(t *testing.T) {
	t.Parallel()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	if r := Run(ctx, 1, interrupter(cancel)); !errors.Is(r.Err, ErrInterrupted) {
		t.Errorf("after %d events the seed ended with %v", r.Events, r.Err)
	}
}

type interrupter context.CancelFunc

func (cancel interrupter) Write(p []byte) (int, error) {
	cancel()
	return len(p), nil
}

func TestASeedReplaysExactly(t *testing.T) {
	t.Parallel()
	cores := runtime.GOMAXPROCS(0)
	traces := map[uint64]uint64{}
	sweep := Sweep{First: 1001, Seeds: slow.Size(1, 2*cores), Workers: cores, Done: func(r Result) {
		if first, ok := traces[r.Seed]; ok && first != r.Trace {
			t.Errorf("seed %d ran in two ways", r.Seed)
		}
		traces[r.Seed] = r.Trace
	}}
	sweep.Run(t.Context())
	sweep.Run(t.Context())
}

func TestAWideSeedReplaysExactly(t *testing.T) {
	t.Parallel()
	if first, second := RunWide(t.Context(), 1001, nil), RunWide(t.Context(), 1001, nil); first.Trace != second.Trace {
		t.Error("it ran in two ways")
	}
}
