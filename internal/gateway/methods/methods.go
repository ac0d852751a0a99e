// Package methods keeps a gateway's metrics for each method of the services and classes that an operator has named.
//
// Clients choose the methods' names, so the number of series must not be theirs to choose. A service has MaxMethods places for
// names. Those to which it has never replied may take only maxUnproven, so that slips and probes can't crowd out its real methods.
// The rest count together, as Other. See journal/metrics-for-each-method.md.
package methods

import (
	"sync/atomic"
	"time"
	"unicode/utf8"

	"github.com/prometheus/client_golang/prometheus"

	"meridian/internal/protocol/grid"
	"meridian/internal/protocol/outcome"
)

const (
	// MaxMethods is how many of one service's have their own series. A call and a query of one name count as two.
	MaxMethods  = 32
	maxUnproven = 8
	// Other stands for the methods that have no place.
	Other = "(other)"
)

var (
	buckets    = []float64{0.0005, 0.001, 0.0025, 0.005, 0.01, 0.025, 0.05, 0.1, 0.25, 0.5, 1, 2.5, 10}
	errorKinds = []outcome.Kind{outcome.Reject, outcome.Refusal, outcome.Unknown}
)

// A Meter counts for some names. The zero value has none.
type Meter struct {
	byName atomic.Pointer[map[string]*Service] // never changed in place
}

// A Service has the series of one name.
type Service struct {
	calls, errors *prometheus.CounterVec
	seconds       *prometheus.HistogramVec

	tenant string // the only one that can own the name

	// These belong to the one goroutine that counts.
	methods  map[method]*series
	unproven int
	admitted map[string]bool // the other tenants whose requests the service has run, and has not since turned away
}

type method struct {
	name  string
	query bool
}

type series struct {
	calls   prometheus.Counter
	errors  map[outcome.Kind]prometheus.Counter
	seconds prometheus.Observer
	proven  bool
}

// Set is given all the names, by one goroutine. Those that stay keep their counts.
func (m *Meter) Set(names []string) {
	next := make(map[string]*Service, len(names))
	for _, name := range names[:min(len(names), grid.MaxMetered)] {
		if next[name] = m.Find([]byte(name)); next[name] == nil {
			next[name] = newService(name)
		}
	}
	m.byName.Store(&next)
}

func newService(name string) *Service {
	const prefix = "meridian_method_"
	service := prometheus.Labels{"service": name}
	return &Service{
		calls: prometheus.NewCounterVec(prometheus.CounterOpts{
			Name: prefix + "calls_total", Help: "Clients' calls and queries that have ended at this gateway.", ConstLabels: service,
		}, []string{"method", "type"}),
		errors: prometheus.NewCounterVec(prometheus.CounterOpts{
			Name: prefix + "errors_total", Help: "Those of them that have had no reply.", ConstLabels: service,
		}, []string{"method", "type", "kind"}),
		seconds: prometheus.NewHistogramVec(prometheus.HistogramOpts{
			Name: prefix + "seconds", Help: "How long they have waited at this gateway for their end.", ConstLabels: service, Buckets: buckets,
		}, []string{"method", "type"}),
		tenant: grid.Prefix(name), methods: map[method]*series{}, admitted: map[string]bool{},
	}
}

// Find returns the series for an address, which may be an instance's, or nil. It allocates nothing.
func (m *Meter) Find(address []byte) *Service {
	byName := m.byName.Load()
	if byName == nil || len(*byName) == 0 {
		return nil
	}
	name, _, _ := grid.CutInstance(address)
	return (*byName)[string(name)]
}

// CountFor is Count, unless the caller may be a stranger. A request that fails early says nothing of whether it would have been let in.
func (s *Service) CountFor(caller grid.Caller, name string, query bool, code outcome.Code, waited time.Duration) {
	switch tenant := caller.Tenant(); {
	case caller.Operator() || string(tenant) == s.tenant:
	case turnedAway(code):
		delete(s.admitted, string(tenant))
		return
	case s.admitted[string(tenant)]:
	case code.Ran():
		s.admitted[string(tenant)] = true
	default:
		return
	}
	s.Count(name, query, code, waited)
}

func turnedAway(code outcome.Code) bool {
	return code == outcome.UnknownAddress || code == outcome.Forbidden
}

// Count takes the end of a call or a query. All calls of it must come from one goroutine, or lane.
func (s *Service) Count(name string, query bool, code outcome.Code, waited time.Duration) {
	place := s.placeOf(method{name, query}, code)
	place.calls.Inc()
	place.seconds.Observe(waited.Seconds())
	if code != outcome.Replied {
		place.errors[code.Kind()].Inc()
	}
}

func (s *Service) placeOf(m method, code outcome.Code) *series {
	replied := code == outcome.Replied
	if place := s.methods[m]; place != nil {
		if replied && !place.proven {
			place.proven, s.unproven = true, s.unproven-1
		}
		return place
	}
	named := len(s.methods)
	for _, query := range [...]bool{false, true} {
		if s.methods[method{Other, query}] != nil {
			named--
		}
	}
	// One who isn't let in gets no word into the service's metrics.
	if m.name != Other && (named >= MaxMethods || !replied && s.unproven >= maxUnproven || turnedAway(code) || !utf8.ValidString(m.name)) {
		return s.placeOf(method{Other, m.query}, code)
	}
	kind := map[bool]string{false: "call", true: "query"}[m.query]
	place := &series{
		calls: s.calls.WithLabelValues(m.name, kind), seconds: s.seconds.WithLabelValues(m.name, kind),
		errors: map[outcome.Kind]prometheus.Counter{}, proven: replied || m.name == Other,
	}
	for _, failure := range errorKinds {
		place.errors[failure] = s.errors.WithLabelValues(m.name, kind, string(failure))
	}
	if s.methods[m] = place; !place.proven {
		s.unproven++
	}
	return place
}

// Without returns a collector of the series, but for the names that a scraper may not know of.
func (m *Meter) Without(hidden func(name string) bool) prometheus.Collector { return view{m, hidden} }

type view struct {
	meter  *Meter
	hidden func(string) bool
}

// Describe sends nothing: which series there are changes.
func (view) Describe(chan<- *prometheus.Desc) {}

func (v view) Collect(out chan<- prometheus.Metric) {
	byName := v.meter.byName.Load()
	if byName == nil {
		return
	}
	for name, s := range *byName {
		if !v.hidden(name) {
			s.calls.Collect(out)
			s.errors.Collect(out)
			s.seconds.Collect(out)
		}
	}
}
