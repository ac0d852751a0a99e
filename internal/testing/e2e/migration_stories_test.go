package e2e

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"meridian/internal/testing/slow"
	"meridian/sdk"
	"meridian/sdk/sdktest"
)

// A story is a random series of upgrades, goings back and calls, after each of which its subject must agree with a migrationModel.
type story struct {
	*testing.T
	*rand.Rand
	subject
	model  *migrationModel
	partOf map[string]int // by key
	newest int            // of the modules that it has been given
	told   []string
}

// A subject is a service or a class, on a grid or in sdktest.
type subject interface {
	// upgrade takes nil for all parts.
	upgrade(part *int, module int, name string) error
	call(key, method string) (string, error)
}

const storyModules = 6

var storyKeys = []string{"a", "b", "c", "d", "e", "f"}

func (s *story) tell(format string, args ...any) {
	s.told = append(s.told, fmt.Sprintf(format, args...))
}

func (s *story) check(ok bool, format string, args ...any) {
	if s.Helper(); !ok {
		s.Fatalf("%s\n%s", strings.Join(s.told, "\n"), fmt.Sprintf(format, args...))
	}
}

func (s *story) goOn(steps int) {
	for range steps {
		key := storyKeys[s.IntN(len(storyKeys))]
		switch draw := s.IntN(10); {
		case draw < 5:
			s.upgradeAtRandom()
		case s.model.plain:
			s.read("")
		case draw < 9:
			s.read(key)
		default:
			s.tell("destroy %s", key)
			delete(s.model.parts[s.partOf[key]].diaries, key)
			_, err := s.call(key, "destroy")
			s.check(err == nil, "%v", err)
		}
	}
}

func (s *story) upgradeAtRandom() {
	module, name := s.IntN(min(s.newest+2, storyModules)), ""
	if s.IntN(3) == 0 {
		name = string(("ABCDEF" + misspelt)[s.IntN(7)])
	}
	var only *int
	parts := s.Perm(len(s.model.parts))
	if len(parts) > 1 && s.IntN(4) == 0 { // as an upgrade of the class that is cut short
		only, parts = &parts[0], parts[:1]
	}
	s.upgradeTo(only, parts, module, name)
}

func (s *story) upgradeTo(only *int, parts []int, module int, name string) {
	s.tell("upgrade %v to %d with %q", parts, module, name)
	err := s.upgrade(only, module, name)
	s.check(s.model.upgrade(parts, module, name) == (err == nil), "the model disagrees with the result: %v", err)
	s.newest = max(s.newest, module)
}

func (s *story) read(key string) {
	got, err := s.call(key, "read")
	want := s.model.read(s.partOf[key], key)
	s.tell("read %q: %s", key, got)
	s.check(got == want, "the model has %s. The error is %v", want, err)
}

func (s *story) readAll() {
	if s.model.plain {
		s.read("")
		return
	}
	for _, key := range storyKeys {
		s.read(key)
	}
}

type inSDKTest struct {
	*sdktest.Grid
	plain bool
}

// diaryIn is testdata/diary.
func diaryIn(module int) sdk.Service {
	edition := strconv.Itoa(module)
	service := sdk.Service{Migrations: sdk.Migrations{}, Calls: sdk.Calls{
		"read": func(c *sdk.Context, _ []byte) ([]byte, error) {
			notes, _ := c.Get("notes")
			c.Put("notes", append(bytes.Clone(notes), '.'))
			return append([]byte(edition+":"), notes...), nil
		},
		"destroy": func(c *sdk.Context, _ []byte) ([]byte, error) { c.Destroy(); return nil, nil },
	}}
	service.Calls[edition] = service.Calls["read"] // which makes it other code
	for _, name := range strings.Split("ABCDEF", "") {
		service.Migrations[name] = func(c *sdk.Context) error {
			notes, _ := c.Get("notes")
			c.Put("notes", append(notes, name...))
			return nil
		}
	}
	return service
}

func (g inSDKTest) upgrade(_ *int, module int, name string) error {
	switch {
	case name != "":
		return g.Migrate("diary", diaryIn(module), name)
	case g.plain:
		g.Deploy("diary", diaryIn(module))
	default:
		g.DeployClass("diary", diaryIn(module))
	}
	return nil
}

func (g inSDKTest) call(key, method string) (string, error) {
	return g.Call(strings.TrimSuffix("diary@"+key, "@"), method, "")
}

// P4327.
func TestSDKTestMigratesAsTheModelDoes(t *testing.T) {
	for seed := range uint64(400) {
		g := inSDKTest{sdktest.New(), seed%4 == 0}
		s := &story{T: t, Rand: rand.New(rand.NewPCG(seed, 0)), subject: g, model: newMigrationModel(g.plain, 1)}
		s.check(g.upgrade(nil, 0, "") == nil, "it was not deployed")
		s.goOn(40)
		s.readAll()
	}
}

type onGrid struct {
	user
	address string
	plain   bool
	modules []string // their hashes
	adopted bool     // the registry knows the class's history
}

func (g *onGrid) partAddress(part int) string {
	if g.plain {
		return g.address
	}
	return fmt.Sprint(g.address, "#", part)
}

func (g *onGrid) upgrade(part *int, module int, name string) error {
	line := fmt.Sprintf("upgrade %s --class %s", g.modules[module], g.address)
	if g.plain {
		line = fmt.Sprintf("upgrade %s --address %s", g.modules[module], g.address)
	} else if part != nil {
		line = fmt.Sprintf("upgrade %s --address %s", g.modules[module], g.partAddress(*part))
	} else if !g.adopted {
		line, g.adopted = line+" --lacking run", true
	}
	if name != "" {
		line += " --migrate " + name
	}
	_, err := g.say(line)
	return err
}

func (g *onGrid) call(key, method string) (string, error) {
	return g.say(fmt.Sprint("call ", strings.TrimSuffix(g.address+"@"+key, "@"), " ", method))
}

func (g *onGrid) say(line string) (string, error) {
	out, said, err := g.try(nil, line)
	if err != nil {
		return "", fmt.Errorf("%s: %s", line, said)
	}
	return strings.TrimSpace(out), nil
}

func beginStory(u user, modules []string, seed uint64) *story {
	const partitions = 3
	g := &onGrid{user: u, address: fmt.Sprint("s", seed), plain: seed%3 == 0, modules: modules, adopted: true}
	s := &story{T: u.T, Rand: rand.New(rand.NewPCG(seed, 1)), subject: g, model: newMigrationModel(true, 1), partOf: map[string]int{}}
	if g.plain {
		u.run("deploy %s --address %s --group %d", modules[0], g.address, 1+seed/3%2)
		return s
	}
	s.model = newMigrationModel(false, partitions)
	u.run("deploy %s --class %s --partitions %d", modules[0], g.address, partitions)
	for _, key := range storyKeys {
		_, number, _ := strings.Cut(decoded[struct{ Partition string }](u, "where %s@%s", g.address, key).Partition, "#")
		s.partOf[key], _ = strconv.Atoi(number)
	}
	return s
}

// goOnAsImport leaves the subject for a copy, if it can be exported.
func (s *story) goOnAsImport() {
	g := s.subject.(*onGrid)
	if !s.model.exportAndImport() {
		return
	}
	s.tell("export and import")
	g.run("export %s %[1]s.export", g.address)
	g.run("import %s.export --address %[1]s-copy", g.address)
	if g.address, g.adopted = g.address+"-copy", false; !g.plain {
		s.upgradeTo(nil, s.Perm(len(s.model.parts)), s.IntN(storyModules), "")
	}
}

// L4002 to L4008, L2324, S4116 and S4118. Half of the stories begin after the first backup.
func TestAGridMigratesAsTheModelDoes(t *testing.T) {
	slow.Only(t)
	t.Parallel()
	const stories, steps = 18, 14
	u := newWarmUser(t)
	u.run("up --detach --groups 3 --replicas 1 --port 0")
	source, err := os.ReadFile("testdata/diary/main.go")
	u.must(err)
	var modules []string
	for i := range storyModules {
		folder := fmt.Sprint("v", i)
		u.must(os.Mkdir(filepath.Join(u.home, folder), 0o700))
		u.must(os.WriteFile(filepath.Join(u.home, folder, "main.go"), bytes.ReplaceAll(source, []byte("EDITION"), []byte(folder[1:])), 0o600))
		u.run("deploy ./%s --address %[1]s --group 0", folder)
		modules = append(modules, decoded[struct{ Module string }](u, "inspect %s", folder).Module)
	}
	var all []*story
	for lost := 1; lost <= 2; lost++ {
		backups := map[*story][]modelPart{}
		begin := func(until int) {
			for len(all) < until {
				all = append(all, beginStory(u, modules, uint64(len(all))))
			}
		}
		begin(stories / 2)
		for _, s := range all {
			s.goOn(steps)
			s.goOnAsImport()
			s.goOn(steps / 2)
			s.tell("back up")
			backups[s] = s.model.backUp()
		}
		u.run("backup backups")
		begin(stories)
		for _, s := range all {
			s.goOn(steps)
			for part := range s.model.parts {
				if decoded[struct{ Group int }](u, "where %s", s.subject.(*onGrid).partAddress(part)).Group == lost {
					s.tell("revive %d", part)
					s.model.revive(part, backups[s])
				}
			}
		}
		u.fault("kill", strconv.Itoa(lost))
		u.run("revive %d backups --yes --resume", lost)
	}
	for _, s := range all {
		s.goOn(steps)
		s.readAll()
	}
}
