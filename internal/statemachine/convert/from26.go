package convert

import (
	"time"

	"meridian/internal/protocol/control"
	"meridian/internal/protocol/grid"
	"meridian/internal/protocol/wire"
	"meridian/internal/statemachine/layout"
	"meridian/internal/statemachine/registry/record"
	"meridian/internal/storage/store"
)

// from26 is the step from the layouts of formats 25 and 26 to those of 27.
func from26(c *checkpoint) (err error) {
	if err := convertCuts(c.store, c.machine); err != nil {
		return err
	}
	if c.group == grid.Registry {
		return c.editRegistry(format26, format27, func(state *record.State) error {
			state.LossesUntold = true
			return nil
		})
	}
	c.logic, c.digest, err = convertHost(c.store, c.logic)
	return err
}

func convertCuts(s *store.Store, machine []byte) error {
	const space, key = 340, "cuts"
	value, ok := s.Get(space, []byte(key))
	if !ok {
		return nil
	}
	r := wire.Read(value)
	cuts := &layout.Cuts{Last: r.Uint(), Losses: readRestore(&r, machine)}
	s.Set(space, []byte(key), control.Append(nil, cuts))
	return r.Err()
}

// readRestore returns nil for a grid that was never restored. One that was goes on trusting its clocks. If it still refuses the old grid's
// stamps, it refuses the same ones from now on.
func readRestore(r *wire.Reader, machine []byte) *control.Losses {
	const heededFor, stampLead = int64(5 * time.Minute), int64(time.Minute)
	lastStamp, steady, founder := int64(r.Uint()), int64(r.Uint()), r.More() && r.Bool()
	unwaited, losses := int64(0), new(control.Losses)
	if r.More() { // format 26 has added these
		unwaited, losses.EraSeries = int64(r.Uint()), r.Uint()
	}
	head := wire.Read(machine)
	_, now, _, wallOffset := head.Uint(), int64(head.Uint()), head.Fixed(), int64(head.Uint())
	if founder {
		lastStamp = max(lastStamp, steady+wallOffset)
	}
	if lastStamp != 0 && now-steady <= heededFor+unwaited {
		losses.Restore = &control.Loss{At: lastStamp + unwaited - stampLead, Steady: steady}
	}
	if losses.EraSeries == 0 && losses.Restore == nil {
		return nil
	}
	return losses
}
