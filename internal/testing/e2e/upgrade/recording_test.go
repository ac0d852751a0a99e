//go:build slow

package upgrade

import (
	"archive/zip"
	"bytes"
	"cmp"
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"meridian/internal/node/localgrid/gridtest"
	"meridian/internal/protocol/versions"
	"meridian/internal/replica/formats"
)

// A recording is a zip file with the disks of a grid that has crashed, a backup from just before, and these notes.
type recording struct {
	Crashed   time.Time
	Addresses []string
	Sums      map[string]string
	Debts     debts
	Moves     []uint64
	// Imported is a copy of tenantsLedger after its first call, and Deleted is no more. The first recording has neither.
	Imported, Deleted string
	// Instance is of a tenant's class, and has published one event. That tenant may send requests to Host. Recordings have both from format 27 on.
	Instance, Host string

	path string
	dir  string // where it has been unpacked
}

const (
	recordedDisks, recordedBackup, recordedNotes = "data", "backup", "notes.json"
	// tenantsLedger is called once before the backup and once after it, so the second call is only in a log.
	tenantsLedger = "acme:ledger"
)

func recordingPath(formats string) string { return filepath.Join("testdata/recorded", formats+".zip") }

// startSmallGrid gives each group one replica, since one with peers would quietly fetch what it can't read.
func startSmallGrid(t *testing.T, release string) *oldGrid {
	return startGrid(t, builds{release: release, present: gridtest.Binary(t)}, "up --detach --port 0 --groups 3 --replicas 1")
}

// record writes the recording of this build's formats.
func record(t *testing.T) {
	g, dir := startSmallGrid(t, gridtest.Binary(t)), t.TempDir()
	code := filepath.Join(g.home, "ledger.wasm")
	g.must(shell(".", `clang --target=wasm32 -Os -nostdlib -fno-builtin -mbulk-memory -Wl,--no-entry,--strip-all -o "$1" testdata/recorded/ledger.c`, code))
	l := g.deployLedgersFrom(code, 2, 12)
	g.run(g.present, "tenant create acme --services 3 --bytes 1MiB")
	g.run(g.present, "deploy %s --address %s --group 1", code, tenantsLedger)
	g.call(tenantsLedger, "add", "calls")
	export := filepath.Join(g.home, "ledger.export")
	g.run(g.present, "export %s %s", tenantsLedger, export)
	for _, address := range []string{imported, "acme:" + deleted} {
		g.run(g.present, "import %s --address %s --group 0", export, address)
	}
	g.run(g.present, "delete acme:%s", deleted)
	const instance, host = "zeta:board@ann", "pay.example:443"
	g.run(g.present, "tenant create zeta --requests 10")
	g.run(g.present, "egress allow %s --tenant zeta", host)
	g.run(g.present, "deploy %s --class zeta:board --partitions 2", code)
	g.call(instance, "post", "first")
	for _, n := range append(g.local.Group(0), g.local.Group(1)...) {
		g.must(n.DelayFlushes(20 * time.Millisecond)) // or a move's phases would be too short to catch
	}
	r := recording{Addresses: l.addresses, Sums: l.sums, Debts: l.runUpDebts(5), Moves: l.holdMovesInEachPhase(), Imported: imported, Deleted: "acme:" + deleted}
	r.Instance, r.Host = instance, host
	g.run(g.present, "backup %s", filepath.Join(dir, recordedBackup))
	g.call(tenantsLedger, "add", "calls")
	g.crash()
	r.Crashed = time.Now().UTC()

	notes, err := json.MarshalIndent(r, "", "  ")
	var packed bytes.Buffer
	archive := zip.NewWriter(&packed)
	g.must(cmp.Or(err, os.WriteFile(filepath.Join(dir, recordedNotes), notes, 0o644),
		os.Rename(filepath.Join(g.dir(), recordedDisks), filepath.Join(dir, recordedDisks)),
		shell(dir, `find . -name 'owner-*' -delete`), // so it fits any grid's keys, and needs none
		archive.AddFS(os.DirFS(dir)), archive.Close()))
	g.must(os.WriteFile(recordingPath(formats.Current.String()), packed.Bytes(), 0o644))
}

func eachRecording(t *testing.T, test func(*testing.T, recording)) {
	paths, _ := filepath.Glob(recordingPath("*"))
	for _, path := range paths {
		t.Run(strings.TrimSuffix(filepath.Base(path), ".zip"), func(t *testing.T) {
			r := recording{path: path, dir: t.TempDir()}
			archive, err := zip.OpenReader(path)
			if err != nil {
				t.Fatal(err)
			}
			defer archive.Close()
			err = os.CopyFS(r.dir, archive)
			notes, _ := os.ReadFile(filepath.Join(r.dir, recordedNotes))
			if err := cmp.Or(err, json.Unmarshal(notes, &r)); err != nil {
				t.Fatal(err)
			}
			test(t, r)
		})
	}
}

func (r recording) formats() versions.Set {
	return versions.Parse(strings.TrimSuffix(filepath.Base(r.path), ".zip"))
}

func (r recording) isPresent() bool { return r.path == recordingPath(formats.Current.String()) }

// program returns a build that can run the recording's logs: this one, or else the release of its formats.
func (r recording) program(t *testing.T) string {
	if r.isPresent() {
		return gridtest.Binary(t)
	}
	return buildOf(t, releaseOf[r.formats()[0]])
}
