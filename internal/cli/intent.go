package cli

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"time"
)

// intentLife is how long the same command counts as a second try at one that was left unfinished.
const intentLife = 24 * time.Hour

const goingOn = "The last run of this command did not finish, so this run goes on with what that one began."

// An intent is the file in which a command that would do harm twice keeps what it has begun, until it has seen that end.
// The grid can't tell a second try from a second command, since only this side knows whether the first had its answer.
type intent string

// intentIn names the file for a command. It is in a grid's folder or, with none, in the user's cache.
func intentIn(gridDir string, command ...any) intent {
	cache, err := os.UserCacheDir()
	if err != nil {
		cache = os.TempDir()
	}
	sum := sha256.Sum256(fmt.Appendln(nil, command...))
	return intent(filepath.Join(cmp.Or(gridDir, filepath.Join(cache, "meridian")), fmt.Sprintf("unfinished-%.12x", sum)))
}

// recall returns what an earlier run has begun, or "".
func (i intent) recall() string {
	info, err := os.Stat(string(i))
	if err != nil || time.Since(info.ModTime()) > intentLife {
		return ""
	}
	begun, _ := os.ReadFile(string(i))
	return string(begun)
}

func (i intent) begin(what string) error {
	if err := os.MkdirAll(filepath.Dir(string(i)), 0o700); err != nil {
		return err
	}
	return writeWhole(string(i), func(w io.Writer) error {
		_, err := io.WriteString(w, what)
		return err
	})
}

// end does nothing with the zero value.
func (i intent) end() error {
	if err := os.Remove(string(i)); i != "" && !errors.Is(err, os.ErrNotExist) {
		return err
	}
	return nil
}

// endUnless is given the error of a command's last step.
func (i intent) endUnless(err error) error {
	if err != nil {
		return err
	}
	return i.end()
}
