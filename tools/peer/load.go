//go:build linux

package main

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
)

const keys = 1000

// A work is a kind of load.
type work struct {
	name  string
	do    verb
	keys  int  // drawn uniformly
	alone bool // one caller only, so that the waits are free of queueing
}

var works = []work{
	{name: "counter, 1,000 keys", do: add, keys: keys},
	{name: "one hot key", do: add, keys: 1},
	{name: "service to service", do: relay, keys: keys},
	{name: "counter, one caller", do: add, keys: keys, alone: true},
}

// A load is a work, as it is put on one system.
type load struct {
	work
	door         door
	callers      int
	lead, window time.Duration // the time before measuring begins, and the time measured
}

// Figures describe the calls that were answered in a load's window.
type figures struct {
	Callers      int     `json:"callers"`
	Calls        int     `json:"calls"`
	PerSecond    float64 `json:"per_s"`
	P50          float64 `json:"p50_ms"`
	P99          float64 `json:"p99_ms"`
	Max          float64 `json:"max_ms"`
	CPU          float64 `json:"cpu_us_per_call"`
	Busy         float64 `json:"cores_busy"`
	GeneratorCPU float64 `json:"generator_cores_busy"`
}

// run puts the load on a system whose CPU time cpu tells. Any failed call or wrong answer is an error.
func (l load) run(ctx context.Context, book *ledger, cpu func() time.Duration) (figures, error) {
	return closedLoop{l.callers, l.lead, l.window}.run(ctx, cpu, func(i int) (func(context.Context) error, func()) {
		to, random := l.door(i), rand.New(rand.NewPCG(uint64(i), 0))
		return func(ctx context.Context) error { return book.add(ctx, to, call{do: l.do, key: random.IntN(l.keys)}) }, to.close
	})
}

// In a closedLoop, each caller sends its next call when it has the answer to the last.
type closedLoop struct {
	callers      int
	lead, window time.Duration
}

func (l closedLoop) run(ctx context.Context, cpu func() time.Duration, caller func(i int) (call func(context.Context) error, end func())) (figures, error) {
	var measuring, over atomic.Bool
	waits := make([][]time.Duration, l.callers)
	callers, ctx := errgroup.WithContext(ctx)
	for i := range l.callers {
		callers.Go(func() error {
			call, end := caller(i)
			defer end()
			for !over.Load() {
				sent := time.Now()
				if err := call(ctx); err != nil {
					return err
				}
				if measuring.Load() {
					waits[i] = append(waits[i], time.Since(sent))
				}
			}
			return nil
		})
	}

	sleep(ctx, l.lead)
	systemBefore, ownBefore, began := cpu(), ownCPU(), time.Now()
	measuring.Store(true)
	cut := sleep(ctx, l.window)
	measuring.Store(false)
	took, own, system := time.Since(began), ownCPU()-ownBefore, cpu()-systemBefore
	over.Store(true)
	if err := callers.Wait(); err != nil {
		return figures{}, err
	} else if cut != nil {
		return figures{}, cut
	}
	return l.describe(slices.Concat(waits...), took, system, own)
}

// describe takes all the waits of a window, its length, and the CPU time of the system and of the generator in it.
func (l closedLoop) describe(all []time.Duration, took, system, own time.Duration) (figures, error) {
	if len(all) == 0 {
		return figures{}, errors.New("no call was answered in the time measured")
	}
	slices.Sort(all)
	n := len(all)
	return figures{
		Callers: l.callers, Calls: n, PerSecond: float64(n) / took.Seconds(),
		P50: millis(all[n/2]), P99: millis(all[n*99/100]), Max: millis(all[n-1]),
		CPU:  float64(system.Microseconds()) / float64(n),
		Busy: system.Seconds() / took.Seconds(), GeneratorCPU: own.Seconds() / took.Seconds(),
	}, nil
}

// auditAll reads back every counter.
func auditAll(ctx context.Context, book *ledger, d door) error {
	const readers = 50
	all, ctx := errgroup.WithContext(ctx)
	for i := range readers {
		all.Go(func() (err error) {
			to := d(i)
			defer to.close()
			for key := i; key < keys && err == nil; key += readers {
				err = book.audit(ctx, to, key)
			}
			return err
		})
	}
	return all.Wait()
}

func millis(d time.Duration) float64 { return float64(d.Microseconds()) / 1000 }
