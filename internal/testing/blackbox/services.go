package blackbox

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	apiv1 "meridian/api/v1"
	"meridian/api/v1/apiv1connect"
	"meridian/internal/testing/blackbox/testservice"
)

const (
	deposit    = 100_000 // what each bank starts with
	blocksPage = 128     // of ballast, in one call
	ledgerPage = 2000    // entries, in one call
)

// build runs go build, as the documents tell a user to.
func build(ctx context.Context, pkg, out string, wasm bool, flags ...string) error {
	cmd := exec.CommandContext(ctx, "go", slices.Concat([]string{"build"}, flags, []string{"-o", out, pkg})...)
	if wasm {
		cmd = exec.CommandContext(ctx, "go", "build", "-buildmode=c-shared", "-o", out, pkg)
		cmd.Env = append(os.Environ(), "GOOS=wasip1", "GOARCH=wasm")
	}
	if output, err := cmd.CombinedOutput(); err != nil {
		return fmt.Errorf("building %s: %w\n%s", pkg, err, output)
	}
	return nil
}

// deploy creates the services, and gives them their first state.
func (r *run) deploy() error {
	counts := map[string]int{kindAnchor: r.Groups, kindBulk: r.Groups, kindHoard: 5 * r.Rounds, kindMover: len(copyScenarios) * r.Rounds,
		kindWitness: 4 * r.Groups, kindMortal: 2 * r.Groups, kindCounter: r.Groups, kindBank: r.Groups + 1}
	for _, module := range []struct {
		pkg   string
		kinds []string
	}{
		{"meridian/internal/testing/blackbox/testservice/module", []string{kindAnchor, kindBulk, kindHoard, kindMover, kindWitness, kindMortal}},
		{"meridian/examples/counter", []string{kindCounter}},
		{"meridian/examples/bank", []string{kindBank}},
	} {
		file := filepath.Join(r.Dir, filepath.Base(module.pkg)+".wasm")
		if err := build(r.alive, module.pkg, file, true); err != nil {
			return err
		}
		code, err := os.ReadFile(file)
		if err != nil {
			return err
		}
		q := &apiv1.DeployRequest{Key: module.pkg, Module: &apiv1.Module{Code: code}}
		for _, kind := range module.kinds {
			q.Services = append(q.Services, r.plan(kind, counts[kind])...)
		}
		resp, err := invoke(r.alive, r, apiv1connect.GridClient.Deploy, q)
		if err == nil && r.versions == nil {
			err = r.storeTwin(code, resp.Module)
		}
		if err != nil {
			return fmt.Errorf("deploying %s: %w", module.pkg, err)
		}
	}
	if r.Thorough {
		r.planApart(kindFresh, freshServices)
	}
	r.planApart(kindCrowd, crowdServices*r.Rounds)
	pin := &apiv1.PinRequest{Addresses: slices.Concat(r.byKind[kindAnchor], r.byKind[kindBulk]), Pinned: true}
	if _, err := invoke(r.alive, r, apiv1connect.GridClient.Pin, pin); err != nil {
		return err
	}
	return r.eachService(r.endow)
}

// plan enters so many services in the record, dealt out over the groups.
func (r *run) plan(kind string, count int) (services []*apiv1.NewService) {
	for i := range count {
		address, s := fmt.Sprint(r.prefix, kind, "-", i), &Service{Kind: kind, Home: uint32(i % r.Groups)}
		if kind == kindWitness && i < 4 {
			s.Blocks = r.Largest / testservice.BlockSize >> (2 * i)
		}
		r.record.Services[address] = s
		r.addresses, r.byKind[kind] = append(r.addresses, address), append(r.byKind[kind], address)
		services = append(services, &apiv1.NewService{Address: address, Group: proto.Uint32(s.Home)})
	}
	return services
}

// storeTwin stores the witness again with a custom section added, as something to upgrade to.
func (r *run) storeTwin(code, hash []byte) error {
	twin, err := invoke(r.alive, r, apiv1connect.GridClient.Deploy, &apiv1.DeployRequest{Module: &apiv1.Module{Code: append(code, 0, 2, 1, '2')}})
	if err == nil {
		r.versions = [][]byte{hash, twin.Module}
	}
	return err
}

func (r *run) eachService(do func(address string, s *Service) error) error {
	var all errgroup.Group
	all.SetLimit(128) // a token may have only so many requests open
	for address, s := range r.record.Services {
		all.Go(func() error { return do(address, s) })
	}
	return all.Wait()
}

func (r *run) endow(address string, s *Service) error {
	if s.Kind == kindBank {
		c, err := r.ask(address, "deposit", fmt.Sprint("main ", deposit))
		r.keep(c)
		return err
	}
	for from := 0; from < s.Blocks; from += blocksPage {
		if _, err := r.ask(address, "fill", fmt.Sprint(from, " ", min(from+blocksPage, s.Blocks))); err != nil {
			return err
		}
	}
	return nil
}

// talkers returns the witnesses that may have calls and timers under way when their clients have ended.
func (r *run) talkers() []string {
	return slices.Concat(r.byKind[kindAnchor], r.byKind[kindBulk], r.byKind[kindWitness])
}

// quiet waits until none of the witnesses expects an outcome or a timer, and none has changed between two rounds of asking.
func (r *run) quiet(witnesses []string) error {
	for last := ""; ; {
		heads, waiting := "", ""
		for _, address := range witnesses {
			for method, into := range map[string]*string{"pending": &waiting, "peek": &heads} {
				c, err := r.ask(address, method, "")
				if err != nil {
					return err
				}
				*into += c.outcome().Body
			}
		}
		if waiting == "" && heads == last {
			return nil
		}
		if last = heads; !sleep(r.alive, 200*time.Millisecond) {
			return fmt.Errorf("the witnesses still wait for %s", waiting)
		}
	}
}

// readBack reads a service's final state.
func (r *run) readBack(address string, s *Service) error {
	if s.mayBeDeleted() {
		return nil
	}
	c, err := r.ask(address, cmp.Or(map[string]string{kindCounter: "get", kindBank: "total"}[s.Kind], "peek"), "")
	if err != nil {
		return err
	}
	s.Owner = c.outcome().Group
	if s.Kind == kindBank {
		s.Total, err = strconv.ParseInt(c.outcome().Body, 10, 64)
	} else if r.keep(c); s.Kind != kindCounter {
		err = readWitness(s, func(method, args string) (string, error) {
			c, err := r.ask(address, method, args)
			return c.Attempts[0].Body, err
		})
	}
	s.Read = err == nil
	return err
}

// readEntries reads the entries that a witness has from one position to just before another.
func readEntries(call reader, from, to int) (entries []testservice.Entry, _ error) {
	page, err := call("read", fmt.Sprint(from, " ", to))
	if err != nil {
		return nil, err
	}
	for line := range strings.Lines(page) {
		e, err := testservice.ParseEntry(strings.TrimSuffix(line, "\n"))
		if err != nil {
			return nil, err
		}
		entries = append(entries, e)
	}
	return entries, nil
}

func readWitness(s *Service, call reader) error {
	for from := s.Taken.Position + 1; ; from += ledgerPage {
		page, err := readEntries(call, from, from+ledgerPage)
		if err != nil {
			return err
		} else if len(page) == 0 {
			break
		}
		s.Ledger = append(s.Ledger, page...)
	}
	for from := 0; from < s.Blocks; from += blocksPage {
		page, err := call("audit", fmt.Sprint(from, " ", min(from+blocksPage, s.Blocks)))
		if err != nil {
			return err
		}
		for word := range strings.FieldsSeq(page) {
			version, err := strconv.Atoi(word)
			if err != nil {
				return err
			}
			s.Ballast = append(s.Ballast, version)
		}
	}
	return s.checkTrimmed(call)
}
