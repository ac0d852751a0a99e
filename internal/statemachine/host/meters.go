package host

import (
	"time"

	"meridian/internal/protocol/control"
	"meridian/internal/protocol/grid"
	"meridian/internal/protocol/wire"
	"meridian/internal/sandbox"
	"meridian/internal/statemachine/host/gauge"
	"meridian/internal/statemachine/host/instances"
)

// A meter is one service's load as this replica has seen it.
type meter struct {
	fuel, calls, received             int64 // since the last sample
	pastFuel, pastCalls, pastReceived int64 // before it
	work                              int64 // that fuel without the surcharge for slow handlers
	gauge                             gauge.Gauge
	piling                            float32 // the load of the calls by which its backlog grows
	waiting                           int     // at the last sample
	timing
	hot *instances.Hot // of a partition that has run

	busy, log float64 // as estimated for the last answer
}

type meters struct {
	calls, forwarded   uint64
	fuel, steps        int64
	took               time.Duration // by the rounds
	logged, pastLogged int64         // bytes of entries, since the last sample and before it
	sampled            time.Duration // the sum of the periods
	busy, log          float64
	refusals           uint64
	refused            []*control.Refused // in the last period
}

// Work returns about how long all handlers have run since the host was loaded.
func (h *Host) Work() time.Duration {
	return time.Duration(h.meters.fuel/sandbox.FuelPerMicrosecond) * time.Microsecond
}

// CountEntry takes the size of an entry that has been applied.
func (h *Host) CountEntry(bytes int) { h.meters.logged += int64(bytes) }

// Measured returns the bytes of all entries since the host was loaded, and for how long its averages have run.
func (h *Host) Measured() (logged int64, period time.Duration) {
	return h.meters.pastLogged + h.meters.logged, h.meters.sampled
}

// countReceived counts a message for a service, unless it is from a neighbour, and so has not been in the log.
func (h *Host) countReceived(s *service, kind grid.Kind, fields []byte, bytes int) {
	if kind != grid.KindClientCall {
		r := wire.Read(fields)
		if from := grid.ServiceID(r.Uint()); h.knows(from) && h.rows[from].service != nil {
			return
		}
	}
	s.meter.received += int64(bytes)
}

// smoothing is the weight of the newest sample, as in a gauge's shortest window.
const smoothing = 0.5

// Sample turns what has been counted over a period into rates. The replica was applying entries for a
// share busy of it, which is split among the services by their fuel.
func (h *Host) Sample(period time.Duration, busy float64) {
	g, seconds := &h.meters, period.Seconds()
	g.busy += smoothing * (busy - g.busy)
	g.log += smoothing * (float64(g.logged)/seconds - g.log)
	fuel, received := int64(1), int64(1)
	for s := range h.services {
		fuel, received = fuel+s.meter.fuel, received+s.meter.received
	}
	logShare := min(1, float64(g.logged)/float64(received)) // messages that have come with a move were in another log
	g.pastLogged, g.logged, g.sampled = g.pastLogged+g.logged, 0, g.sampled+period
	h.sampleBlocked(period, fuel > 1)
	h.sampleRefused(period)
	for s := range h.services {
		m := &s.meter
		waiting := s.mail.Queued()
		share := float32(busy * float64(m.fuel) / float64(fuel))
		m.gauge.Add(gauge.Use{
			Busy: share, Work: float32(timeOf(m.work).Seconds() / seconds),
			Log: float32(logShare * float64(m.received) / seconds), Calls: float32(float64(m.calls) / seconds),
		})
		m.piling += smoothing * (share*float32(max(0, waiting-m.waiting))/float32(max(1, m.calls)) - m.piling)
		g.calls += uint64(m.calls)
		m.pastFuel, m.pastCalls, m.pastReceived = m.pastFuel+m.fuel, m.pastCalls+m.calls, m.pastReceived+m.received
		m.fuel, m.calls, m.received, m.work, m.waiting = 0, 0, 0, 0, waiting
		if m.timing.fade(); m.hot != nil {
			m.hot.EndPeriod()
		}
	}
}

// estimateLoads sets each service's busy and log to what it would use if it could.
func (h *Host) estimateLoads() {
	var estimates []gauge.Estimate
	var quiet gauge.Use
	for s := range h.services {
		e := s.meter.gauge.Estimate()
		if estimates = append(estimates, e); e.Quiet {
			latest := s.meter.gauge.Latest()
			quiet.Busy, quiet.Log = quiet.Busy+latest.Busy, quiet.Log+latest.Log
		}
	}
	gauge.Settle(estimates, quiet)
	for s := range h.services {
		s.meter.busy, s.meter.log, estimates = estimates[0].Busy+float64(s.meter.piling), estimates[0].Log, estimates[1:]
	}
}

func (m *meter) callsPerSecond() float64 { return float64(m.gauge.Latest().Calls) }
