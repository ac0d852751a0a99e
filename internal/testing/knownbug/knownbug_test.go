package knownbug

import (
	"os"
	"os/exec"
	"strings"
	"testing"
)

const endingVariable = "MERIDIAN_SPECIMEN"

// TestSpecimen is a marked test that ends as it is told to.
func TestSpecimen(t *testing.T) {
	ending := os.Getenv(endingVariable)
	if ending == "" || Open(t, "X1", `the symptom`) {
		return
	}
	switch ending {
	case "fails":
		t.Fatal("the symptom")
	case "panics":
		panic("the symptom")
	case "fails otherwise":
		t.Fatal("something else")
	}
}

func TestAMarkedTestPassesOnlyWhileItsBugShows(t *testing.T) {
	for ending, shows := range map[string]bool{"fails": true, "panics": true, "fails otherwise": false, "passes": false} {
		cmd := exec.Command(os.Args[0], "-test.v", "-test.run=^TestSpecimen$")
		cmd.Env = append(os.Environ(), endingVariable+"="+ending, bodyVariable+"=")
		output, err := cmd.CombinedOutput()
		if (err == nil) != shows || strings.Contains(string(output), "KNOWN BUG X1") != shows {
			t.Errorf("one that %s: %v\n%s", ending, err, output)
		}
	}
}
