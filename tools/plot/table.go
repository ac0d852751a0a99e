package main

import (
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"math"
	"strconv"
)

// tableChart draws each column of a CSV against the first. The first row has the labels, and an empty
// cell is left out.
func tableChart(from io.Reader) (*chart, error) {
	reader := csv.NewReader(from)
	reader.Comment, reader.TrimLeadingSpace = '#', true
	rows, err := reader.ReadAll()
	if err != nil {
		return nil, err
	}
	if len(rows) < 2 || len(rows[0]) < 2 {
		return nil, errors.New("a table needs a row of labels, a row of numbers, and two columns")
	}
	c := &chart{x: axis{title: rows[0][0]}}
	for i, label := range rows[0][1:] {
		s := series{label: label, colour: i, line: true, dots: len(rows) <= 40}
		for _, row := range rows[1:] {
			if row[i+1] == "" {
				continue
			}
			x, errX := number(row[0])
			y, errY := number(row[i+1])
			if err := errors.Join(errX, errY); err != nil {
				return nil, err
			}
			s.points = append(s.points, point{x, y})
		}
		c.series = append(c.series, s)
	}
	return c, nil
}

func number(cell string) (float64, error) {
	v, err := strconv.ParseFloat(cell, 64)
	if err != nil || math.IsNaN(v) || math.IsInf(v, 0) {
		return 0, fmt.Errorf("%q is not a number", cell)
	}
	return v, nil
}
