package sim

import (
	"fmt"
	"math/bits"
	"math/rand/v2"
	"slices"
	"strings"

	"meridian/internal/platform/limits"
	"meridian/internal/statemachine/registry/request"
)

// A draw holds the limits that a seed has changed from their defaults.
type draw struct {
	values map[string]int64 // by name
	// varied says that each start of a node draws its own values for the local limits among those.
	varied bool
}

// oftenDrawn limits are changed in most seeds, because at its default each hides a large part of the system
// from a grid this small.
var oftenDrawn = []string{
	"Host.BacklogBytes", "Host.ForgetAfter", "Host.LongWait", "Host.UnansweredCalls", "Clock.StepDelay", "Replica.ReserveBytes",
	"Move.SmallBytes", "Move.WindowBytes", "Move.RoundsAboveBytes", "Move.BatchBytes", "Move.KeptChangesBytes", "Move.LingerTime",
	"Host.LongestClientsWait", "Router.SampleEvery", "Router.DelayTarget", "Router.DelayTolerance", "Router.OverloadRises", "Router.LeastRise",
	"Router.SlowSpell", "Host.TrailTime",
	"Machine.LongStreamBytes", "Replica.ManyPeers", "Consensus.BusyBytes", "CatchUp.Lag", "CatchUp.Window", "Consensus.CaughtUpEntries",
}

// drawLimits changes a few limits in some seeds and many in others. Small limits hide each other: a queue
// never fills if the one before it takes nothing.
func drawLimits(r *rand.Rand) draw {
	d := draw{values: map[string]int64{}, varied: r.IntN(3) == 0}
	percent := pick(r, 0, 3, 10, 10, 25, 25, 50)
	for _, spec := range limits.Specs() {
		if onlyForTopics(spec) {
			continue
		}
		if r.IntN(100) < percent || slices.Contains(oftenDrawn, spec.Name) && r.IntN(5) > 0 {
			d.values[spec.Name] = drawValue(r, spec)
		}
	}
	return d
}

// drawValue returns the least value one time in four. Otherwise it draws on a logarithmic scale.
func drawValue(r *rand.Rand, spec limits.Spec) int64 {
	if r.IntN(4) == 0 {
		return spec.Least
	}
	low := spec.Least << r.IntN(bits.Len64(uint64(spec.Most/spec.Least)))
	return low + r.Int64N(min(low, spec.Most-low)+1)
}

func (d draw) String() string {
	var changed []string
	for _, spec := range limits.Specs() {
		if value, ok := d.values[spec.Name]; ok && d.varied && !spec.Shared {
			changed = append(changed, spec.Name+"=varied")
		} else if ok {
			changed = append(changed, fmt.Sprint(spec.Name, "=", spec.Format(value)))
		}
	}
	return strings.Join(changed, " ")
}

// smallBytes stands in for the default of Move.SmallBytes. The simulation's services are small, and with that few would have a bulk copy.
const smallBytes = 48 << 10

// newLimits returns the limits for one start of a replica or a gateway.
func (s *simulation) newLimits() *limits.Set {
	d := &s.setup.drawn
	for name := range d.values {
		if !slices.ContainsFunc(limits.Specs(), func(spec limits.Spec) bool { return spec.Name == name }) {
			panic("there is no limit " + name)
		}
	}
	l := s.coverage.NewSet(func(spec limits.Spec) int64 {
		switch value, ok := d.values[spec.Name]; {
		case !ok && spec.Name == "Move.SmallBytes":
			return smallBytes
		case !ok:
			return spec.Default
		case d.varied && !spec.Shared:
			return drawValue(s.Rand, spec)
		default:
			return value
		}
	})
	if s.setup.limits != nil {
		s.setup.limits(l)
	}
	return l
}

// ranInto reports whether some node has reached one of these limits, and the seed has changed that limit.
// A limit at its default excuses nothing: no run is large enough to be refused by one.
func (s *simulation) ranInto(names ...string) bool {
	return slices.ContainsFunc(names, func(name string) bool {
		_, drawn := s.setup.drawn.values[name]
		return s.coverage.Has(name) && drawn
	})
}

// rejectingLimits gives, for words in the reason why a handler was stopped, the limits that can cause it.
var rejectingLimits = map[string][]string{
	"wrote or sent too much":    {"Host.MaxEffectBytes", "Host.MaxEffects"},
	"limit of stored bytes":     {"Host.StoredBytes"},
	"replies have been put off": {"Host.RecordBytes", "Host.MaxSavedBytes"},
	"too many timers":           {"Host.MaxTimers", "Host.MaxTimerBytes", "Host.RecordBytes"},
	"too large":                 {"Host.MaxNoteBytes"},
	"no room for another":       {"Host.MaxEffectBytes"},
}

// overHostLimit reports whether a limit that the seed has lowered explains why a call was rejected.
func (s *simulation) overHostLimit(reason string) bool {
	for words, names := range rejectingLimits {
		if strings.Contains(reason, words) && s.ranInto(names...) {
			return true
		}
	}
	return false
}

// overRecordLimit reports whether such a limit explains why a move was aborted: the destination had no room for the
// service's records, and those were more than the reserves of all five kinds.
func (s *simulation) overRecordLimit(reason string) bool {
	_, size, _ := strings.Cut(reason, "no room in memory for the service's ")
	var bytes int
	_, err := fmt.Sscanf(size, "%d bytes", &bytes)
	return err == nil && bytes > 5*s.shared.Host.ReserveBytes.Get() && s.ranInto("Host.RecordBytes")
}

// overRegistryLimit reports whether such a limit explains why a command was refused.
func (s *simulation) overRegistryLimit(err error) bool {
	switch {
	case refused(err, request.Response_FULL):
		return s.diskFull(err.Error()) || s.ranInto("Registry.MaxServices", "Registry.MaxActiveMoves", "Registry.MaxPending", "Registry.MaxModuleBytes",
			"Registry.MaxTokens", "Registry.MaxBacklogBytes")
	case refused(err, request.Response_INVALID):
		return s.ranInto("Registry.MaxBatch")
	case refused(err, request.Response_EXISTS): // a deploy was given again after its key had been forgotten
		return s.ranInto("Registry.MaxMemos", "Registry.MaxMemoBytes")
	case refused(err, request.Response_NOT_FOUND):
		return s.forgetsMoves()
	case refused(err, request.Response_CONFLICT):
		return s.ranInto("Registry.SilentAfter", "Registry.OwnerWait", "Registry.MaxCompile")
	}
	return false
}

// forgetsMoves reports whether the registry has dropped ended moves from its ledger.
func (s *simulation) forgetsMoves() bool {
	return s.ranInto("Registry.MaxEndedMoves") && s.coverage.Has("Registry.ForgetMoves")
}
