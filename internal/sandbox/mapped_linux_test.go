package sandbox

import (
	"crypto/sha256"
	"fmt"
	"os"
	"regexp"
	"runtime"
	"runtime/debug"
	"strconv"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// cachedProbe returns a cache that holds testdata/probe, and its hash.
func cachedProbe(t testing.TB) (cache, [sha256.Size]byte) {
	code, err := probeCode()
	if err != nil {
		t.Fatal(err)
	}
	c, hash := cache{dir: t.TempDir()}, sha256.Sum256(code)
	a, machineCode, err := buildArtifact(code, engine.compile, newInstance)
	if err != nil {
		t.Fatal(err)
	}
	c.add(hash, a, machineCode)
	return c, hash
}

func TestMappedCodeTakesLittleMemoryAndOutlastsDamageToItsFile(t *testing.T) {
	c, hash := cachedProbe(t)
	module := c.open(hash)
	if module.code.PrivateBytes() > 0 {
		t.Skip("this file system gives no leases, or allows no execution")
	}
	p, _ := newInstance(module)
	want := runCall(p, "typical", "x")
	if own, shared := p.Bytes(); own > 1<<20 || shared > 7<<20 {
		t.Errorf("the instance counts %d bytes, and its module %d", own, shared)
	}
	if c.prune(0); !exists(c.path(hash)) {
		t.Fatal("a file in use was pruned")
	}
	damaged := make(chan error, 1)
	go func() { damaged <- os.WriteFile(c.path(hash), make([]byte, 1<<20), 0o600) }()
	for done := false; !done; {
		done = len(damaged) > 0
		if got := runCall(p, "typical", "x"); got != want {
			t.Fatalf("got %+v, want %+v", got, want)
		}
	}
	if got, want := runCall(p, "churn", "x"), runCall(probe(t), "churn", "x"); <-damaged != nil || got != want {
		t.Errorf("code that had not run before the damage gave %+v, want %+v", got, want)
	}
}

// L806. A writer that nobody yields to waits for 45 s, and then changes the code.
func TestMappedCodeOutlastsDamageThoughTheThreadThatOpenedItHasEnded(t *testing.T) {
	c, hash := cachedProbe(t)
	var module *compiled
	for thread := os.Getpid(); thread == os.Getpid(); { // the first thread never ends
		opened := make(chan int)
		go func() {
			if runtime.LockOSThread(); unix.Gettid() != os.Getpid() {
				module = c.open(hash)
			}
			opened <- unix.Gettid()
		}()
		for thread = <-opened; thread != os.Getpid() && exists(fmt.Sprint("/proc/self/task/", thread)); {
			time.Sleep(time.Millisecond)
		}
	}
	if module.code.PrivateBytes() > 0 {
		t.Skip("this file system gives no leases, or allows no execution")
	}
	if err := os.WriteFile(c.path(hash), make([]byte, 1<<20), 0o600); err != nil || module.code.PrivateBytes() == 0 {
		t.Fatalf("the code was not copied before its file was written to (%v)", err)
	}
}

// BenchmarkModuleMemory opens a module many times over, as if each were another, and runs one message on each.
func BenchmarkModuleMemory(b *testing.B) {
	c, hash := cachedProbe(b)
	resident := func() map[string]float64 {
		debug.FreeOSMemory()
		debug.FreeOSMemory() // after the finalizers
		status, _ := os.ReadFile("/proc/self/status")
		kib := map[string]float64{}
		for _, match := range regexp.MustCompile(`Rss(\w+):\s+(\d+)`).FindAllStringSubmatch(string(status), -1) {
			kib[match[1]], _ = strconv.ParseFloat(match[2], 64)
		}
		return kib
	}
	before := resident()
	var kept []Program
	for b.Loop() {
		p, _ := c.open(hash).NewInstance()
		runCall(p, "typical", "x")
		kept = append(kept, p)
	}
	for kind, kib := range resident() {
		b.ReportMetric((kib-before[kind])/float64(b.N), kind+"-KiB/op")
	}
	runtime.KeepAlive(kept)
}

// BenchmarkModulesInTurn gives each message to another module, so that it finds little of its code in the processor's caches.
func BenchmarkModulesInTurn(b *testing.B) {
	code, _ := probeCode()
	a, machineCode, err := buildArtifact(code, engine.compile, newInstance)
	if err != nil {
		b.Fatal(err)
	}
	var programs []Program
	for c := (cache{dir: b.TempDir()}); len(programs) < 100; {
		hash := [sha256.Size]byte{byte(len(programs))}
		c.add(hash, a, machineCode)
		p, _ := c.open(hash).NewInstance()
		programs = append(programs, p)
	}
	h, m := new(idle), callOf("allocate", "x")
	for _, modules := range []int{1, 10, 100} {
		b.Run(strconv.Itoa(modules), func(b *testing.B) {
			for i := 0; b.Loop(); i++ {
				programs[i%modules].Run(h, m, MaxFuel)
			}
		})
	}
}
