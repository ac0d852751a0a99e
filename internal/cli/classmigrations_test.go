package cli

import (
	"strings"
	"testing"

	apiv1 "meridian/api/v1"
)

// listed has a letter for each migration. One in lower case was taken back, 0 is one that has been cleared, and = kept its module.
func listed(module, letters string) migrationList {
	l := migrationList{module: []byte(module)}
	for _, letter := range letters {
		name := strings.ToUpper(string(letter))
		m := &apiv1.ClassMigration{Name: name, Run: uint64(name[0]), Left: []byte("old"), TakenBack: name != string(letter)}
		if letter == '0' {
			m = new(apiv1.ClassMigration)
		} else if letter == '=' {
			m.Left = nil
		}
		l.items = append(l.items, m)
	}
	return l
}

func TestWhatAPartitionLacksOfItsClassesMigrations(t *testing.T) {
	runs := func(all []*apiv1.ClassMigration) (letters string) {
		for _, m := range all {
			letters += string(rune(m.Run))
		}
		return letters
	}
	for _, c := range []struct{ own, model, lacks, outgrown string }{
		{"", "AB", "AB", "AB"}, {"A", "AB", "B", "B"}, {"AB", "AB", "", ""}, {"B", "AB", "", ""}, {"", "Ab", "A", "A"},
		{"0B", "A0C", "AC", "AC"}, {"a", "A", "A", "A"}, {"", "=A=", "=A=", "=A"}, {"A", "A=", "=", ""},
	} {
		own, model := listed("same", c.own), listed("same", c.model)
		if lacks, outgrown := runs(own.lacks(model)), runs(own.outgrown(model)); lacks != c.lacks || outgrown != c.outgrown {
			t.Errorf("%+v: it lacks %q, and has outgrown %q", c, lacks, outgrown)
		}
		if outgrown := listed("older", c.own).outgrown(model); outgrown != nil {
			t.Errorf("%+v: with older code it has outgrown %q", c, runs(outgrown))
		}
	}
}
