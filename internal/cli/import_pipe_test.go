package cli

import (
	"fmt"
	"os"
	"strings"
	"testing"
)

// P972.
func TestAPipeIsRefusedAtTheFirstReadingOfAnExport(t *testing.T) {
	out, in, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	defer out.Close()
	in.Close()
	if _, _, err := openArchive(fmt.Sprint("/dev/fd/", out.Fd())); !strings.Contains(fmt.Sprint(err), "no plain file") {
		t.Error(err)
	}
}
