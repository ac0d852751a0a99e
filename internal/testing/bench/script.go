package bench

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"meridian/internal/identity/topology"
	"meridian/internal/node/localgrid"
	"meridian/internal/testing/testservice"
	"meridian/internal/testing/workload"
)

// A prepared folder holds these, and for each run a folder with its number. That holds the last two.
const (
	scriptFile   = "play.json"
	moduleFile   = "services.wasm"
	workloadFile = "workload.toml"
	gridFolder   = "grid" // its keys and its plan

	scriptFormat = 1
)

// A Script says what each host does in a series of runs. Every host has a copy.
type Script struct {
	Format int      `json:"format"`
	Hosts  []string `json:"hosts"`  // all that the hosts file names
	Port   int      `json:"port"`   // of the board. The nodes have those above it
	Secret string   `json:"secret"` // for the board

	Mode
	Scale float64 `json:"scale"`
	Seed  *uint64 `json:"seed"` // in place of the workloads'

	Runs []ScriptRun `json:"runs"`
}

// A ScriptRun is one run of a Script, with its control if there is one.
type ScriptRun struct {
	Name       string              `json:"name"`
	Generators []string            `json:"generators"` // the first is the same in all runs
	Nodes      localgrid.Placement `json:"nodes"`
}

// Hosts lists those that have a part in r. The first keeps the board and writes the report.
func (r ScriptRun) Hosts() []string {
	return distinct(r.Generators, r.Nodes.Gateways, r.Nodes.Registry, r.Nodes.Groups)
}

// A Preparation is what Prepare needs besides the settings of a Script.
type Preparation struct {
	Workloads []string // their files
	Hosts     Hosts
	Gateways  int    // 0 is one on each host for gateways, or else by the load
	Module    []byte // default: built from this program's own source
}

// Prepare adds a run for each workload to s, and writes all that hosts need for them to a new folder.
func (s *Script) Prepare(ctx context.Context, dir string, p Preparation) (err error) {
	if entries, err := os.ReadDir(dir); len(entries) > 0 {
		return fmt.Errorf("%s is not empty: remove it, or choose another folder", dir)
	} else if err != nil && !errors.Is(err, os.ErrNotExist) {
		return err // a failure below would remove whatever it is
	}
	if p.Gateways < 0 {
		return fmt.Errorf("a grid can't have %d gateways", p.Gateways)
	}
	defer func() {
		if err != nil {
			err = errors.Join(err, os.RemoveAll(dir))
		}
	}()
	s.Format, s.Hosts, s.Secret = scriptFormat, p.Hosts.all(), rand.Text()
	for i, file := range p.Workloads {
		plan, err := ReadPlan(file, s.Seed, s.Scale)
		if err != nil {
			return err
		}
		run := ScriptRun{Name: strings.TrimSuffix(filepath.Base(file), filepath.Ext(file))}
		run.Generators, run.Nodes = p.Hosts.place(plan, p.Gateways)
		s.Runs = append(s.Runs, run)
		if err := localgrid.Provision(runPath(dir, i+1, gridFolder), run.Nodes, s.Port+1); err != nil {
			return err
		}
		text, err := os.ReadFile(file)
		if err != nil {
			return err
		}
		if err := os.WriteFile(runPath(dir, i+1, workloadFile), text, 0o600); err != nil {
			return err
		}
	}
	if p.Module == nil {
		if p.Module, err = testservice.Build(ctx); err != nil {
			return err
		}
	}
	if err := os.WriteFile(filepath.Join(dir, moduleFile), p.Module, 0o600); err != nil {
		return err
	}
	return topology.WriteJSON(filepath.Join(dir, scriptFile), s)
}

func runPath(dir string, number int, name string) string {
	return filepath.Join(dir, strconv.Itoa(number), name)
}

func readScript(dir string) (*Script, error) {
	s := new(Script)
	if err := topology.ReadJSON(filepath.Join(dir, scriptFile), s); errors.Is(err, os.ErrNotExist) {
		return nil, fmt.Errorf("%s has no %s: make the folder with `meridian bench prepare`", dir, scriptFile)
	} else if err != nil {
		return nil, err
	}
	if s.Format != scriptFormat {
		return nil, fmt.Errorf("%s has format %d, and this program reads %d: prepare it again", dir, s.Format, scriptFormat)
	}
	return s, nil
}

// ReadPlan reads a workload, replaces its seed if one is given, and multiplies its rates.
func ReadPlan(path string, seed *uint64, scale float64) (*workload.Plan, error) {
	w, err := workload.Read(path)
	if err != nil {
		return nil, err
	}
	if seed != nil {
		w.Seed = *seed
	}
	if err := w.Scale(scale); err != nil {
		return nil, fmt.Errorf("--scale %v: %w", scale, err)
	}
	return workload.NewPlan(w), nil
}
