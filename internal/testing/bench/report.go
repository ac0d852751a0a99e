package bench

import (
	"bytes"
	"encoding/json"
	"fmt"
	"math"
	"os"
	"strconv"
	"time"
)

// A Report is the result of a run. docs/bench.md defines each figure. One that could not be measured is
// null, never zero.
type Report struct {
	Verdict    string   `json:"verdict"` // pass or fail
	Violations []string `json:"violations"`
	Faults     int      `json:"faults"`
	Calls      Calls    `json:"calls"`
	Moves      Moves    `json:"moves"`
	Traffic    []Block  `json:"traffic"` // in the order of the workload's file

	BystanderRatio *float64 `json:"bystander_p99_ratio"`
	Relief         *Seconds `json:"relief_s"`
	Cooled         *Seconds `json:"cooled_s"`
	Healed         *Seconds `json:"healed_s"`
	CPUPerCall     *float64 `json:"cpu_us_per_call"`
	PeakRSS        *float64 `json:"peak_rss_mib"`
	PeakDisk       *float64 `json:"peak_disk_mib"`

	Notes     []string           `json:"notes"`    // whatever qualifies the figures
	Workload  string             `json:"workload"` // its fingerprint, with the seed and the scale
	Seed      uint64             `json:"seed"`
	Setup     *Setup             `json:"setup,omitempty"`
	CPUByRole map[string]float64 `json:"cpu_us_per_call_by_role,omitempty"`
	Generator GeneratorReport    `json:"generator"`
	Series    Series             `json:"series"`
	Worst     []*SlowCall        `json:"worst_waits"` // no two overlap in time
	Usual     []UsualWait        `json:"usual_waits"`
	Orders    []OrderReport      `json:"orders"`
	Probes    []Probe            `json:"probes"`
	FaultLog  []FaultReport      `json:"fault_log"`
	Nodes     []NodeUsage        `json:"nodes,omitempty"`
	Hosts     []HostUsage        `json:"hosts,omitempty"`
	Control   *Control           `json:"control,omitempty"`
}

// Calls are the figures of the workload's calls. Drive calls and probes are not among them.
type Calls struct {
	Offered  int64            `json:"offered"`
	Answered int64            `json:"answered"`
	Rejected int64            `json:"rejected"`
	Unknown  int64            `json:"unknown"`
	PerS     float64          `json:"per_s"`
	P50      Millis           `json:"p50_ms"`
	P99      Millis           `json:"p99_ms"`
	P999     Millis           `json:"p999_ms"`
	Max      Millis           `json:"max_ms"`
	OnTime   float64          `json:"share_within_100ms"` // of those offered
	Probes   int64            `json:"probes"`
	Rejects  map[string]int64 `json:"rejects_by_reason,omitempty"` // probes' too
}

// A Block is the figures of one block of traffic. Its waits are null if none of its calls was answered.
type Block struct {
	Offered  int64   `json:"offered"`
	Answered int64   `json:"answered"`
	Rejected int64   `json:"rejected"`
	P50      *Millis `json:"p50_ms"`
	P99      *Millis `json:"p99_ms"`
	Max      *Millis `json:"max_ms"`
}

// Moves are the figures of all moves.
type Moves struct {
	Ordered      int     `json:"ordered"`
	Done         int     `json:"done"`
	Aborted      int     `json:"aborted"`
	Refused      int     `json:"refused"`
	Slowed       int     `json:"slowed"`
	Bytes        int64   `json:"bytes"`
	SlowestOrder Seconds `json:"slowest_order_s"`
	StallP99     *Millis `json:"stall_p99_ms"`
	StallMax     *Millis `json:"stall_max_ms"`
	ControlP99   *Millis `json:"control_p99_ms"`
	Unmeasured   int     `json:"unmeasured"`
	FreezeMax    *Millis `json:"freeze_max_ms"`
	MirrorMax    *Millis `json:"mirror_max_ms"`

	StallP50     *Millis        `json:"stall_p50_ms"`
	ControlMax   *Millis        `json:"control_max_ms"`
	AboveControl *Millis        `json:"stall_above_control_ms"` // StallP99 less ControlP99
	NotOrdered   int            `json:"not_ordered"`            // asked for, but no service fitted
	Refusals     map[string]int `json:"refusals_by_reason,omitempty"`
	Each         []Move         `json:"each"`
}

// A Move is the figures of one move. Its times count from the start of the traffic.
type Move struct {
	ID          uint64   `json:"id"`
	Order       uint64   `json:"order"`
	Address     string   `json:"address"`
	Class       string   `json:"class"`
	Source      int      `json:"source"`
	Destination int      `json:"destination"`
	Phase       string   `json:"phase"` // at the end of the run
	Reason      string   `json:"reason,omitempty"`
	Bytes       int64    `json:"bytes"`
	Ordered     Seconds  `json:"ordered_s"`
	Began       *Seconds `json:"began_s"`  // it left the queue
	Copied      *Seconds `json:"copied_s"` // only the latest writes were left to send
	Committed   *Seconds `json:"committed_s"`
	Ended       Seconds  `json:"ended_s"`
	Mirror      *Millis  `json:"mirror_ms"`
	Freeze      *Millis  `json:"freeze_ms"` // by the source's own account
	Slowed      bool     `json:"slowed"`    // it slowed its service at some time
	Staged      bool     `json:"staged"`    // before its order
	Probed      bool     `json:"probed"`
	Stall       *Millis  `json:"stall_ms"`
	Control     *Millis  `json:"control_ms"`
	// Where the call that set the stall spent most of its wait, and all of that call's account.
	StallCause  *string   `json:"stall_cause"`
	StallCall   *SlowCall `json:"stall_call,omitempty"`
	ControlCall *SlowCall `json:"control_call,omitempty"`
}

// An OrderReport is the figures of one order.
type OrderReport struct {
	At               Seconds `json:"at_s"`
	Took             Seconds `json:"took_s"`
	Moves            int     `json:"moves"`
	BystanderCalls   int64   `json:"bystander_calls"` // while its moves ran, of those traced
	BystandersBefore Millis  `json:"bystander_p99_before_ms"`
	BystandersDuring Millis  `json:"bystander_p99_during_ms"`
}

// A CallSeries has an entry for each second.
type CallSeries struct {
	// In these a call belongs to the second in which it fell due.
	Answered []int64  `json:"answered"`
	P50      []Millis `json:"p50_ms"`
	P99      []Millis `json:"p99_ms"`
	Max      []Millis `json:"max_ms"`
	// In these it belongs to the second in which its outcome came. They go on until the last outcome.
	AnsweredCame []int64 `json:"answered_came"`
	RejectedCame []int64 `json:"rejected_came"`
}

// Series is the run second by second.
type Series struct {
	CallSeries
	Traffic []CallSeries `json:"traffic"` // in the order of the workload's file
	// The waits that relief is judged by.
	StayersFrom Seconds  `json:"stayers_from_s"`
	StayersCalm Millis   `json:"stayers_calm_p99_ms"`
	StayersP99  []Millis `json:"stayers_p99_ms"`
}

// A GeneratorReport says how well the generators kept time. Their lateness is part of every wait.
type GeneratorReport struct {
	Count      int     `json:"count"`
	LateP50    Millis  `json:"late_p50_ms"`
	LateP99    Millis  `json:"late_p99_ms"`
	LateMax    Millis  `json:"late_max_ms"`
	CPUPerCall float64 `json:"cpu_us_per_call"`
	GCPauses   Millis  `json:"gc_pauses_ms"` // in all
	Rounds     float64 `json:"work_rounds_per_us,omitempty"`
}

// Setup describes a run, and says how long its other stages took.
type Setup struct {
	Groups   int     `json:"groups"`
	Replicas int     `json:"replicas"`
	Gateways int     `json:"gateways"`
	Hosts    int     `json:"hosts"`
	CPUs     int     `json:"cpus"` // of all hosts
	Services int     `json:"services"`
	StateMiB float64 `json:"state_mib"`
	Start    Seconds `json:"start_s"`
	Load     Seconds `json:"load_s"`
	Settle   Seconds `json:"settle_s"`
	ReadBack Seconds `json:"read_back_s"`
}

// A FaultReport is one fault that was injected.
type FaultReport struct {
	Block  int      `json:"block"` // in the order of the workload's file
	Due    Seconds  `json:"due_s"`
	At     Seconds  `json:"at_s"`
	Undone Seconds  `json:"undone_s"`
	Do     string   `json:"do"`
	Nodes  []string `json:"nodes"`
	When   string   `json:"when,omitempty"`
	Seen   string   `json:"seen,omitempty"` // the phase that the move was last seen in
}

// Control is what the same traffic met with no moves or faults. Its ratio and relief are those of the
// same services in the same windows, and so show how much of the run's is noise.
type Control struct {
	Calls          Calls       `json:"calls"`
	Traffic        []Block     `json:"traffic"`
	BystanderRatio *float64    `json:"bystander_p99_ratio"`
	Relief         *Seconds    `json:"relief_s"`
	Cooled         *Seconds    `json:"cooled_s"`
	CPUPerCall     *float64    `json:"cpu_us_per_call"`
	Series         Series      `json:"series"`
	Worst          []*SlowCall `json:"worst_waits"`
	Nodes          []NodeUsage `json:"nodes,omitempty"`
	Hosts          []HostUsage `json:"hosts,omitempty"`
}

// Passed reports whether every promise held.
func (r *Report) Passed() bool { return len(r.Violations) == 0 }

func (r *Report) violate(lines ...string) {
	r.Violations, r.Verdict = append(r.Violations, lines...), "pass"
	if !r.Passed() {
		r.Verdict = "fail"
	}
}

func (r *Report) note(format string, args ...any) {
	r.Notes = append(r.Notes, fmt.Sprintf(format, args...))
}

// Write saves r as JSON.
func (r *Report) Write(path string) error {
	text, err := json.MarshalIndent(r, "", " ")
	if err != nil {
		return err
	}
	return os.WriteFile(path, append(joinFigures(text), '\n'), 0o644)
}

// joinFigures puts each list of figures in indented JSON on one line. With hundreds of nodes their indents would be most of a report.
func joinFigures(text []byte) (joined []byte) {
	inList := false
	for line := range bytes.Lines(text) {
		bare := bytes.TrimLeft(line, " ")
		figure := !bytes.ContainsAny(bare[:1], `"{}[]`)
		if figure || inList && bare[0] == ']' {
			joined, line = bytes.TrimSuffix(joined, []byte("\n")), bare
		}
		joined, inList = append(joined, line...), figure
	}
	return joined
}

// ReadReport is the inverse of Report.Write.
func ReadReport(path string) (*Report, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	r := new(Report)
	if err := json.Unmarshal(text, r); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return r, nil
}

// Millis and Seconds are durations that are written as plain numbers of that unit, to the microsecond.
type (
	Millis  time.Duration
	Seconds time.Duration
)

// D converts m.
func (m Millis) D() time.Duration { return time.Duration(m) }

// D converts s.
func (s Seconds) D() time.Duration { return time.Duration(s) }

// MarshalJSON implements json.Marshaler.
func (m Millis) MarshalJSON() ([]byte, error) { return inUnits(m.D(), 1e3), nil }

// MarshalJSON implements json.Marshaler.
func (s Seconds) MarshalJSON() ([]byte, error) { return inUnits(s.D(), 1e6), nil }

// UnmarshalJSON implements json.Unmarshaler.
func (m *Millis) UnmarshalJSON(text []byte) error { return fromUnits((*time.Duration)(m), text, 1e3) }

// UnmarshalJSON implements json.Unmarshaler.
func (s *Seconds) UnmarshalJSON(text []byte) error { return fromUnits((*time.Duration)(s), text, 1e6) }

func inUnits(d time.Duration, microsEach float64) []byte {
	return strconv.AppendFloat(nil, float64(d.Microseconds())/microsEach, 'f', -1, 64)
}

func fromUnits(d *time.Duration, text []byte, microsEach float64) error {
	v, err := strconv.ParseFloat(string(text), 64)
	*d = time.Duration(math.Round(v*microsEach)) * time.Microsecond
	return err
}

func rounded(v float64) float64 { return math.Round(v*1000) / 1000 }

func mebibytes(bytes int64) float64 { return math.Round(float64(bytes)/(1<<20)*10) / 10 }
