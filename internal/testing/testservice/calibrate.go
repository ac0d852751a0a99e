package testservice

import (
	"errors"
	"fmt"
	"time"

	"meridian/internal/sandbox"
)

// A Speed is how many of a Request's rounds a machine computes in a second.
type Speed struct {
	// Best is that of the fastest of many short runs. Whatever else is running can only slow a run down, so
	// this is the machine's own, and by it a grid never gets less work than was asked for.
	Best float64
	// Sustained is that of all the runs together: what the machine has to spare as it is now.
	Sustained float64
}

// Calibrate measures this machine's Speed, in the sandbox that replicas use.
func Calibrate(module []byte) (speed Speed, err error) {
	engine, err := sandbox.NewEngine("")
	if err != nil {
		return speed, err
	}
	defer engine.Close()
	program, err := engine.Load(module)
	if err != nil {
		return speed, err
	}
	const rounds, runs = 200_000, 300
	request := Request{ID: 1, Rounds: rounds, Keys: []uint32{0}}
	message := sandbox.Message{Method: []byte(MethodCall), Body: request.Append(nil)}
	began := time.Now()
	for range runs {
		start := time.Now()
		if _, err := program.Run(blankHost{}, &message, sandbox.MaxFuel); err != nil {
			return speed, fmt.Errorf("calibrating the work of a call: %w", err)
		}
		speed.Best = max(speed.Best, rounds/time.Since(start).Seconds())
	}
	speed.Sustained = runs * rounds / time.Since(began).Seconds()
	return speed, nil
}

// blankHost holds a blank head, keeps nothing, and allows no more than a plain call needs.
type blankHost struct{}

func (blankHost) Get([]byte) ([]byte, bool)                        { return make([]byte, 32), true }
func (blankHost) Put(_, _ []byte) error                            { return nil }
func (blankHost) Reply([]byte) error                               { return nil }
func (blankHost) Next(_, _ []byte) (_, _ []byte, ok bool)          { return nil, nil, false }
func (blankHost) Delete([]byte) error                              { return errors.ErrUnsupported }
func (blankHost) Call(_, _, _, _, _ []byte, _ int64) error         { return errors.ErrUnsupported }
func (blankHost) Defer() (uint64, error)                           { return 0, errors.ErrUnsupported }
func (blankHost) DeferUntil(int64, []byte, []byte) (uint64, error) { return 0, errors.ErrUnsupported }
func (blankHost) ReplyTo(uint64, []byte) error                     { return errors.ErrUnsupported }
func (blankHost) SetTimer(_ []byte, _ int64, _, _ []byte) error    { return errors.ErrUnsupported }
func (blankHost) CancelTimer([]byte) error                         { return errors.ErrUnsupported }
