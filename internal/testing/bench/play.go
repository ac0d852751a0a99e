package bench

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"time"

	"meridian/internal/node/localgrid"
)

// A Player does one host's part of the runs in a prepared folder.
type Player struct {
	Dir  string
	Host string
	Runs []int         // their numbers, from 1; default: all
	Wait time.Duration // for a host that is late, or has gone silent
	// MayLose is how many hosts that have no generator may fail or go silent. Only the first host heeds it.
	MayLose int

	Data      string // where the nodes' disks are made; default: with temporary files
	Out       string // where logs, profiles and reports go
	Binary    string // the meridian program that the nodes run; default: this one
	Profile   bool
	Profiling Profiling // whose Dir is chosen for each run

	Say func(format string, args ...any)
	// Report is given each report and its file, on the host that writes them.
	Report func(r *Report, file string)

	script *Script
	module []byte
}

// Play returns when this host's part is over, and its nodes have ended. An error on any host is one on all, beyond MayLose.
// A broken promise is no error: it is in the report.
func (p *Player) Play(ctx context.Context) (err error) {
	hosts, err := p.read()
	if err != nil {
		return err
	}
	if !slices.Contains(hosts, p.Host) {
		p.Say("host %s has no part in these runs", p.Host)
		return nil
	}
	program, err := ownDigest()
	if err != nil {
		return err
	}
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	p.Say("waiting for the %d hosts to meet at %s", len(hosts), hosts[0])
	place, err := meeting{
		self: p.Host, hosts: hosts, port: p.script.Port, secret: p.script.Secret, program: fmt.Sprint(program, p.Runs), wait: p.Wait, fail: fail,
		mayLose: p.MayLose, generators: p.script.Runs[0].Generators,
	}.join(ctx)
	if err != nil {
		return err
	}
	for i, number := range p.Runs {
		run := p.script.Runs[number-1]
		team := team{board: place, prefix: strconv.Itoa(i) + "/", self: p.Host, hosts: run.Hosts(), generators: run.Generators}
		if err == nil && slices.Contains(team.hosts, p.Host) {
			p.Say("run %d: %s", number, run.Name)
			// The name is new each time, so that playing a run again keeps what it gave before.
			name := fmt.Sprintf("%02d-%s-%s", number, run.Name, place.began().UTC().Format("0102-150405"))
			err = p.play(ctx, number, team, filepath.Join(p.Out, name))
		}
	}
	if err != nil && ctx.Err() != nil {
		err = whyEnded(ctx)
	}
	place.leave(err)
	return err
}

// read reads the folder, and returns the hosts that have a part in any of the runs.
func (p *Player) read() (hosts []string, err error) {
	if p.script, err = readScript(p.Dir); err != nil {
		return nil, err
	}
	if !slices.Contains(p.script.Hosts, p.Host) {
		return nil, fmt.Errorf("%s was prepared for no host %q: give --host the name that this one has in the hosts file", p.Dir, p.Host)
	}
	if len(p.Runs) == 0 {
		for i := range p.script.Runs {
			p.Runs = append(p.Runs, i+1)
		}
	}
	for i, number := range p.Runs {
		if number < 1 || number > len(p.script.Runs) || slices.Contains(p.Runs[:i], number) {
			return nil, fmt.Errorf("--run %d is given twice, or is not among the runs 1 to %d", number, len(p.script.Runs))
		}
		hosts = distinct(hosts, p.script.Runs[number-1].Hosts())
	}
	p.module, err = os.ReadFile(filepath.Join(p.Dir, moduleFile))
	return hosts, err
}

// ownDigest tells builds of this program apart. Hosts must have the same, as their data has no other version.
func ownDigest() (string, error) {
	path, err := os.Executable()
	if err != nil {
		return "", err
	}
	file, err := os.Open(path)
	if err != nil {
		return "", err
	}
	defer file.Close()
	digest := sha256.New()
	_, err = io.Copy(digest, file)
	return fmt.Sprintf("%x", digest.Sum(nil)), err
}

// play does one run. Its logs and profiles go into the folder out, and its report beside that.
func (p *Player) play(ctx context.Context, number int, team team, out string) (err error) {
	plan, err := ReadPlan(runPath(p.Dir, number, workloadFile), p.script.Seed, p.script.Scale)
	if err != nil {
		return err
	}
	o := Options{
		Mode: p.script.Mode, Gateways: len(p.script.Runs[number-1].Nodes.Gateways),
		Binary: p.Binary, Say: p.Say, Tick: func(_ *localgrid.Grid, t Tick) { p.Say("%v", t) },
	}
	o.BeforeControl = func(r *Report) error { return r.Write(out + ".json") }
	if p.Profile {
		o.Profiling = p.Profiling
		o.Profiling.Dir = filepath.Join(out, "profiles")
	}
	// The name is the same each time, so that a play clears away the disks of one that was killed.
	data := filepath.Join(cmp.Or(p.Data, os.TempDir()), fmt.Sprintf("meridian-play-%s-%d", p.Host, p.script.Port))
	defer func() { err = errors.Join(err, os.RemoveAll(data)) }()
	r, err := o.runTrials(ctx, plan, p.module, team, func(ctx context.Context, trial string, size localgrid.Options) (*localgrid.Grid, error) {
		size.Dir, size.Logs, size.Host = data, filepath.Join(out, trial), p.Host
		if err := errors.Join(os.RemoveAll(data), os.MkdirAll(data, 0o700), os.MkdirAll(size.Logs, 0o755)); err != nil {
			return nil, err
		}
		if err := os.CopyFS(data, os.DirFS(runPath(p.Dir, number, gridFolder))); err != nil {
			return nil, err
		}
		ctx, cancel := context.WithTimeout(ctx, readyTime)
		defer cancel()
		return localgrid.Start(ctx, size)
	})
	if err != nil || r == nil {
		return err
	}
	if err := r.Write(out + ".json"); err != nil {
		return err
	}
	p.Report(r, out+".json")
	return nil
}
