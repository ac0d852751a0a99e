package witness

import (
	"errors"
	"fmt"
	"time"

	"meridian/internal/sandbox"
)

// Calibrate measures how many of a Request's rounds this machine computes in a second, in the sandbox
// that replicas use.
//
// It takes the fastest of several runs. Whatever else is running can only slow a run down, and a rate
// that is too low would give the grid less work than was asked for.
func Calibrate(module []byte) (roundsPerSecond float64, err error) {
	engine, err := sandbox.NewEngine("")
	if err != nil {
		return 0, err
	}
	defer engine.Close()
	program, err := engine.Load(module)
	if err != nil {
		return 0, err
	}
	const rounds, runs = 200_000, 100
	request := Request{ID: 1, Rounds: rounds, Keys: []uint32{0}}
	message := sandbox.Message{Method: []byte(MethodCall), Body: request.Append(nil)}
	for range runs {
		start := time.Now()
		if _, err := program.Run(blankHost{}, &message, sandbox.MaxFuel); err != nil {
			return 0, fmt.Errorf("calibrating the work of a call: %w", err)
		}
		roundsPerSecond = max(roundsPerSecond, rounds/time.Since(start).Seconds())
	}
	return roundsPerSecond, nil
}

// blankHost holds a blank head, keeps nothing, and allows no more than a plain call needs.
type blankHost struct{}

func (blankHost) Get([]byte) ([]byte, bool)                     { return make([]byte, 32), true }
func (blankHost) Put(_, _ []byte) error                         { return nil }
func (blankHost) Reply([]byte) error                            { return nil }
func (blankHost) Next(_, _ []byte) (_, _ []byte, ok bool)       { return nil, nil, false }
func (blankHost) Delete([]byte) error                           { return errors.ErrUnsupported }
func (blankHost) Call(_, _, _, _, _ []byte) error               { return errors.ErrUnsupported }
func (blankHost) Defer() (uint64, error)                        { return 0, errors.ErrUnsupported }
func (blankHost) ReplyTo(uint64, []byte) error                  { return errors.ErrUnsupported }
func (blankHost) SetTimer(_ []byte, _ int64, _, _ []byte) error { return errors.ErrUnsupported }
func (blankHost) CancelTimer([]byte) error                      { return errors.ErrUnsupported }
