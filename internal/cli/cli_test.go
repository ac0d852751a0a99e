package cli

import (
	"bytes"
	"encoding/json"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
	"google.golang.org/protobuf/types/known/durationpb"

	apiv1 "meridian/api/v1"
	"meridian/client"
)

// The commands are tested against real grids in package e2e. These tests need none.

func everyCommand(c *cobra.Command, visit func(*cobra.Command)) {
	visit(c)
	for _, sub := range c.Commands() {
		everyCommand(sub, visit)
	}
}

func TestEveryCommandHasExamplesThatParse(t *testing.T) {
	everyCommand(rootCommand(), func(c *cobra.Command) {
		if c.Short == "" || c.Example == "" {
			t.Errorf("%q needs a summary and an example", c.CommandPath())
		}
		for example := range strings.Lines(strings.NewReplacer("\\\n", "", "&&", "\n").Replace(c.Example)) {
			example, ok := strings.CutPrefix(strings.TrimSpace(example), "meridian ")
			if end := strings.IndexAny(example, "#<>|&"); end >= 0 {
				example = example[:end]
			}
			if !ok {
				continue
			}
			if err := parse(strings.Fields(example)); err != nil {
				t.Errorf("meridian %s: %v", example, err)
			}
		}
	})
}

func TestNoFlagReadsOctal(t *testing.T) {
	everyCommand(rootCommand(), func(c *cobra.Command) {
		c.LocalFlags().VisitAll(func(f *pflag.Flag) {
			if f.Value.Set("010") == nil && strings.Trim(f.Value.String(), "[]") == "8" {
				t.Errorf("%s --%s 010 is %s", c.CommandPath(), f.Name, f.Value)
			}
		})
	})
}

func parse(args []string) error {
	c, rest, err := rootCommand().Find(args)
	if err != nil {
		return err
	}
	if err := c.ParseFlags(rest); err != nil {
		return err
	}
	if err := c.ValidateArgs(c.Flags().Args()); err != nil {
		return err
	}
	return c.ValidateRequiredFlags()
}

func TestMistakesSayWhatToDo(t *testing.T) {
	t.Setenv("MERIDIAN_DIR", t.TempDir())
	t.Setenv("MERIDIAN_ENDPOINT", "")
	t.Setenv("MERIDIAN_TOKEN", "")
	for line, want := range map[string]string{
		"status":                               "meridian up",
		"stauts":                               "status",
		"call visits":                          "METHOD is missing",
		"where a b":                            "too many",
		"move visits":                          "--to is missing",
		"move visits --to two":                 "not a group",
		"move visits --to 1 --plan p":          "in one way",
		"move --from 0":                        "go together",
		"cancel":                               "--order",
		"rebalance --hot 30%":                  "such as 0.5",
		"pace 1 --rate fast":                   "64MiB",
		"status --endpoint http://127.0.0.1:1": "--token",
		"status --endpoint http://127.0.0.1:1 --token t":   "no gateway answers",
		"call a b --endpoint http://127.0.0.1:1 --token t": "no gateway answers",
		"status --endpoint http://example.com --token t":   "https",
	} {
		var stdout, stderr bytes.Buffer
		code := run(t.Context(), strings.Fields(line), nil, &stdout, &stderr)
		if code != 1 || stdout.Len() > 0 || !strings.Contains(stderr.String(), want) {
			t.Errorf("meridian %s: exit %d without %q:\n%s%s", line, code, want, &stdout, &stderr)
		}
	}
}

func TestACallToTheWrongNameSaysWhatElseToTry(t *testing.T) {
	for e, want := range map[*client.Error]string{
		{Code: "unknown_address"}:                                  "CLASS@KEY",
		{Kind: client.ErrRejected, Detail: "unknown method count"}: "meridian query",
		{Kind: client.ErrRejected, Detail: "unknown query vote"}:   "meridian call",
		{Kind: client.ErrRejected, Detail: "sold out"}:             "Correct it",
	} {
		if got := callAdvice("call", e); !strings.Contains(got, want) {
			t.Errorf("%s%s: no %q in %q", e.Code, e.Detail, want, got)
		}
	}
}

var dryRun = &apiv1.OrderResponse{
	Moves:    []*apiv1.Move{{Address: "a.b:c", Source: 1, Bytes: 4096}, {Address: "d", Destination: 2}},
	Refusals: []*apiv1.Refusal{{Address: "e", Reason: "no\nmoves = []"}},
	Forecast: &apiv1.Forecast{Groups: []*apiv1.GroupForecast{{BusyBefore: 0.9, BusyAfter: 0.4}}},
}

func TestADryRunIsAPlanInBothForms(t *testing.T) {
	asJSON, err := json.Marshal(plain(dryRun))
	if err != nil {
		t.Fatal(err)
	}
	for _, text := range [][]byte{planText(dryRun), asJSON} {
		p, err := parsePlan(text)
		if err != nil || len(p.Moves) != len(dryRun.Moves) {
			t.Fatalf("read %v, %v from\n%s", p, err, text)
		}
		for i, m := range p.Moves {
			if want := dryRun.Moves[i]; m.Address != want.Address || *m.Source != want.Source || *m.Destination != want.Destination {
				t.Errorf("move %d is wrong in\n%s", i, text)
			}
		}
	}
}

func TestAPlanMayHaveNoMovesButMustSaySo(t *testing.T) {
	for text, want := range map[string]string{
		"":                     "no list of moves",
		`{"move": []}`:         `a key that plans don't: "move"`,
		`{"order": 0}`:         "no list of moves",
		"{\n\"moves\": [],\n}": "line 2",
		`{"moves": []}`:        "<nil>",
		string(planText(new(apiv1.OrderResponse))): "<nil>",
	} {
		if _, err := parsePlan([]byte(text)); !strings.Contains(fmt.Sprint(err), want) {
			t.Errorf("%q gave %v, want %s", text, err, want)
		}
	}
}

func TestAPlanInJSONRefusesAMisspeltSource(t *testing.T) {
	if _, err := parsePlan([]byte(`{"moves": [{"address": "a", "sorce": 0, "destination": 1}]}`)); !strings.Contains(fmt.Sprint(err), `"sorce"`) {
		t.Errorf("got %v", err)
	}
}

// N1.
func TestAPlanThatWouldLoseAMoveIsRefused(t *testing.T) {
	const inTOML, inJSON = "\naddress = 'a'\ndestination = 1\n", `[{"address": "a", "destination": 1}]`
	for text, want := range map[string]string{
		"[[moves]]" + inTOML + "[[Moves]]" + inTOML:                       `"Moves" and "moves" differ only in case`,
		"[[moves]]" + inTOML + "Address = 'b'":                            `"moves.Address" and "moves.address"`,
		`{"moves": ` + inJSON + `, "moves": ` + inJSON + `}`:              `"moves" is given twice`,
		`{"moves": ` + inJSON + `, "Moves": ` + inJSON + `}`:              `plans don't: "Moves"`,
		`{"moves": ` + inJSON + `, "moves2": ` + inJSON + `}`:             `plans don't: "moves2"`,
		`{"moves": [{"address": "a", "address": "b", "destination": 1}]}`: `"address" is given twice`,
	} {
		if _, err := parsePlan([]byte(text)); !strings.Contains(fmt.Sprint(err), want) {
			t.Errorf("%q gave %v, want %s", text, err, want)
		}
	}
}

func FuzzParsePlan(f *testing.F) {
	f.Add(planText(dryRun))
	f.Add([]byte(`{"moves": [{"address": "a"}]}`))
	f.Add([]byte(`moves = [{address = "a", to = 1}]`))
	f.Fuzz(func(t *testing.T, text []byte) {
		p, err := parsePlan(text)
		for _, m := range p.Moves {
			if err == nil && m.Destination == nil {
				t.Fatal("a move with no destination would go to group 0")
			}
		}
	})
}

func TestJSONHasZerosAndNumbers(t *testing.T) {
	got, err := json.Marshal(plain(&apiv1.Move{
		Phase:   apiv1.Phase_PHASE_DONE,
		Receipt: &apiv1.Receipt{Bytes: 1 << 40, Digest: 0xab, Freeze: durationpb.New(1500 * time.Microsecond)},
	}))
	for _, want := range []string{`"source":0`, `"phase":"done"`, `"bytes":1099511627776`, `"digest":"00000000000000ab"`, `"freeze":0.0015`, `"timeline":[]`} {
		if err != nil || !bytes.Contains(got, []byte(want)) {
			t.Errorf("%s is missing from %s (%v)", want, got, err)
		}
	}
}

func TestTextFromTheGridCannotSteerTheTerminal(t *testing.T) {
	var b strings.Builder
	writeMoves(&b, []*apiv1.Move{{AbortReason: "\x1b[2J\rfine\n\u202e"}})
	if text := b.String(); strings.ContainsAny(text, "\x1b\r\u202e") || strings.Count(text, "\n") != 2 {
		t.Errorf("printed %q", text)
	}
}

// P1847. A script's variable may be empty.
func TestAnEmptyChoiceIsNotTakenForNone(t *testing.T) {
	for _, line := range []string{
		"revive 1 --resume --address=", "revive 1 place --yes --id=", "restore place --id=",
		"deploy module --address=", "upgrade module --address=", "import file --address=",
		"token create shop --service=", "token create shop --tenant=",
		"drain 1 --save=", "move a --to 1 --save=", "move a --to 1 --key=", "import file --owner=",
		"add-group --join=", "restart --binary=",
	} {
		var stdout, stderr bytes.Buffer
		args := append(strings.Fields(line), "--dir", t.TempDir())
		if code := run(t.Context(), args, nil, &stdout, &stderr); code != 1 || !strings.Contains(stderr.String(), "is empty") {
			t.Errorf("meridian %s: exit %d: %s", line, code, &stderr)
		}
	}
}
