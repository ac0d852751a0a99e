package e2e

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"meridian/internal/node/localgrid/gridtest"
	"meridian/internal/testing/slow"
)

// pages are those whose sh blocks are run, each page as one script in a new folder. In a page:
//
//	meridian call visits get    # prints 5     checks the output, or a part of it
//	meridian status             # not run      is left out
//	<!-- test: COMMAND -->                     is run but not shown: it sets the scene
//	<!-- test: save PATH -->                   writes the next block, of any kind, to a file
var pages = []string{"README.md", "docs/backups.md", "docs/classes.md", "docs/debugging.md", "docs/events.md", "docs/migrations.md", "docs/operating.md", "docs/outside.md", "docs/queries.md", "docs/runbook.md", "docs/tenants.md", "docs/users.md", "docs/writing-a-service.md"}

var (
	hiddenCommand = regexp.MustCompile(`<!-- test: (.*?) -->`)
	expectation   = regexp.MustCompile(`^(.*?)\s+# prints (.*)$`)
	goRun         = regexp.MustCompile(`\bgo run \./cmd/meridian\b|(^|\s)\./(bin/)?meridian\b`)
	// These leave out a node that a busy machine has held up, so what they print is waited for.
	glance = regexp.MustCompile(`^meridian (status|top)\b`)
	// These have tests of their own, or are how this test was built and started.
	testedElsewhere = regexp.MustCompile(`^(go (test|build|install)|git clone|meridian (demo|bench|sim))\b|# not run`)
)

// script returns the commands that a page shows.
func script(page string) (commands []string) {
	saveAs := ""
	for i, part := range strings.Split(page, "```") {
		if i%2 == 0 {
			for _, hidden := range hiddenCommand.FindAllStringSubmatch(part, -1) {
				if path, ok := strings.CutPrefix(hidden[1], "save "); ok {
					saveAs = path
				} else {
					commands = append(commands, hidden[1])
				}
			}
			continue
		}
		language, block, _ := strings.Cut(part, "\n")
		if saveAs != "" {
			commands = append(commands, fmt.Sprintf("mkdir -p %s; printf %%s %s > %s", filepath.Dir(saveAs), quote(block), saveAs))
			saveAs = ""
		} else if language == "sh" {
			commands = append(commands, blockCommands(block)...)
		}
	}
	return commands
}

func blockCommands(block string) (commands []string) {
	for line := range strings.Lines(strings.ReplaceAll(block, "\\\n", "")) {
		line = goRun.ReplaceAllString(strings.TrimSpace(line), "${1}meridian")
		if testedElsewhere.MatchString(line) {
			continue
		}
		if m := expectation.FindStringSubmatch(line); m != nil {
			line = fmt.Sprintf("output=$(%s); echo \"$output\"; [[ $output == *%s* ]]", m[1], quote(m[2]))
			if glance.MatchString(m[1]) {
				line = "while :; do " + line + " && break; sleep 0.1; done"
			}
		}
		commands = append(commands, line)
	}
	return commands
}

func quote(s string) string { return "'" + strings.ReplaceAll(s, "'", `'\''`) + "'" }

// prelude makes a script stop at its first failure, and gives pages a way to wait for a condition.
const prelude = `set -euo pipefail
trap 'echo "FAILED: $BASH_COMMAND"' ERR
shows() { until [[ $("${@:2}" 2>&1) == *"$1"* ]]; do sleep 0.1; done; }
`

func TestThePagesCommandsWork(t *testing.T) {
	t.Parallel()
	for _, page := range pages { // one at a time, as each wants the usual port
		t.Run(filepath.Base(page), func(t *testing.T) {
			if page == "docs/runbook.md" || page == "docs/backups.md" {
				slow.Only(t)
			}
			text, err := os.ReadFile(filepath.Join("../../..", page))
			if err != nil {
				t.Fatal(err)
			}
			commands := strings.Join(script(string(text)), "\n")
			for _, tool := range []string{"curl", "jq"} {
				if _, err := exec.LookPath(tool); err != nil && strings.Contains(commands, tool+" ") {
					t.Skipf("the page uses %s, which is not installed", tool)
				}
			}
			u := newUser(t)
			if page != "README.md" {
				gridtest.ShareCache(t, u.gridDir())
			}
			u.runScript(prelude + commands)
		})
	}
}

func (u user) runScript(script string) {
	if _, err := exec.LookPath("bash"); err != nil {
		u.Skip("bash is not installed")
	}
	program, err := os.Executable()
	u.must(err)
	bin := u.TempDir()
	u.must(os.Symlink(gridtest.Binary(u), filepath.Join(bin, "meridian")))
	u.must(os.Symlink(program, filepath.Join(bin, "fault")))

	ctx, cancel := context.WithTimeout(u.Context(), 2*waitLimit) // a page has many commands, and a restore alone takes a minute
	defer cancel()
	cmd := exec.CommandContext(ctx, "bash", "-c", script)
	cmd.Dir = u.home
	cmd.Env = append(cmd.Environ(), "PATH="+bin+string(os.PathListSeparator)+os.Getenv("PATH"))
	cmd.WaitDelay = waitLimit / 10
	output, err := cmd.CombinedOutput()
	u.Logf("%s", output)
	u.must(err)
}

// The grid of an example has only just stopped, so its lost calls could run again.
func TestNoExampleRestoresWithoutWaiting(t *testing.T) {
	for _, page := range pages {
		text, err := os.ReadFile(filepath.Join("../../..", page))
		if err != nil {
			t.Fatal(err)
		}
		for line := range strings.Lines(strings.Join(script(string(text)), "\n")) {
			if strings.Contains(line, "meridian restore") && strings.Contains(line, "--no-wait") {
				t.Errorf("%s: %s", page, line)
			}
		}
	}
}
