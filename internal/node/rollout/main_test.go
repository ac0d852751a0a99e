//go:build linux

package rollout_test

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"connectrpc.com/connect"

	apiv1 "meridian/api/v1"
	"meridian/api/v1/apiv1connect"
	"meridian/client"
	_ "meridian/internal/cli" // so that go test runs these again when the program has changed
	"meridian/internal/node/localgrid/gridtest"
	"meridian/internal/node/program"
	"meridian/internal/platform/process"
)

// timeout only keeps a broken test from hanging.
const timeout = 2 * time.Minute

func TestMain(m *testing.M) { gridtest.Main(m) }

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// An operator runs commands on the grid in a folder.
type operator struct {
	*testing.T
	dir   string
	flags []string
}

func (o operator) must(err error) {
	o.Helper()
	if err != nil {
		o.Fatal(err)
	}
}

func (o operator) command(binary string, args ...string) *exec.Cmd {
	return exec.CommandContext(o.Context(), binary, slices.Concat(args, o.flags, []string{"--dir", o.dir, "--pass", "--timeout", timeout.String()})...)
}

// run wants a command to succeed, and to print a phrase.
func (o operator) run(phrase, binary string, args ...string) {
	o.Helper()
	if output, err := o.command(binary, args...).CombinedOutput(); err != nil || !strings.Contains(string(output), phrase) {
		o.Fatalf("%v should succeed with %q: %v\n%s", args, phrase, err, output)
	}
}

func (o operator) fails(phrase, binary string, args ...string) {
	o.Helper()
	if output, err := o.command(binary, args...).CombinedOutput(); err == nil || !strings.Contains(string(output), phrase) {
		o.Fatalf("%v should fail with %q: %v\n%s", args, phrase, err, output)
	}
}

func (o operator) eventually(what string, holds func() bool) {
	o.Helper()
	for began := time.Now(); !holds(); time.Sleep(2 * time.Millisecond) {
		if time.Since(began) > timeout {
			o.Fatalf("gave up waiting until %s", what)
		}
	}
}

// edited returns the path of a changed copy of a program.
func (o operator) edited(binary string, edit func([]byte) []byte) string {
	path := filepath.Join(o.TempDir(), "edited")
	syscall.ForkLock.RLock() // or another test's child could hold it open
	defer syscall.ForkLock.RUnlock()
	o.must(os.WriteFile(path, edit(must(os.ReadFile(binary))), 0o700))
	return path
}

// sibling returns another program with the same formats.
func (o operator) sibling(binary string) string {
	return o.edited(binary, func(code []byte) []byte { return append(code, 0) })
}

func flipABit(code []byte) []byte {
	code[len(code)/2] ^= 1
	return code
}

func runs(pid int, binary string) bool {
	running, _ := program.Hash(fmt.Sprintf("/proc/%d/exe", pid))
	return running == must(program.Hash(binary))
}

// underLoad makes calls of every kind while do runs, and keeps one without an identity open throughout. None may fail, or run twice.
func (o operator) underLoad(config client.Config, do func()) {
	o.Helper()
	var mu sync.Mutex
	var numbers []int
	var longest time.Duration
	record := func(kind string, reply []byte, err error) {
		mu.Lock()
		defer mu.Unlock()
		if number, bad := strconv.Atoi(string(reply)); err != nil || bad != nil {
			o.Errorf("a call by %s: %s %v", kind, reply, err)
		} else {
			numbers = append(numbers, number)
		}
	}
	ctx, stop := context.WithCancel(o.Context())
	var calling sync.WaitGroup
	callers := o.callers(config)
	for kind, call := range callers {
		for _, pause := range []time.Duration{0, 2 * time.Millisecond, 700 * time.Millisecond} {
			calling.Go(func() {
				for process.Sleep(ctx, pause) {
					began := time.Now()
					reply, err := call("next")
					record(kind, reply, err)
					if time.Since(began) > time.Second {
						o.Logf("a call by %s waited from %s for %v", kind, began.Format(time.StampMilli), time.Since(began))
					}
					mu.Lock()
					longest = max(longest, time.Since(began))
					mu.Unlock()
				}
			})
		}
	}
	calling.Go(func() {
		reply, err := callers["plain HTTP"]("wait")
		record("plain HTTP, with a deferred reply", reply, err)
	})
	defer func() {
		stop()
		o.eventually("the latch opens", func() bool { _, err := callers["the Go client"]("open"); return err == nil || o.Failed() })
		calling.Wait()
		slices.Sort(numbers)
		for i, number := range numbers {
			if number != numbers[0]+i {
				o.Fatalf("the reply %d follows %d", number, numbers[i-1])
			}
		}
		o.Logf("%d calls; the longest took %v", len(numbers), longest)
	}()
	do()
}

func (o operator) callers(config client.Config) map[string]func(method string) ([]byte, error) {
	ctx, url, authorization := o.Context(), config.Gateways[0], "Bearer "+config.Token
	web := func(multiplexed bool) *http.Client {
		transport := &http.Transport{TLSClientConfig: &tls.Config{RootCAs: x509.NewCertPool()}, Protocols: new(http.Protocols), MaxIdleConnsPerHost: 8}
		transport.TLSClientConfig.RootCAs.AppendCertsFromPEM(config.CA)
		transport.Protocols.SetHTTP1(!multiplexed)
		transport.Protocols.SetHTTP2(multiplexed)
		transport.Protocols.SetUnencryptedHTTP2(multiplexed)
		o.Cleanup(transport.CloseIdleConnections)
		return &http.Client{Transport: transport}
	}
	pipelined, plain, grpc := must(client.New(config)), web(false), apiv1connect.NewGridClient(web(true), url, connect.WithGRPC())
	o.Cleanup(func() { pipelined.Close() })
	return map[string]func(string) ([]byte, error){
		"the Go client": func(method string) ([]byte, error) {
			reply, err := pipelined.Call(ctx, "latch", method, nil)
			return reply.Body, err
		},
		"plain HTTP": func(method string) ([]byte, error) {
			request := must(http.NewRequestWithContext(ctx, http.MethodPost, url+"/v1/call/latch/"+method, strings.NewReader("body")))
			request.Header = http.Header{"Authorization": {authorization}, "Meridian-Timeout": {fmt.Sprint(timeout.Milliseconds())}}
			response, err := plain.Do(request)
			if err != nil {
				return nil, err
			}
			defer response.Body.Close()
			return io.ReadAll(response.Body)
		},
		"gRPC": func(method string) ([]byte, error) {
			request := connect.NewRequest(&apiv1.CallRequest{Address: "latch", Method: method})
			request.Header().Set("Authorization", authorization)
			response, err := grpc.Call(ctx, request)
			if err != nil {
				return nil, err
			}
			return response.Msg.Body, nil
		},
	}
}
