package topology

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"

	"meridian/internal/protocol/textfile"
)

// checksum is that of compact JSON, so that a file's layout is free.
func checksum(text []byte) string {
	sum := sha256.Sum256(text)
	return fmt.Sprintf("%x", sum[:8])
}

// sealed is the form of each file in which a node keeps what it has learned.
type sealed struct {
	Checksum string          `json:"checksum"`
	Content  json.RawMessage `json:"content"`
}

// WriteSealed is WriteJSON with a checksum.
func WriteSealed(path string, v any) error {
	content, err := json.Marshal(v)
	if err != nil {
		return err
	}
	return WriteJSON(path, sealed{checksum(content), content})
}

// ReadSealed reads what WriteSealed has written. After any error the caller must go on as if the file had been lost.
func ReadSealed(path string, v any) error {
	var file sealed
	if err := ReadJSON(path, &file); err != nil {
		return err
	}
	var content bytes.Buffer
	if json.Compact(&content, file.Content) != nil || checksum(content.Bytes()) != file.Checksum {
		return fmt.Errorf("%s is damaged: it doesn't match its checksum", path)
	}
	if err := textfile.JSON(file.Content, v); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

// bareTopology is a Topology without its methods.
type bareTopology Topology

// A savedTopology has its own checksum, since operators edit the rest of the files that hold one. A node tells its peers of
// the generations in it, and a false one would end a sound node. Only a hand can take the checksum away: a damaged key is an unknown one.
type savedTopology struct {
	Checksum *string `json:"checksum"`
	bareTopology
}

var errDamagedTopology = errors.New(`"grid" doesn't match its checksum: put back a sound copy of this file. ` +
	`Only if you have changed "grid" yourself, remove its "checksum"`)

// MarshalJSON implements json.Marshaler.
func (t Topology) MarshalJSON() ([]byte, error) {
	bare, err := json.Marshal(bareTopology(t))
	if err != nil {
		return nil, err
	}
	return json.Marshal(savedTopology{new(checksum(bare)), bareTopology(t)})
}

// UnmarshalJSON implements json.Unmarshaler.
func (t *Topology) UnmarshalJSON(text []byte) error {
	var saved savedTopology
	if err := textfile.JSON(text, &saved); err != nil {
		return err
	}
	bare, err := json.Marshal(saved.bareTopology)
	if err != nil {
		return err
	}
	if saved.Checksum != nil && *saved.Checksum != checksum(bare) {
		return errDamagedTopology
	}
	*t = Topology(saved.bareTopology)
	return nil
}
